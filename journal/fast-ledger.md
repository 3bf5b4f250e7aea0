# The fast ledger

With a block every 250 ms, and bursts at 100 ms, tip lag p99 must stay within 500 ms. The archive takes 25 ms a request, with a tail to 300.

`FastLedgerBenchmark` has three real nodes, MinIO behind a delay, and 400 replicas that store nothing, with stalls and forks. It has no feed, so a fork's blocks are registered together.
Every figure here is one run, on four cores of a busy machine.

## The record

| | Tip lag p50 | p99 | Worst | Leader's cores | p99 in the first 25 s |
| --- | --- | --- | --- | --- | --- |
| Five requests in four round trips | 191 ms | 426 ms | 474 ms | 0.42 | 864 ms |
| Four in three, and a slow one is sent again | 158 ms | 348 ms | 420 ms | 0.42 | 640 ms |

Each row has about 320 blocks. The two changes were not timed apart; the median's gain is one round trip.

| Option | Outcome |
| --- | --- |
| No marker after the listing of claims | Taken, when the listing repeats the last. A claim's random id shows whose archive it is |
| Sending a request again at twice the usual time | Taken, for buckets. Not for the log's pages, whose late copy could replace another history's |
| Listing the newest record ahead of the choice | A leader that resumes from a snapshot of its memory would have that listing in hand, and skip the check that is meant for it |
| Listing the claims beside the write | A founder writes its claim and then lists the records, so the leader must list after its write |
| Starting once every node has synced the choice | The archive would no longer know of every served tip |

## Publishers

`publish` took 33.7 s for 600 blocks of 20 payments, and takes 11.3 s with up to 32 in a request. Both include its start and a cold fleet's.

`FeedClient.publishBranch` and the synthetic ledger keep three posts of a branch under way. That has not been timed. My first version did so for a fleet with no head too, which takes any parent: a test
found the chain begun at the third block. `publish` still posts a fork's blocks, and large ones, one by one.

## Limits that count blocks

| Limit | At 100 ms a block | |
| --- | --- | --- |
| 16 imported ahead of the tip | 1.6 s | Now also as many as fit in 125 MB |
| 64 registered ahead of it | 6.4 s | Left, since the tip is held for 3 s at most |
| 16 snapshots of recent tips | 1.6 s | Left, since each is needed for 1 s |
| A missed block is fetched urgently down to 2 below the tip | 0.2 s | Now also down to 50 MB below it |
| The feed stops pushing when 8 wait to become the tip | 0.8 s | Now only if they also have 62 MB |
| 32 events, beyond which a replica gets the whole chain | 1.6 s | Left. Only one that was gone is so far behind |
| 32 settled blocks behind, beyond which a replica skips to the archive's catalog | 3.2 s | Left, since it is one segment |
| The alarm at 30 blocks that the archive lacks | 3 s | Left. It only comes sooner |
| The fork window of 16 | 1.6 s | It needs [rewinds](rewinds.md) |

The two changes to fetching and pushing follow from the arithmetic, and were not timed.

## Real replicas

`bench/fast-ledger` has real blocks, a feed, replicas and a gateway, and checks every answer. These are single runs on four cores of a busy machine, with the folders in memory. Every answer was right, and no request failed.

| Real and hollow replicas | Blocks | Tip lag p50 | p99 with forks | Last 30 s: p50; p99 without forks | Unsealed blocks, over the run |
| --- | --- | --- | --- | --- | --- |
| 4 and 0 | 297 | 161 ms | 550 ms | 139; 436 ms | 27, 37 |
| 4 and 56 | 582 | 180 ms | 629 ms | 156; 433 ms | 300 to 630 |
| 8 and 40 | 432 | 221 ms | 977 ms | 152; 464 ms | 139, 67, 31 |

All miss 500 ms. The cores were nearly full, and in the last run I also paused each replica for a heap histogram. With under 20 real replicas, each stall costs a grace of 0.4 s, where a large fleet's is 0.1 s.
A fork's first block also waits for the posts of up to six more, at about 40 ms each.

A later run had 4 real and 40 hollow replicas and 500 requests a second, with the folders on a shared disk. Over 345 blocks, the p50 was 306 ms, and the p99 with forks 665 ms. That misses too.

I took the second row's backlog for a limit of sealing, which has 7 s for a segment. It was the rig: the real replicas' zone was too small to count, so hollow ones owned most shards. The hollow replicas are drained for a like reason,
since a job would wait 10 s for each one's turn. So they load the leader, but the tip waits only for real ones.

The leader sends each replica four messages a block, whatever the fleet's size. [The roster](roster-tree.md) has its own entry.
