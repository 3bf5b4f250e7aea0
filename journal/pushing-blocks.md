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
400 replicas' parents in each of 200 random joins and leaves. It also sinks benched replicas to the bottom.

**The signal for pacing climbs a tree.** A fixed pace would cost a machine with no quota 400 ms for nothing. Renewals could carry
stalls to the leader and on to the feeds, but the trees already join every replica to every feed. A stall is remembered for ten
minutes, where it had been 40 s: pacing hides its own signal, and each probe at full speed spoils a 10 s window.

**A starved replica dials the feeds.** The leader used to draw four new sinks for the feed every 1.5 s, which finds one good replica
among 400 only by luck. With the feed cut from 7 of 8 replicas, a block now takes 0.7 s.
