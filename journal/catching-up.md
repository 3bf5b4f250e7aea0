# Catching up, and starting from a large state

Outcome: a state of 50 million accounts loads in a 512 MB heap. Small blocks go at about 300 a second, short of the 1,000
that was wanted; the follower could supply 3,900, and the replicas are the limit.

All figures are single runs of `CatchUpBenchmark`, on a 32-core machine that other jobs kept at a load of 17 to 150.

## Small blocks

Release 0.4.0 did 26 blocks a second. No two requests to the node overlapped, and each block was a post and a tip.

A block of two payments takes 25 calls, since five accounts are read before and after it. The follower now takes 32 blocks
as one stride, asks about all of them in three batches, reads eight strides at once, and posts each as one branch. A stride
ends early at 200 transactions, so that large blocks do not multiply in memory or on the node.

| Step | Blocks a second | What was the limit |
| --- | --- | --- |
| Strides, read ahead | 238, falling from 310 to 200 | See below. |
| Settle a run of blocks with one sync; overlap the syncs of imports, on 8 threads | 297, steady at 320 | Two posts in five were refused as too far ahead, after the feed had stored them, and the client then slept 50 ms. |
| The feed waits for the tip before it refuses | 346, steady at 380 | Each replica used 1.3 to 1.5 cores, about 4 ms a block. |
| The same with the usual 2 import threads, at twice the machine's load | 193, steady at 270 | Not comparable, but this is what was kept: more threads would compete with queries during a fork of large blocks. |
| The follower alone, with no fleet | 3,924 | |

The first row's fall was a fault. An import held the store's one lock across two syncs, and settling, with one sync for each
block under the same lock, starved. Unsettled blocks piled up, and each plan sorted them all, which starved settling further.

I had expected the node's 25 calls a block to be the limit, and had thought of dropping the parent's balances where both
traces agree. That would weaken the check and gain nothing.

What remains is the cost of a block as such. On each replica it is a relay transfer, a file, a marker, three syncs and an
upload, and every 32 blocks a segment is sealed. The feed takes 31 ms for a stride, which alone allows only 1,030 a second.
Going further needs many small blocks to travel and be stored as one file.

## A large starting state

The list of accounts had to fit one block, and the follower held it all in memory to sort it for the state root.

| Way to publish it | Against |
| --- | --- |
| One block of 2 GB | Every limit in the feed, the relay and the store. |
| Made-up blocks below the first | Hashes that the chain does not have, and no room below a genesis. |
| Real blocks below the first | The same for a genesis, and their traces need states older than the dump. |
| Staged blocks, so that no tip is ever partial | Only 32 may be staged, and a balance as of a past height would still read as zero. |
| The real blocks from the first on, and a mark for the height at which the state is whole | The chain must grow by that many blocks, and each part must leave out what earlier blocks changed. |

The last was built. I first asked for a flag in each partial block, but every balance query would then have read a block.
As a mark beside `safe` and `finalized` it costs a comparison. It is also all that a restarted follower needs: the mark gives
the number of parts, and the parts follow from the hashes of the addresses, whatever the file's order.

The accounts go to 256 buckets on disk by the first byte of their key in the trie. Each bucket is a subtree, which is
hashed in memory and folded to one node. That needed no merge sort and no streaming trie.

With 50 million accounts and `-Xmx512m`, reading the 4 GB file took 128 s, the root 111 s, and publishing 101 parts to two
replicas 136 s. All of 2,000 sampled balances were right afterwards.
