# The leader's share of tip lag

Choosing a tip while the last replicas finish hides the archive's write, 55 to 95 ms, and a grace that follows the fleet's spread keeps over 99.5% serving at every spread tried.

## The problem

On 40 one-core machines with an S3 archive, the leader's account of a typical 1.2 s was 600 ms until the first replica held the block, 130 ms until half did, 400 ms for the
rest, and 80 ms to choose, record and start. Only the last two are the leader's. Release 0.4.0 also benched 167 times in 140 s on 400 machines, with its fixed grace of 200 ms.

The floor for the leader is one commit after the last serving replica has the block, which is 2 to 6 ms, and a report's way to it.

## What was tried

All figures are simulated, with records that take 2 to 140 ms. "Trace" replays the times at which those 40 machines held 58 blocks, for 200 blocks. The others are 400 replicas and 100 blocks,
with log-normal imports around 550 ms, of the given spread, and rare stalls. Each cell has the lag's p50 and p99 in ms, the share serving, and the number of benchings.

| Design | Trace | Spread 0.03 | Spread 0.12 | Spread 0.24 |
| --- | --- | --- | --- | --- |
| Choose when all hold it; 200 ms | 1137, 1747, 97.3%, 47 | 867, 1456, 99.64%, 91 | 957, 1718, 99.65%, 90 | 1152, 1977, 99.46%, 248 |
| Choose early; 100 ms | 1093, 2034, 95.5%, 29 | 718, 1322, 99.58%, 167 | 812, 1487, 99.49%, 196 | 987, 1837, 98.46%, 518 |
| Choose early; 200 ms | 1082, 1693, 97.2%, 42 | 813, 1393, 99.64%, 93 | 902, 1587, 99.65%, 91 | 1058, 1894, 99.46%, 250 |
| Choose early; 400 ms | 1162, 1897, 99.1%, 38 | 997, 1593, 99.67%, 66 | 1052, 1785, 99.68%, 56 | 1222, 2089, 99.68%, 73 |
| Early; 1 times the spread | 1082, 1887, 97.2%, 48 | 718, 1333, 99.58%, 167 | 833, 1637, 99.60%, 126 | 1118, 2093, 99.64%, 124 |
| **Early; 1.5 times** | 1097, 1892, 98.0%, 44 | 718, 1333, 99.58%, 167 | 882, 1768, 99.65%, 87 | 1202, 2097, 99.68%, 77 |
| Early; 2 times | 1111, 1888, 98.0%, 41 | 717, 1327, 99.59%, 168 | 942, 1787, 99.66%, 72 | 1222, 2089, 99.68%, 73 |

The spread is the time from when half held the block until all but the last few did, and the grace is kept between 100 and 400 ms.

**Choosing early** gains 55 to 95 ms by itself, and costs nothing. It also took away one of the two kinds of timer: the short grace is now simply the time that a choice waits for its start.

**The spread** is a trade. No fixed grace suits both ends: 100 ms benches 518 times in an uneven fleet, and 400 ms adds 280 ms to an even one. At 1.5 times the spread, an even fleet
gains 95 ms over a fixed 200 ms and benches more often, and an uneven one pays 144 ms for a third of the benchings.

On the trace no design reaches 99.5%. One or two of those machines were late on most blocks, and each that stays on probation costs 2.5% of a fleet of 40. Waiting for them would cost every block several hundred ms.

## What was left

Choosing when half hold the block would hide the record in every case. But a choice is never taken back, and the wait for the other half has no limit if the first half then dies. All that
time, a replica that restarts could serve neither tip. At "all but a few", the window is at most 0.4 s.

## Where it stands

With the rest of this release's work, five replicas on one large machine have a tip lag of 81 ms at the median for 25 MB blocks. A staged branch of seven empty blocks becomes the tip 33 ms after its head is posted.
