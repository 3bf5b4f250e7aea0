# Two runs of thirty minutes at 400 replicas

Outcome: disks and memory stay level and no answer was wrong. The wait is still eight times a bare server's, and follows the clients' hosts. Losing 60% of
the replicas first overloaded the fleet for longer than the run lasted, and now does so for a minute. [Another entry](figures-of-0.5.0.md) has the second run's figures.

| | First run, `1f08b2d` | Second run, `3a675f4` |
| --- | --- | --- |
| Wait p99 with no fault, on defaults; with shares set by hand | 132; 40 ms | 36 ms |
| The bare fleet's | 6.4 ms | 4.5 ms |
| Tip lag p50; p99 | 0.85; 1.3 s | 0.78; 2.2 s |
| Replicas serving; a replica's host busy | 98.2%; 56% | 99.7%; 46% |
| A coordinator node, cores; all gateways | 0.33 to 0.42; 18 | 0.39 to 0.50; 19 |
| Failed after a tenth was replaced | 9,081 | 2,814, with part of the archive unreadable |
| After 60% were killed | 22% failed, with no recovery in 3 minutes | 11% failed over 70 s, and then it recovered |

The runs were hours apart on shared hosts, so small differences mean nothing. The first three sections are about the first run.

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
amount. We first meant to build it into the checker. Running chrony on the hosts was simpler and stricter, and also takes the drift out of tip lag. In the second
run no client's clock was more than 3 ms off, and P2 held with an allowance of 20 ms in place of 100.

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

## The second run

**The wait follows the client's host.** We expected cutting and forks to set the p99, since one client's log seemed to rise and fall with them. Over all
clients they do not show. The median second's p99 was 33 to 36 ms in every eighth of a segment, and 35 ms during forks. But the clients differed fivefold:

| Time stolen from the client's host | Clients | p99 in each one's median 5 s |
| --- | --- | --- |
| Under 1.5% | 5 | 10 to 16 ms |
| 1.5 to 5% | 11 | 11 to 28 ms, and one at 51 |
| Over 6% | 4 | 31 to 53 ms |

A merged p99 is set by the worst few. Each host runs a client, a gateway and a tunnel, at 44% of six cores. The bare client sent half their rate to ten peers, so it is a kinder
floor than it should be. Twenty bare clients on the same hosts would settle how much of the gap is ours.

Among 160 replicas we pinned the gateway's and the client's threads on five hosts, raised their priority on five, and did both on five. Over 30 s they moved with the five that were left alone.

**Tip leases did not relieve the coordinator.** A node took as much as before, though only about 3% of requests waited for a poll. With 160 replicas, each node still answered 2,200 to 3,000
polls a second. The client that asks every replica directly also makes all 400 poll. We did not profile a node.

**Hedges are a large share of calls:** about a sixth at 400, and over a quarter in one 10 s sample at 160. Each is a packet for the hosts that are already the slowest. A later hedge has not been tried at this size.

**The archive failed by itself.** Two SeaweedFS data servers were killed for lack of memory, each with the only copy of its objects. The first failed request came 31 s after the first of them. Failures rose to about ten a second
once 40 new replicas had shares that they could not download, and fell to 2 in five minutes when the servers were restarted. So those rows measure a damaged archive too. Replicas refused, and never answered wrongly.

**Losing 60% still overloads the survivors**, where 40 replicas with as many copies had failed no request. The one survivor that we looked at had no idle time: 26% was stolen, the tunnel took about 43% and the replica
22%. The S3 server that we looked at was full as well. Gateways refused 245,000 attempts as `overloaded`, but 1.4 million requests failed, since a client that has one gateway stops sending to it after a refusal.
The overload came in two waves, at the kill and again as the 240 returned. It ended by itself about 55 s after the kill, before the archive was mended. The next run should have an archive with more memory, and clients with two gateways.
