# Spreading blocks

A pull mesh beat pushed trees under faults in a simulator. It now only repairs: see [pushing-blocks.md](pushing-blocks.md).

## The problem

400 replicas need 25 MB every 2 s, and the tip waits for the last of them. Trials on one-core machines had shown round
trips of 1.3 to 4 ms, and single links of 33 to 200 MB/s, with three peers at once giving the slowest machine 118 MB/s.
So the floor is about 210 ms, and only a scheme that uses several links at once can reach it. A replica is benched about
0.4 s after most others hold a block, so the distance from the median replica to the last matters as much as the median.

## Options

All ran in one discrete-event simulator (`SpreadSimulation`), with queues at the uplink, the link and the downlink. It
has no CPU, disk or packet loss. The mesh there is the product's own `Topology`, `ChunkScheduler` and `Offers`.

- **One pipelined tree**, fan-out 2, pushed.
- **Four striped trees**, fan-out 4, pushed, with different inner nodes. In both, a child whose parent trickles for
  100 ms moves to its grandparent. The simulator tells it truthfully whether its parent is the one at fault, and the new
  connection is free, which flatters the trees. They remain in the tests as `SimulatedTrees`.
- **A pull mesh** on a random regular graph: sources offer, sinks ask.
- The same mesh **without rationing** at the feed.

Milliseconds to the median and the last healthy replica, means of five seeds:

| Replicas, fault | One tree | Striped trees | Mesh, no rationing | Mesh |
| --- | --- | --- | --- | --- |
| 400, none | 522, 781 | **252, 260** | 362, 372 | 312, 323 |
| 400, 2% slow | 691, 916 | 424, 574 | 370, 380 | **330, 341** |
| 400, 2% paused | 582, 871 | 298, 482 | 371, 381 | **328, 337** |
| 400, 10% dead | 745, 1017 | 550, 745 | 380, 396 | **344, 370** |
| 1,000, none | 547, 788 | **254, 263** | 376, 385 | 328, 339 |
| 1,000, 2% slow | 654, 888 | 399, 528 | 389, 400 | **349, 361** |
| 1,000, 2% paused | 669, 949 | 362, 527 | 389, 400 | **343, 353** |
| 1,000, 10% dead | 739, 1101 | 609, 890 | 387, 455 | **351, 448** |

Striped trees win by 60 to 75 ms when nothing is wrong, because pushing saves a round trip at each hop. We kept the mesh.
Among 400 machines something is usually wrong, and then striped trees leave their last replica 130 to 280 ms behind the
median, which uses up much of the benching grace, while the mesh leaves it 10 ms behind, or 25 to 100 ms with a tenth
dead. The mesh also has no repair step to get wrong, opens no connection in a hurry (on large clusters the first packet
to a cold peer can take seconds), and serves catch-up with the same code.

A fork's burst of 7 blocks, at 400 replicas with 8 paused, took 2.2 s and 1.5 copies from the feed (one seed).

## Tuning

Two seeds, 400 replicas unless stated, time to the last replica. All but the last row predate the batching of offers.

| Question | Result | Choice |
| --- | --- | --- |
| Chunk size | 128 KiB 313 ms, 256 KiB 362 ms | 128 KiB |
| Sources | With a tenth dead, four gave 579 ms and five 408 ms; no difference otherwise | Five |
| Window for each source | Fixed at 2: 305 ms, but 753 ms for 20 replicas with 20 ms more round trip. Adaptive: 313 and 462 ms | Adaptive, 2 to 16 |
| Late chunks before or after fresh ones | Within 1 ms | Before |
| Gap between offers | 0 ms: 311 ms. 4 ms: 326 ms. 8 ms: 347 ms | 4 ms |

The last is a bet. Unbatched, a replica sends up to 955 offers a block (191 chunks, five sinks), against about 420 packets
of data at the test machines' MTU; batched, it sends 353. On those machines each packet passes through a userspace tunnel
on the replica's only core. Over loopback the saving was lost in the noise (142 and 112 ms of CPU against 132 and 118).

## With real sockets

The host was shared, with a load of 30 to 90 on 32 cores, so wall times here are poor evidence.

- A replica spends 96 to 130 ms of CPU on a block (`RelayBenchmark`, 8 replicas on 2 cores). In `perf`, `pwrite` was 20%
  of the process and receiving, `sendfile` and `fdatasync` about 3% each; in the Java profile, hashing was 45%.
- With seven replica processes and 23 MB blocks, the leader showed the new tip 0.27 to 0.44 s after the feed's 202, and
  the feed sent 1.1 to 1.4 copies. Then each replica in turn was stopped with SIGSTOP 40 ms after a 202. No other replica
  left the serving set, in seven trials of seven; the tip moved after 1.0 to 1.3 s, when the stopped one was removed.
- Syncing every 2 MiB **gained nothing here**: 249 and 250 ms against 233 and 222 ms with one sync at the end. This host's
  disk is fast. We kept it because the test machines took 180 to 300 ms to write and sync 25 MB; that gain is unmeasured.

## Wrong guesses

- We expected the pull mesh to match pushed trees when all is well. It is a fifth to a third slower.
- We expected small messages to show in the local profile. They do not.
- Stored files were first hashed on virtual threads. `FileChannelImpl` shows that `force` makes room for another carrier
  thread and a plain `read` does not. On one core, a cold read for a rebuilding peer would have delayed the live block's
  sync. Hashing now has one low-priority thread.

## Afterwards

Nothing here was measured on separate machines. On those, the processor was the limit and not the links, and the gap between
offers became 20 ms: see [pacing-blocks.md](pacing-blocks.md).
