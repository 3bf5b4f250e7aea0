# Pushing a block while it is posted

A block starts to spread with its first bytes, a third of a second before its 202. That gain pays for a slower pace, which the waits needed.

## The roofline, for one block of 19.65 MB on a one-core virtual machine

This corrects [the first estimate](pushing-blocks.md), which had the tunnel at 80 ms and the disk as a bound. These are from `perf` on two replicas under load. The
tunnel's share is an estimate, since it also carries the queries.

| | Processor time, ms |
| --- | --- |
| The network's tunnel, for 19.65 MB in and as much out | about 180 |
| The relay's thread | 100 to 130, of which SHA-256 is 21, and fresh pages up to 48 |
| Writing back and syncing | under 10. A sync takes 5 to 15 ms |

So a block takes about 300 ms of a core that has about 75% to give: 400 ms at the least on a usual host, and twice that on the slowest. With hops, a record and
a commit, the first answer can come about 0.6 s after the first byte, if queries may suffer. The tunnel cuts our packets into small ones, so its cost follows bytes. A chunk
already takes only three packets and 1.6 acknowledgements.

## The problem

The post and the push ran one after the other: 0.48 s to upload, parse, index and store, and then 0.47 s to push. And 42 MB/s was too fast. It asks for two thirds of a core, and with the
queries and the hypervisor's own work, 4.3 to 6.5% of a probe's round trips took over 10 ms, against 1.0 to 1.6% at 28 MB/s. A slower pace alone would have added 0.23 s of lag.

## The design

A transaction's frame depends only on the header and on the transactions before it, and the binary form begins with the header. So the feed encodes as it reads, and three quarters of the
chunks are final before the post ends. The file's format and digest are unchanged.

We had rejected this because chunks would travel before their digests exist, under a second kind of name. That turned out small. The name is the block's hash, and each chunk carries its
own digest, which the manifest bears out later. A refused post with the same hash leaves chunks that the manifest does not list, and those count as missing.

The 202 is not delayed. It comes sooner, since parsing and encoding now overlap the upload.

## What each change gave

One fleet of 40 one-core replicas at 450 requests/s each, with a feed on two cores. Times are medians in ms from the feed's reading of the header, over 39 to 60 ordinary blocks. Rows of one run took turns
every 10 s, but for the first two, which followed each other. The hosts' clocks may differ by tens of ms.

| Run | Design | 202 | Last chunk sent | Half hold it | First answer | **Tip lag** |
| --- | --- | --- | --- | --- | --- | --- |
| 0 | Push after the post, 42 MB/s (`820f95a`) | | | | | 885 |
| 1 | Early chunks in memory, 42 MB/s | 371 | 454 | 717 | 939 | 555 |
| 1 | The same, 24 MB/s | 386 | 819 | 955 | 1,044 | 643 |
| 2 | In a draft file, 42 MB/s | 390 | 461 | 687 | 937 | 565 |
| 2 | In a draft file, 28 MB/s | 386 | 729 | 883 | 1,023 | 613 |
| 2 | That, asking the mesh after 500 ms and not 150 | 378 | 664 | 776 | 991 | 617 |
| 2 | **In a draft file, 22 MB/s** | 335 | 857 | 947 | 1,091 | 740 |

**A faster pace buys little.** From 28 to 42 MB/s the feed finishes 0.27 s sooner and clients gain 0.05 s, because the replicas cannot keep up.

**The draft file gained no lag at 42 MB/s.** We had blamed run 1's 0.26 s after the last chunk on writing the whole block at its registration. It was the replicas' saturation. The draft stays because it keeps
the disk's work out of one instant on every replica, and a block over 64 MB out of memory. Neither gain was measured alone.

The pace was then lowered to 22 MB/s, for the waits. On a second fleet of 40, over 18 minutes and 517 ordinary blocks, tip lag was **662 ms** at the median and 1.54 s at p99, or 1.29 s without the block that follows
a fork. The feed took 0.45 s over a post, 99.68% of replicas were serving, and the mesh supplied 1 to 2% of the bytes, where it had been 5 to 9%. So the median is what it had been on such a fleet, at about half the pace.
The first fleet, whose hosts are slower, had 772 ms over 47 blocks. **The p99 of 1.2 s is just missed, and 0.7 s is met on only one of the two.** On one large machine, where there is no pace, an idle fleet's lag went from 74 to 36 ms.

## Forks

A fork's block halves the tunnel's work, but it cost the relay's thread about 195 ms, twice an ordinary one. Each chunk mapped its bases anew, and made three objects for each of 40,000 payments, in code
that runs too seldom to be compiled. The bases now stay mapped, and the loop makes none. We did not time that change alone.

**Two posts at once lost** (`a35f1b6`). The publisher staged the middle of a branch two at a time, and the feed held a child until its parent was in. On the feed with two cores, seven blocks took 5.1 s to post,
and six took 3.7 s, where six had taken 2.5 s one after another. Its collector, with two blocks alive, took up to a fifth of a core. Even free posts would gain nothing on such a fleet, since 28 MB/s allows a fork's block every 0.46 s, and 22 MB/s every 0.6.

**The target of 2 s for seven blocks is missed on small machines.** On that second fleet, from the first block's 202, a fork of one block took 0.19 to 0.49 s, of two 1.0 to 2.7, of five 2.7 to 3.7, and of six 4.3 to 5.2.
That is no better than before. Each replica must hash and write 137 MB, and move 67 MB each way. That is about 1.4 s of its processor, so 1.9 s with the core
saturated and twice that on the slowest hosts, in the window that already has the worst waits. The wait comes first.

When 60% of a fleet was lost during a fork, a quarter of the survivors' bytes were second copies of chunks that were only late. A machine with no idle time now waits 600 ms for a lagging tree.
A grace of 500 ms had cost a healthy fleet nothing, as the table shows. We did not measure its gain in an overload.

## Not built

| Lever | Why not |
| --- | --- |
| Streaming JSON too | A transaction's position depends on their count, which JSON gives only at its end. |
| Two or four chunks to a write | A sixth to a quarter fewer packets, but the cost follows bytes, and [larger chunks raised the tail](pacing-blocks.md). |
| A checksum in place of SHA-256 for pushed chunks | 21 ms, but the bytes travel in the clear and the digest is what protects them. |
| Compression | [zstd saves 11%](pacing-blocks.md) of this ledger's bytes, which is about what it would cost. Real calldata would gain more. |
