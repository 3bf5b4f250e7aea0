# Pushing blocks down trees

New blocks go down four striped trees at one pace, starting before they are registered, and the mesh only repairs.

## The problem

On 400 one-core machines, 0.4.0's tip lag was 1.54 s, and it benched 167 replicas in 140 s. On the same machines a bare
relay in C, with four fixed trees and a pace set by the source, had 25 MB synced on 99.5% of them in 0.65 s, and 17 MB in 0.5 s,
without raising their waits. Of our lag, 0.87 s was waiting for copies and 0.39 s for stragglers.

The [mesh](spreading-blocks.md) had been chosen in a simulator with no processor. Real machines showed three costs that it lacked.
Uploads are uneven: the busiest replica sent 65 MB of a 25 MB block. Every hop waits for an offer and a request. And with each
replica [slowing itself](pacing-blocks.md), the tip waits for whichever has stalled most.

## The roofline, for one replica and one full-size block of 19.65 MB

| | |
| --- | --- |
| Bytes | 19.65 MB in, and as much out on average. No scheme sends less, since every byte received was sent by some replica. |
| Packets, at an MTU of 60,000 | 150 chunks of three packets: 450 in and 450 out, and their acknowledgements. At about 60 µs each in a user-space tunnel, 80 ms or so. |
| System calls | About 300 reads, 150 writes to sockets, 150 to the file, and 10 syncs. |
| Processor | SHA-256 takes 12 to 18 ms, and writing to the page cache 7 to 9 ms (measured). Three more copies are a few ms each. |
| Disk | 140 to 240 ms, by the 180 to 300 ms measured for 25 MB. It overlaps the transfer. |
| Time | The links would allow 170 ms at 118 MB/s. But waits rise above about 42 MB/s, which makes 470 ms, and five hops add 30 to 60. |

So with a record and two commits, about 0.6 s is the floor on such machines, less whatever of the transfer comes before the 202.
On one large machine there is no pace, and the floor is the disk: every replica writes and syncs the block on it.

## What each lever gave

On a busy 32-core host. The first three rows are `RelayBenchmark` with 8 replicas, as medians of 15 blocks, in one run each.

| | Last replica, ms | CPU a replica, ms | Feed's copies |
| --- | --- | --- | --- |
| The mesh, unpaced | 78 | 51 | 1.6 |
| Trees, unpaced | 65 | 46 | 1.0 |
| Trees at 42 MB/s | 462 | 69 | 1.0 |

Loopback has no tunnel, so it shows little of what trees save. It does show that **pacing costs half as much processor time again**,
which we had not expected; each chunk then wakes the thread by itself, with cold caches. With the pace, the median and the last
replica finished in the same millisecond, which is what should end the benchings.

Pushing while the feed syncs and registers gains the length of those two. Here that is only 10 to 20 ms.

## Decisions

**Repair needs no knowledge of the pace or of who failed.** The first idea was a timer for each parent. It misses a parent that
trickles, and one that skips a chunk. Since the feed sends in order, any later chunk proves that the earlier ones have left, which
covers all of these. With a root paused in mid-block, the block took 167 ms longer. The grace of 150 ms is five stalls of 30 ms; a
shorter one would double the traffic just when machines are busiest.

**Early chunks wait in memory, not in a file.** A file would let the disk start sooner, but the relay would have to reserve room
in the disk budget for blocks that may be refused, and race the importer for the file. Forwarding from memory also means that a
replica with a full disk still forwards.

**The planner has a memory.** A heap over the sorted names, as in the bare relay, moves nearly every edge when one replica leaves,
and a first packet to a cold peer can take seconds in a large cluster. Filling the gap from the last slot changed fewer than 30 of
400 replicas' parents in each of 200 random joins and leaves.

**The signal for pacing climbs a tree.** A fixed pace would cost a machine with no quota 400 ms for nothing. Renewals could carry
stalls to the leader and on to the feeds, but the trees already join every replica to every feed. A stall is remembered for ten
minutes, where it had been 40 s: pacing hides its own signal, and each probe at full speed spoils a 10 s window.

**A starved replica dials the feeds.** The leader used to draw four new sinks for the feed every 1.5 s, which finds one good replica
among 400 only by luck. With the feed cut from 7 of 8 replicas, a block now takes 0.7 s.

