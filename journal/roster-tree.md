# Passing the roster down a tree

Every replica needs every roster entry, to place shards and take turns, and the leader sent them all. A larger fleet also has more changes, so that traffic grew with the square of the fleet.
It was paced at 50,000 entries a second, so 1,000 replicas took 6 s to learn that a zone had gone.

| Option | Outcome |
| --- | --- |
| Encode each change once, or send states as a bitmap | A smaller constant, and still quadratic |
| Give a replica only its own cell | Placement, turns and the choice of mergers all need the whole fleet |
| Send it down a block tree | Each new leader plans those afresh, and in a cold start the first replica to serve is everyone's parent |
| **A tree of its own, drawn from hashes of the ids** | Chosen. It needs no state, and a replica that leaves moves only its children |

The leader sees each replica's version in its renewals, and sends the roster itself if that stays behind and unchanged for 3 s. So a broken tree costs only time.
Each replica still receives every change. What no longer grows with the square is the traffic of any one machine.

## Counts

`RosterBenchmark` had five real nodes and hollow replicas on four cores of a busy machine. Each cell is one run, and gives the roster entries that the nodes sent for each replica, before and after.

| Replicas | 100, before | 400 | 1,000 |
| --- | --- | --- | --- |
| All join | 114 | 433, then 14 | 1,141, then 238 |
| 80 fast blocks with stalls | 8 | 65, then 0.6 | 493, then 65 |
| A third fall silent with the leader | 23 | 89, then 0.7 | 222 before |
| They return | 51 | 143, then 1.0 | 341 before |
| 60% fall silent with the leader | 24 | 96, then 2.1 | 240 before |
| They return | 76 | 247, then 2.6 | 759 before |

The later run of 1,000 had a heap of 14 GB, joined 128 at a time, and did not finish the first loss. Its process had stalled, and I suspect that the hollow feed lost a block in the changes of leader that followed.

## What went wrong

At first a child got the whole roster from each new parent. It now says which version it has.

With the tree, 1,000 hollow replicas in one process failed to finish joining in four runs, where they had taken 49 s. The leader's pacing had also paced that process. Now its collector fell behind, all replicas fell silent together, and their
return began the next storm. I blamed the whole rosters and then the shared threads, and neither change cured it. A profile showed that two fifths of the garbage came from choosing a merger, which made a random generator for each comparison of a sort. That is mended.

In the one run since, 1,000 joined in 28 s, 128 at a time. The process then filled its heap of 6 GB, and did not finish the fast blocks. Half of its profile was encoding and decoding, but what held the memory is unknown.
In one run of 400, all joined at once in 6.5 s. Every roster was right within 1.9 s of each silence and return, and 3.1 s after 60% restarted.

Each gateway still gets every change from every node. A gateway must hear of a lost zone at once, and there are a tenth as many.
