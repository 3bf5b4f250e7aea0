# One rule of admission

**Outcome:** a replica gives each gateway's link a window of 50 ms of its measured work. Calls beyond it wait in one kind of queue, which decides by client, cost and deadline.
One budget pays for every extra attempt. [The manual](../docs/gateway.md#overload) has the rule.

## The problem

A replica ran every call that its links brought, and wrote nothing until it had finished. Its gateways took it for dead, and asked others at no charge to any budget, while it did the work anyway.
A model's study of 0.6.0, with six replicas of a tenth of a core each, found half of all work thrown away. At three times the capacity, timely answers were 49% of it.
With four of the six killed and returning cold, 46% of requests failed, and the fleet did not recover.

## Where to hold the calls back

| Option | |
| --- | --- |
| The replica serves in slices, and refuses what has waited 100 ms | 42% in that study. The backlog lies unread in the socket, where no clock has started. Draining the socket first gave 68%. The slices stay, so that a busy replica is not silent |
| A fixed window | The right size differs fiftyfold between a cold replica and a warm one, and with the number of gateways. See the simulation below |
| A window that shrinks when calls wait too long, as TCP's does | Not built. The replica cannot see the wait in the socket, and the gateway cannot tell it from a read of the archive |
| Count every call in progress towards the speed | Rejected on paper. If a tenth of the calls wait a second for the archive, the mean is over 50 ms, and the window shrinks to nothing |
| Read the quota, the compiler's queue and the disk's times | Each is one more detector. The wall clock has all of them |
| **50 ms of the speed that the replica measures while calls wait for it** | Chosen (`WindowSizer`) |

A gateway has a queue for each link, and not one for all. A call for old history suits only its owners, so one queue would have to be searched whenever any link had room.

## What each part gains

`SimulatedOverloadTest` runs the product's queues and windows among 1 to 8 unequal gateways and 5 to 8 unequal replicas, some under a quota and some 80 ms away. It passes with 200 seeds (`-Dseeds=200`).
It has no hedges, retries or cost of a refusal. These are 20 seeds at three times the capacity for 15 s, with one change at a time. A share can pass 100%, since the last calls are answered after the surge.

| | Timely work, of the capacity: mean | Worst seed | Median wait of an answer |
| --- | --- | --- | --- |
| As built | 103% | 101% | 79 ms |
| A window of 4,096 | 10% | 10% | 5.5 s |
| A window of 128 | 64% | 12% | 833 ms |
| A window of 32 | 102% | 87% | 231 ms |
| Always oldest first, and refusals only at 1 s | 42% | 16% | 1,025 ms |
| Always oldest first, with early refusals | 88% | 71% | 271 ms |
| Newest first, and refusals only at 1 s | 105% | 104% | 84 ms |

So early refusals gain no answers. They stay because at three times the capacity a second of hopeless calls is twice the capacity in open connections.

## Many links

Each event loop of a gateway has its own links, so among 48 gateways a replica has 64 to 128. Every link had room for at least four calls, which together were seconds of a cold replica's work.
These are 12 seeds of replicas that answer 100 to 400 calls a second, at three times their capacity.

| The least window | Links | Timely work, of the capacity | Longest wait |
| --- | --- | --- | --- |
| 4 | 64 to 128 | 16 to 38% | 6.1 s |
| 1 to 4, so that all hold 300 ms of work | 64 to 128 | 67 to 97% | 2.6 s |
| | 64 | 88 to 99% | 1.9 s |
| **1 to 4, and 150 ms**, the silence after which a gateway asks elsewhere | 64 | 96 to 103% | 1.8 s |

A link always has room for one call. So a replica with more links than it answers calls in a second would still be late, and only a window of none could mend that.

## On real processes

`bench/peak` gives each replica a processor quota, and takes the capacity from a fixed number of connections that ask again at once, before and after each surge.
These runs had four cores of a machine whose load was 30 to 140, and each cell is one run. Where both are given, this build and 0.6.0 ran at the same time. No answer was wrong.

| Answers within 1 s, of the capacity | This build | 0.6.0 |
| --- | --- | --- |
| A surge; 5 replicas of 0.15 core | 98%; from 5 s after it, p99 181 ms and no failure | |
| A surge; 8 replicas that share history, with 0.11 core in each 100 ms | 124%; 167 ms and no failure | 45%; 848 ms and 147 failures |
| A surge; 3 replicas and the harsh client | 104%; 202 ms and no failure | |
| 3 of 5 killed and returning cold: the worst 10 s, of the survivors' part | 96% at 0.15 core, and **63%** at 0.2 | |

The tip was never over 2.4 s late. A share over 100% shows that the capacity was taken too low: the replicas were still compiling, and a period of 100 ms needs more connections. They used 94 to 100% of their quota in every surge.

**The restart misses its bar** of 85% in one run of two, and in both, requests were still refused 35 s after the return. In the worse run the survivors used all their quota, and their rate went between 1,900 and 3,800 a second with nothing changed.
The returning replicas gave about 40% of their quota to the compilers, and a fifth to queries. A quota does not scale that work down, so the run ends within their first 8 s of a whole core. It has not been run with whole cores.

Two later runs gave 55% and 128%, of capacities that were measured as 19,200 and 12,500 a second. The worse run's low point was the rig's: three starting JVMs took three of its four cores, and the survivors got under three quarters of their quota.
Before that the survivors gave 67% for 10 s and then 100 to 110%, with the compiler busy throughout. Requests were still refused 45 s after the return, which is 9 s of a whole core.

A third run, at 0.12 core, gave **68%**, and there the cores were half idle. After the return, five replicas answered about 2,200 calls a second, where the two survivors had answered 2,700. The survivors' query threads
had about the same time as before, and the cold ones' a quarter of their quota. We have not found where the answers went. The capacity had also fallen from 11,600 to 5,200 during that run's surge, which gave 127% of their mean.

Two more runs had five replicas of 0.2 core and no trained cache, on a machine whose load was 40 to 70. The second shared eight of its cores with other work.

| Cores; the client's threads | The surge | The restart's worst 10 s | Failed from 15 s after the return |
| --- | --- | --- | --- |
| 4; 1 | **54%**, though the gateway answered 99% | **45%** | 45,217 |
| 12; 3 | 87% | **78%** | 15,979 |

The first run's low point was again when three JVMs started. In the second it came before the return, and answers never fell below the survivors' rate afterwards. So we did not see answers go missing again.
Each thread's time was sampled there. In the 10 s after the kill, a survivor gave its queries 53 to 61% of its quota and its compilers 15%, and queries got 80% only a minute later.
A returning replica gave its queries 30% for 15 s, and 50% after 25 s, when the fleet carried the load again. That is 5 s of a whole core.

## Calls for old history

On 45 real one-core machines with a year of history, the fleet collapsed at its usual load. A call leaves the window when it waits for an owner or the archive, and most of its work comes after that.
So replicas began every call, and half were worked on and then refused. Gateways sent more of them to replicas that were no owners, which tripled the searches.

| Option | |
| --- | --- |
| Keep such calls in the window | A gateway cannot tell an old hash from a recent one, so a hung archive would stop both |
| A fixed number at once | A hung archive would fill it, and refuse the calls that owners can answer. The right number also differs tenfold between machines |
| Raise the priority of begun work | Imports and sealing would starve in its place |
| **What the replica finishes in a fixed time, and only while its processor is full** | Chosen (`HistoryLimit`). The call is first tried with leave to ask nobody, so a refusal costs other machines nothing |

These are single runs of nine replicas with a quota, over a computed year, with a client that retries. The two builds had different quotas, and the later one also asks peers less, so compare only within a build.

| | Offered/s | Answered/s | Median wait | Calls refused after work, for each 100 that replicas answered | Bytes between zones |
| --- | --- | --- | --- | --- | --- |
| Before, 0.1 core | 1,000 | 718 | 1,049 ms | 40 | 70% |
| | 4,000 | 1,277 | failed | 24 | 69% |
| After, 0.2 core | 1,200 | 1,193 | 35 ms | 0 | 29% |
| | 2,400 | 2,244 | 62 ms | 0 | 26% |
| | 4,800 | 3,749 | 113 ms | 0 | 25% |

The real machines then carried twice the usual load with no failure, though calls had become half as dear too. Two smaller changes went with it, and were not measured apart. A replica that is no owner now stands in only while most have time to spare.
And queries yield to late sealing with 16 reads at once, where 4 allowed far fewer reads than the peak needs.

With a zone lost at that load, 13% of requests failed, and the limit was part of the cause. It aimed at 120 ms, could fall to 8 calls, and began at 15% idle. But a call's time on those machines comes from the scheduler, and hardly from the number of calls.
The worst replicas made 110 reads of the archive a second, which is what that floor allows, and others 450. Each refused call came back several times, and the retries filled the core.

So the limit now aims at 180 ms, stops at 32, and begins at 7% idle. A replica refuses early at most one call for each that it starts, and a longer queue stays in the window. Recent calls then wait too, which is the price.
Three savings went with that. A balance goes to its owner. Calls and all replies share packets from 25% idle. And `overloaded` rests a link for 100 ms, where it was 400 or more. They were measured only together, once, on the nine replicas with 0.2 core:

| Offered/s | Before: p99; failed; archive reads/s | After |
| --- | --- | --- |
| 1,300 | 963 ms; none; 1,140 | 165 ms; none; 1,000 |
| 1,800 | 1,688 ms; none; 1,460 | 1,155 ms; none; 2,690 |
| 3,600 | over 5 s; 5.1%; 1,360 | 3,949 ms; 0.5%; 3,170 |

In the last two rows more bytes crossed zones, 57 to 66% against 24 to 38%, and the median wait was two to four times as long. Some of the further reads were for a client's second try at a slow call.

The limit depends on seeing that the processor is full. Replicas that shared four cores of a larger, half idle machine still collapsed, since neither the host's idle time nor a quota showed it.

## Wrong guesses

- **That a retrying client would show the fleet's goodput.** With 10,000 connections and retries at once, timely answers were 63% of the capacity in a surge, and 24% after a restart, though builds shared those cores.
  The gateway cannot tell a retry from a first attempt, and three attempts in four were retries, which were late before they began. So the default client of `bench/peak` asks once.
- **That more connections make a truer open loop.** At 15,000 the client's own thread stalled, and sent half of what it offered. We did not find out why.
- **That two random draws are enough.** With three of five replicas cold, answers fell to 40% of what the two warm ones should give. A call that must queue now takes the least loaded link of all.
  The next run gave 96%, but the host was quieter, and the change below was in it too.
- **That the speed could fade with work alone.** A replica that was taken for cold got few calls, and needed thousands to show otherwise. It now fades with time.
  A lightly loaded replica also measures slower than one with large batches, so a slow start, once ended, does not begin again.

## Hedging

Twice the median hedged 21 to 41% of calls on replicas with a quota, where every wait is either short or one period long. A fixed percentile [lies inside real stalls](hedging.md#when-to-hedge).
So the delay stretches until 2% are hedged, but at most tenfold: a stall of 30 ms is hedged however common it is. Such a fleet then hedges over 3%, and at 20 ms where it hedged at 2.

At 30% of the capacity of the 8 replicas above, 3.3% of calls were hedged, against 20.8% in 0.6.0. But the median wait was 21 to 57 ms against 2 to 16. Ours were still using all their quota, so we do not know how much of that the hedges had bought.
At 60% of the capacity, 5 to 11% were hedged. Those replicas saw all of the machine's cores. Started on one, five hedged 2.1% at 30% of their capacity, and 45 real machines 1.8 to 1.9%.

A call that waited for the archive was hedged unless a later call on its link had been answered. On a year of history the archive got 1.5 to 1.7 times the reads that the queries needed. The replica now says that it waits.

## What went, and what stays

The rule replaced the load shedder (twice), connection parking, the direct path's own cut-off, four limits on each link, the gateway's test for a full fleet, its memory of an archive's outage, and the timed slow start.
Parking was already newest first with a refusal after 1 s. Its gain on one core has not been measured again.

`Workers`, `CostlyPace`, `ImportsFirst` and the budgets for large answers stay. They share out threads, garbage, the core and memory among calls that have been admitted.
Among saturated gateways, windows tend to equal parts, so the busiest gateway's clients are refused most.