## On 40 one-core machines

One run of five minutes, at 450 requests/s a replica. The earlier run, with the mesh, had the same block format, but other work
on storage and routing came between the two, so the change in how busy the hosts were is not the relay's alone.

| | The mesh | Trees |
| --- | --- | --- |
| Tip lag p50 | 1.06 to 1.2 s, before the disks filled | 0.78 s; 0.66 s in the last 100 s |
| Hosts busy | 59% | 44%, of which the relay's thread 3.5 |

Every replica reported stalls, and the feed chose 42 MB/s by itself. The mean time to receive a block was 0.59 to 0.79 s.

**We expected the mesh to be idle, and it supplied 8% of the bytes**, nearly all of which then came down the tree as well. Two slow
machines had 12 of the 19 benchings that the leader's log names. The planner made that worse: a replica that comes back from the bench
gets the last slot, and the last slot's holder filled the next gap, even at a root. Gaps are now filled by replicas with no
benchings, and those that are benched most stay leaves in every tree. The feed also lost for good whatever time its own stalls
cost it, since it could catch up by only 8 ms; that is now 40.

## Forks

A branch of seven took up to 5.3 s there. Three things bound it.

| Bound | For each block |
| --- | --- |
| The pace | 0.47 s |
| The post, one after another, to a feed with four cores | 0.57 s |
| Making the block, which the synthetic ledger did between posts | 65 ms on a fast machine. It now does that beforehand. |

**Deltas.** Two thirds of a synthetic fork block's payments were in the abandoned blocks. Sending transaction hashes, as Bitcoin's
compact blocks do, would make every replica encode the block again, which takes 90 ms. A delta of each chunk needs no knowledge of
the format at the replica, and is checked by the digest that exists anyway. At full size it saves 51% of the bytes, for 35 to 50 ms
of searching at the feed and 10 ms of copying at a replica. A block with nothing to repeat costs the feed 2 or 3 ms, since 64 samples
rule its rivals out. That a saved byte should count as a third in the pace is an estimate, and was not measured.

So the pace allows 0.3 s a block, and the posts are now the bound. **The target of 2 s for seven blocks is just reached on one large machine,
at 1.9 and 2.02 s in two runs, and missed on small ones.** A branch that is staged beforehand is served 16 to 18 ms after its 202.

## Considered, and not built

| Lever | Its likely gain | Why not |
| --- | --- | --- |
| Posting two blocks of a branch at once | About 0.3 s a block in place of 0.57 | Replicas would write and hash 64 MB/s in the window that already has the worst waits, and the wait comes first. |
| Pushing the transactions while the indexes are encoded | 90 ms on a fast machine: 65 of indexes, 17 of digests, 8 of writing | Chunks would travel before their digests exist, under a second kind of name. |
| A cheaper digest than SHA-256 | 12 to 18 ms a block, which is under 1% of a core | It is the block file's identity in the archive. |
| Frames that fill whole packets | A quarter of the packets, by calculation | A chunk would wait for the next one at each hop, 12 ms each. |

## On one machine

These are from a shared 32-core AMD EPYC host that had other work on it. [Performance](../docs/performance.md) has those from
separate machines.

Nine relays in one process, over loopback, with files of 19.65 MB. Each figure is the median of 15 blocks.

| | Until the last replica has synced | CPU a replica | Feed's copies |
| --- | --- | --- | --- |
| Full speed | 75 ms | 64 ms | 1.0 |
| Paced | 854 ms | 114 ms | 1.0 |
| Paced, with one root paused in mid-block | 1,013 ms | 129 ms | 1.7 |
| The mesh alone, at full speed | 116 ms | 68 ms | 1.5 |

A fleet of four idle replicas, with full-size blocks in the binary form, in three runs at loads of 10 to 25. At loads of 70 to 100, one block's lag was about 0.1 s, and in one run 1.1 s.

| | The post | From its 202 to the first answer |
| --- | --- | --- |
| One block, median of 11 | 343 to 403 ms | 35 to 37 ms |
| A branch of seven, posted at once | 1.9 to 2.6 s | 32 to 51 ms |
| The last of seven that were staged beforehand, posted again as the head | 272 to 311 ms | 18 to 25 ms |

They are from `RelayBenchmark` and `TipLagBenchmark`, which `bench/class` runs.
