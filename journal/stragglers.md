# Stragglers: 5% of the fleet, after 200 ms

## The problem

Among 400 replicas, someone is in a rare stall on one block in three. The tip must not wait for them. But benching buys
lag cheaply, so lag is only worth reading beside the share of healthy replicas that still serve.

## Method

`scripts/simulate stragglers --plot journal/stragglers.svg` runs 400 replicas for 300 blocks, one every 2 s. Every policy
sees the same import times, which are assumed and not measured:

- log-normal around 550 ms (σ = 0.12), and 1 to 30 ms to sync;
- a Pareto delay (from 100 ms, α = 1.5) on one import in 200, and a stall of 5 s on one in 1,000;
- six machines that are always 1.7 to 4 times slower;
- the whole fleet twice as slow on one block in 30, and a tenth of it on one in 50.

All but the six count as healthy, even while they stall. That alone costs about 0.26%. The long grace is 1.6 s throughout,
which is what P4 leaves after an election, a new leader's grace and a handover. It is one run for each row.

![Tip lag against the share serving](stragglers.svg)

| Share | Short grace, ms | Lag p50, ms | Lag p99, ms | Healthy serving | At worst | Benchings | Most of one replica |
| --- | --- | --- | --- | --- | --- | --- | --- |
| wait for all |  | 43455 | 86335 | 100.00% | 100.0% | 0 | 0 |
| 1% | 25 | 1360 | 2785 | 99.74% | 98.7% | 140 | 5 |
| 1% | 100 | 1359 | 2785 | 99.73% | 98.7% | 152 | 8 |
| 1% | 200 | 1376 | 2647 | 99.73% | 98.7% | 145 | 6 |
| 1% | 350 | 1461 | 2783 | 99.73% | 98.7% | 146 | 10 |
| 1% | 800 | 1696 | 2793 | 99.74% | 98.7% | 138 | 8 |
| 2% | 25 | 898 | 2251 | 99.67% | 98.7% | 286 | 5 |
| 2% | 100 | 958 | 2249 | 99.69% | 98.7% | 220 | 5 |
| 2% | 200 | 1042 | 2247 | 99.69% | 98.7% | 196 | 8 |
| 2% | 350 | 1174 | 2251 | 99.70% | 98.7% | 189 | 10 |
| 2% | 800 | 1576 | 2431 | 99.72% | 98.7% | 167 | 16 |
| 5% | 25 | 819 | 1509 | 98.53% | 96.4% | 1475 | 10 |
| 5% | 100 | 877 | 1591 | 99.55% | 97.5% | 483 | 7 |
| 5% | 200 | 970 | 1674 | 99.63% | 98.2% | 269 | 6 |
| 5% | 350 | 1109 | 1837 | 99.67% | 98.5% | 219 | 13 |
| 5% | 800 | 1494 | 2257 | 99.71% | 98.7% | 186 | 17 |
| 15% | 25 | 788 | 1433 | 90.86% | 86.5% | 3211 | 15 |
| 15% | 100 | 823 | 1459 | 97.97% | 87.6% | 1591 | 11 |
| 15% | 200 | 915 | 1553 | 99.46% | 89.3% | 517 | 9 |
| 15% | 350 | 1060 | 1700 | 99.60% | 92.4% | 346 | 13 |
| 15% | 800 | 1482 | 2151 | 99.70% | 98.5% | 195 | 17 |

With no slow machines:

| Share | Short grace, ms | Lag p50, ms | Lag p99, ms | Healthy serving | At worst | Benchings | Most of one replica |
| --- | --- | --- | --- | --- | --- | --- | --- |
| wait for all |  | 4151 | 6103 | 100.00% | 100.0% | 0 | 0 |
| 5% | 200 | 957 | 1648 | 99.62% | 98.2% | 269 | 4 |

With twice the spread:

| Share | Short grace, ms | Lag p50, ms | Lag p99, ms | Healthy serving | At worst | Benchings | Most of one replica |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 5% | 100 | 1071 | 1948 | 98.94% | 96.7% | 1162 | 8 |
| 5% | 200 | 1148 | 2013 | 99.51% | 97.7% | 570 | 9 |
| 5% | 350 | 1275 | 2149 | 99.67% | 98.2% | 277 | 12 |

The default policy without probation:

| Share | Short grace, ms | Lag p50, ms | Lag p99, ms | Healthy serving | At worst | Benchings | Most of one replica |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 5% | 200 | 979 | 1666 | 99.67% | 98.5% | 1601 | 291 |

## The choice

**Waiting for all does not work.** With no slow machines the median lag is 4 s. One machine that needs more than the block
interval makes it grow without bound.

**My first guess, 2% after 350 ms, was wrong in both numbers.** The slow machines sit on the bench and use most of a 2%
share, so an ordinary stall often cost the long grace: p99 was 2.25 s at every grace up to 350 ms. At 5% there is room.
15% gains little, and lets a tenth of the fleet drop out at once.

**200 ms, and not 100.** 100 ms is 90 ms quicker, and meets the 99% here. With twice the spread it falls to 98.9%, and real
links differ a lot. 200 ms keeps 99.5% in both.

The short grace starts when all but the share hold the block, and not when half do. So it need not cover the spread of
healthy imports, and it stretches by itself when the whole fleet is slow.

In a fleet of under 20, one replica is more than 5%, and "all the others" are too few to show the spread. The grace is
400 ms there. That was set to fit the 0.5 s target, and not measured.

| Target | Result |
| --- | --- |
| One stalled importer delays the tip by at most 0.5 s | Met, at 3, 5 and 400 replicas (`FleetStoriesTest`). In a small fleet with one replica already benched, a second stall costs the long grace. |
| 99% of healthy replicas serve | 99.63% on average, and 98.2% at the worst moment |
| Nothing flaps | No replica was benched more than 6 times in 10 minutes. Without probation, one was benched 291 times. |
| Lag p50 under 1 s | 970 ms; 1,148 ms with twice the spread |
| Lag p99 under 1.5 s | **Missed:** 1,674 ms. In this workload one block in 30 takes the typical replica 1.1 s. Only policies that shed 2% of the fleet or more got under 1.5 s. |

## Details that mattered

- The benched count as part of the fleet. Otherwise "up to half" could halve it again on every block.
- A fork does not reset the timers. Otherwise a ledger that forks more often than the long grace would let stuck replicas
  hold the tip for ever.
- A new leader gives only 400 ms for blocks that it inherits. Starting the long grace again breaks P4 in 6 of 500 seeds.
- Probation starts with the second benching in a minute, so a healthy replica that stalls once returns at once.
