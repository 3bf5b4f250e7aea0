# Sharing one core between queries and imports

**Problem.** Of the three numbers, the largest miss was the rate that one core carries within the wait goal. The core could
answer over 40,000 requests/s, yet p99 passed 10 ms below 10,000, when it was only half busy.

**Cause.** Sampling each thread's scheduler counters every 250 ms showed the query thread runnable but waiting whenever a
block arrived. The relay and the adder ran at the queries' priority, so for a few hundred milliseconds queries could have
half the core at most, and less when a merge or the compiler ran too.

## Options

`bench/one-core.sh --parts WAITS`, 20 s at each rate, one run each, on a machine shared at a load of about 30. Cells are p99
and the median tip lag, in ms.

| Nice of relay and adder, merge, compaction | 5,000/s | 10,000/s | 15,000/s | 20,000/s |
| --- | --- | --- | --- | --- |
| 0, 6, 9 (`72a37eb`) | 4.1; 347 | 40; 340 | 276; 352 | 1,409; 332 |
| 7, 9, 9 (**chosen**, `fa9ac65`) | 2.7; 312 | 4.2; 324 | 268; 352 | 14% failed; 647 |
| 19, 19, 19 (three constants of `fa9ac65`) | 2.9; 325 | 3.7; 349 | 133; 528 | 426; 1,100 |

Two later runs of the chosen row gave 8.8 and 70 ms at 10,000/s, so single cells prove little.

Nice 19 lets a busy replica starve its own imports: its longest lag was 3.2 s, which gets it benched and moves its load to
the others. Nice 7 keeps a sixth of a saturated core for them.

`./tipfleet bench --duration 30s --warm-up 15s`, alternately on a quiet machine. "After" is `7319e3e`, which also has the
descriptor table's fix below.

| In order | before | after | before | after | before | after |
| --- | --- | --- | --- | --- | --- | --- |
| Requests/s on one core | 10,000 | 8,400 | 8,400 | 16,800 | 10,000 | 11,800 |
| Five replicas: wait, p99 in the worst 10 s, ms | 7.6 | 2.4 | 1.8 | 2.1 | 2.0 | 4.9 |
| Five replicas: tip lag p50, ms | 274 | 211 | 175 | 184 | 178 | 203 |

The median rose by 18%, but the ranges overlap, so the gain is likely and not shown.

## What it costs on real machines

83 one-core replicas at 450 requests/s each, one run of each, nice 7 first:

| | Nice 7 | Nice 0 |
| --- | --- | --- |
| Wait, p99 in the worst 10 s | 32.0 ms | 32.6 ms |
| Tip lag, p50 | 1,291 ms | 1,143 ms |
| Serving, before any fault | 96.1% | 98.3% |
| Benchings | 54 | 32 |

So at the main job's light load the change buys nothing and costs lag and benchings. It stays because the wait ranks first
and is far better at 10,000/s, but it is a close call. The better design would raise the importer's priority when the core
has room or the replica falls behind. A thread cannot raise its own priority without privileges, so that needs two threads.

## Wrong guesses, and what is left

At 15,000/s, p99 stayed above 100 ms even at nice 19. We guessed a full collection, and then a lock in the store. The
collector's log had no pause over 12 ms after the warm-up, and the query thread was almost never asleep on a lock. It showed
two other things:

- The query thread slept in `synchronize_rcu`, about 20 ms at a time. Linux was doubling the descriptor table, because a small
  backlog makes an open-loop client open hundreds of connections. Nodes now grow the table when they start.
- The JIT compiler took 13 to 40% of the core at those same moments, at the queries' priority. Presumably the backlog reaches
  code that the warm-up did not. That is not mended. Warming up on bursts of connections, or lowering the compiler's priority
  after the warm-up, is the next thing to try.

## After lowering the compiler

C2 now runs at nice 10, and the warm-up opens and closes connections ([starting-on-one-core.md](starting-on-one-core.md)). A
burst of connections was also slow for a reason that we had not guessed: see [overload.md](overload.md).

Before that last fix, on a machine shared at a load of 30, p99 in the worst 10 s was 8.1 and 3.8 ms in two runs at 18,000
requests/s, and 7.6 and 1,524 ms in two at 20,000. It was also 251 ms in a run at 12,000. At one fixed rate the query thread's share
of the core wandered between 52 and 83%, presumably with the neighbours. A block in flight leaves it 75%, so a slow spell
that meets a block starts a backlog. No run on this machine can settle the target; [the figures of 0.4.0](figures-of-0.4.0.md#one-machine) have
a quiet one.

With that fix, and with the relay's and the store's cheaper imports, `bench/one-core.sh` gave 3.5 and 4.5 ms in two runs at 20,000
requests/s, at the same load.

`./tipfleet bench --duration 30s --warm-up 15s`, alternately on a quiet machine. "Before" is `72ca673` and "after" is `e0ae363`, which
also has the changes to importing and a cheaper client, and no ahead-of-time cache. Every answer was right.

| In order | before | after | before | after | before | after |
| --- | --- | --- | --- | --- | --- | --- |
| Requests/s on one core | 16,200 | 15,600 | 20,000 | 22,500 | 16,800 | 20,000 |
| One core at 20,000/s: p99, ms | 50 | 81 | 5.6 | 3.9 | 34 | 4.8 |
| The same: longest tip lag, ms | 434 | 1,131 | 443 | 627 | 444 | 593 |
| Five replicas: wait, p99 in the worst 10 s, ms | 3.7 | 1.7 | 1.6 | 1.8 | 1.9 | 2.5 |
| Five replicas: tip lag p50, ms | 282 | 284 | 184 | 183 | 179 | 196 |
| Five replicas: tip lag p99, ms | 317 | 583 | 237 | 591 | 202 | 272 |
| Five replicas: serving | 100% | 100% | 100% | 97.3% | 100% | 100% |

The median rate rose by 19%, but it is within the old range, so again the gain is likely and not shown. In the first "after" run the
host kept the machine's cores waiting for 23 s, against under 2 s in the others.

The longest tip lags got worse in every pair, and one run lost a replica for a few seconds. We did not find out why. `e0ae363` paced
incoming blocks whenever it saw stalls, and a shared machine's median lag had gone from 140 to 740 ms when that came in. `13f185a` narrowed the
rule afterwards, and has not been timed this way.

## On full machines

With a year of history, nice 7 left imports too little of a full core. They now run at nice 1; [the runs on real machines](zone-loss-on-machines.md#45-replicas-with-90-links-the-same-collapse) have the numbers.
