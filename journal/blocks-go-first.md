# Blocks go first, by one mechanism

## The problem

Two mechanisms gave imports their time in 0.8.0. `ImportsFirst` made the query loop sleep. `ImportPace` told links to pause, since a sleep saved nothing of what packets cost. The sleeps added lag, and the pauses reacted to lag.

Both also fired when nothing was wrong. On 45 small machines that were 72% busy, each ordinary fork had replicas refuse a tenth of the attempts for seconds: the p99 was 2.3 s, against 170 ms without a fork.
A burst of staged blocks counted as lateness, and kept queries to 40%. Two [further cases](bugs/serving/idle-replica-throttles-queries.md) throttled an idle core.

## The choice

With [clocked links](clocked-links.md), a loop that sleeps sends no receipts, and so gets no packets. The pauses, `ImportState` and the gateways' reports of lag are therefore gone.
What is left is a pure function, `QueryShare`, and the sleep that enforces it. [One core](../docs/one-core.md#sharing-the-core) has its table.

The early limits were made for a replica that [clients ask directly](bugs/tip/busy-replica-is-benched.md), beside idle peers. Gateways load all replicas alike, so a burst makes all of them late together and benches none.
So the delays depend on who asks, which the loop samples from every 32nd call.

## Measurements

One replica ran with only the quick compiler under a quota of 0.3 cores, with packets of 38 µs, which is 125 µs of a whole core. Six gateways had one link each. The ledger had 25 MB blocks and forked at a fifth of them.
Each figure is 15 s of one run, and the replica was 87 to 98% busy.

| Requests/s | 0.8.0: refusals | p99, ms | Now: refusals | p99, ms |
| --- | --- | --- | --- | --- |
| 1,350 | 2,901; 1,301 | 2,039; 622 | none | 108; 94 |
| 2,000 | 185; 1,860 | 1,187; 1,651 | none | 71; 334 |

That is the gain of this rule and the clocked link together; we did not run them apart. With longer slots on a full host, which came next, the four p99s were 65 to 85 ms.

## What failed

- **Halving the window while a block is late,** as a review proposed. Not built: with one frame in flight, a small window only empties the frames, and packets stay.
- **Keeping the early limits for all calls.** That was the first build, and it would have kept the refusals at each fork.
- **Stepping down only when the backlog grows.** In simulation a surge then left a standing backlog of three blocks. A period with no gain now counts too.
- **Counting a fork's blocks as a growing backlog.** A simulated replica that was gaining on a burst was limited, and its p99 was 1.5 s. A jump of several blocks now moves the baseline.
- **Imports at nice 5 in place of 1.** One run had a p99 of 66 ms against 334. The next pair showed no gain, at 62 to 96 ms against 65 to 85, so the priority stays.

## The cost

A surge is answered later than before. In `SmallHostTest`, where imports get only a quarter of a contested core, the tip stands for up to 3.9 s, and the replica falls three or four blocks behind before it gains.
A directly asked replica under a quota of 0.25 cores was not benched in two runs of 30 s at far over its capacity.
