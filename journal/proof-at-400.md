# Thirty minutes at 400 replicas, and an hour at 40

Outcome: disks, memory and tip lag stay level and no answer was wrong, but the wait is six times a bare server's, and the loss of
60% of the replicas overloaded the fleet for longer than the run lasted. [Performance](../docs/performance.md) has the figures.

## The checker said that P2 was broken

It found 664 cases in the run of 400 where one client's answer was older than another's had been about 100 ms before, and counted one
of them against P5 too. The clients' clocks had been declared right to 50 ms each. No client saw a step back by its own clock.

Raising the allowance until the check passed would have proved nothing. The test used was whether any fixed offsets between the clocks
remove every inversion. For each pair of hosts, take the most by which a request that got the old tip at one began after an answer from
the new tip ended at the other. Offsets exist exactly when no cycle of hosts has a positive sum. A front that was late by itself, at some
tips and not at others, would make such a cycle.

| Over 898 tips and 17 hosts, in 45 windows of 20 tips | |
| --- | --- |
| Windows with a positive cycle | 0; the largest sum in those sampled was about -6 ms |
| The largest inversion by the raw clocks, through the run | rising steadily from 83 to 133 ms |

So the clocks drifted, by about 30 parts in a million. The test cannot tell a clock's offset from a gateway that is always stale by the same
amount. The checker should work these offsets out by itself, and does not yet.

In the run of 40 it reported 73 refusals as late. Those that it listed were sent in the instant of the power loss. That fault took 4 s to reach
all hosts and was logged at its end, so the checker took dead replicas for hung ones. The other 63 were not looked at.

## Losing 60% at once

240 replicas were killed, and started again 20 s later. Answers fell to 500 a second at one gateway, came back to about 60% of the
rate, and stayed there for the remaining two minutes, with tip lag at 11 s. Gateways gave 426,000 `no_replica` refusals, and replicas
3,700 `history_unavailable`.

The cause was not traced. Several things happen together, and each has fed an overload before:

- The survivors take 2.5 times their load, from a start of 56% busy.
- Owners are ranked again, and copies per shard follow the fleet's size, so shares move and are downloaded.
- A gateway's share is a stretch of the live roster, so all gateways change their links, twice.
- 240 cold processes warm up and catch up at once, and clients retry.

Replacing a tenth already failed 9,081 requests and raised tip lag for minutes, which points at the moving of shares. That smaller case is the one to
trace first.

## The benchmark on one machine

| Three alternating runs each | Wait p99 in the worst 10 s, ms | Tip lag p50, ms |
| --- | --- | --- |
| `f856bb1` | 9.5, 6.5, 6.9 | 207, 117, 123 |
| `9d08e1d` | 4.1, 4.0, 4.6 | 78, 80, 81 |
