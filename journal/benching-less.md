# Benching less

A benched replica returns as soon as it has caught up. Only one that is late five times running is put on probation, for one block, and only while the fleet can spare it.

## The problem

With no fault, 98.2% of 400 replicas were serving, and 98.7% of 40. The drill's stalls explain 0.25 points. The rest was lateness, and [probation](stragglers.md) made it last: a second benching within a minute cost 4 s,
then 8, 16 and 32, and each late block started the count again. Real machines are late in runs, after a fork or beside a busy neighbour. The study that chose probation had assumed that a machine
is either always slow or late at random.

Probation also fed on itself. A replica that is out takes no queries, so it is quick, and the rest carry its load and become late. [Of two replicas](recovering-from-overload.md), the busy one was kept out for half a minute at a time.

## What P4 needs

Only that the tip goes on within 3 s of half the fleet holding a block. A replica is then out for as long as it lacks the tip. The short grace and probation are ours to choose, and both buy lag with capacity.

## Options

The simulator's 400 replicas replayed how late each of 40 real machines had been with 161 blocks, forks included, with 30% of noise and the drill's stalls. It is one run of 300 blocks for each row.

| Rule | Lag p50; p99, ms | Serving |
| --- | --- | --- |
| Probation of 4 to 32 s | 688; 1,763 | 99.02% |
| That, with twice the grace | 751; 2,127 | 99.11% |
| 3 s, after two late blocks in a row | 686; 1,763 | 99.23% |
| That, with four times the grace | 913; 2,535 | 99.43% |
| No probation | 683; 1,727 | 99.50% |
| **3 s, after five in a row** | 683; 1,727 | 99.50% |

**Probation bought no lag at all.** In a large fleet some replica uses up the grace on most blocks anyway. We had expected a longer grace to be the cure, and it is the dearest.

It stays for a sick machine in a small fleet, which would otherwise cost every block 0.4 s for ever. The bench is the test: a replica that was only busy is on time once its queries are gone, and returns after one block.

Two bounds stop the feedback. No more than the last few, 5% or one, are kept out once they have caught up. And one of two replicas is half the fleet, so it gets the long grace of 1.6 s.

On the same 40 real machines, 99.6% were serving with the rule of two in a row, in two runs that also had [the early push](pushing-while-posting.md). On 40 others it was 99.7% over 18 minutes.

The run of 400 left no logs to confirm the cause there, and the hosts of four replicas were lost during it, which may be up to a point of its 1.8.
