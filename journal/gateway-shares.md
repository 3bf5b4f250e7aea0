# How many replicas one gateway should talk to

Outcome: at 400 replicas, a gateway that links to all of them has a p99 near 100 ms, and one that links to a quarter has about
30 ms. So the coordinator deals each gateway a share, from the gateways' rates, out of cells that each hold all of history.

## The problem

Among 40 replicas the p99 was 10 to 20 ms. Among 400, at the same rate a replica, it was 20 to 220 ms. The gateway's own histogram
showed the same tail for `/v1/tip`, which it answers from its cache, as for history pages. So the replicas were not the cause.
A cached answer waits only for its poll.

## What was tried

All of it was on one fleet of 400 one-core replicas at 180,000 requests/s, a few minutes each, changing one thing while it ran.

| Guess | Test | Result |
| --- | --- | --- |
| The coordinator nodes are too small | A poll alone, from an idle gateway on another host | p50 5.3 ms and p99 16 to 22 ms on two-core nodes that were 66% busy. Real, but too small to explain it |
| One gateway thread is too few | Three threads, and nodes of four to six cores, in a new run | No better: p99 about 100 ms. One slow host had been saturated, and the others had not |
| The gateway's host or its loop stalls | A 1 ms sleeper, and `/health/live`, beside `/v1/tip` | Neither stalled in 15 s, while the tip had bursts of 30 to 100 ms about every 2 s |
| The push of each block crowds the network | The feed paced at 24 MB/s in place of 42 | No better. The rhythm of the bursts had made this the favourite |
| A host that talks to 400 peers stalls all of its traffic, polls included | One gateway restarted with a quarter of the fleet | Answers from the cache that took over 25 ms fell to 0.2%, beside 8 to 42% at three other gateways in the same 25 s |

Why a host stalls with that many peers was not traced. Its traffic goes through a tunnel in user space, and bare programs showed
the same on these machines: 32 ms against 5.3. An ordinary network may not have this at all.

## Routing by key, or forwarding

Two gateways ran side by side for 20 s, each with a quarter of the fleet. At 400 replicas a shard has eight owners, so by
calculation nine shards in ten have an owner in any quarter.

| History pages that took over | 10 ms | 25 ms | 50 ms |
| --- | --- | --- | --- |
| Routed by key inside the share | 21% | 2.5% | 0.3% |
| Sent to any replica, which asks an owner | 30% | 8.2% | 1.7% |

Routing by key stays the default.

`--routing any` was then removed; `820f95a` has it.

## From a setting to a default

The first shares were a setting, `--share K/N`, and a stretch of the live roster. That had four faults. Nobody gets it by default. A dead
gateway leaves its share idle and overloads the others. One shard in ten has no owner in a quarter of the fleet. And when 60% of the replicas
died, every stretch moved, so all gateways opened new links in the worst second.

| Way to deal shares | Verdict |
| --- | --- |
| A random hundred for each gateway | No coordination, but by calculation some replicas get twice the mean load |
| Gateways move away from replicas that report a high load | Not built. It needs links to the replicas that one is not using, and sixteen controllers that act on one signal overshoot together |
| The coordinator numbers the gateways, K of N | Uneven as soon as their rates are, and it breaks shards apart unless N divides the fleet well |
| Shares in the Raft log | A log entry a second, for a hint that may be wrong without harm |
| **Each node lays the reported rates end to end, and each gateway matches its stretch with the cells** | Chosen. One small message a second, and no state that must survive |

A cell has one owner of every shard, so routing by key never leaves a share. Cells are drawn by hash and differ in size by about 14%, which is why they are matched by
length and not counted. In `ShareDealerTest`, with 150 to 1,000 replicas and 1 to 40 gateways whose rates differ up to tenfold, every cell's load for each replica is within 7% of the
mean. What is left comes from dropping slivers, which are not worth 50 links.

**Which length.** Counting only live replicas would keep the load even through a fault, but it moves boundaries, and so links, just when new connections cost most.
So a cell's length includes those that left in the last minute. The unevenness is then absorbed call by call, since a call whose cell does not keep up goes to the spare.

**How far to widen.** Our first plan linked the whole fleet when a share was in trouble. But a saturated share usually means a saturated fleet, and then every gateway would
open 300 links to no purpose. So saturation adds one cell, and only a share that does not serve at all keeps widening.

**Why a small fleet is used whole.** Under 142 replicas a shard has two owners, and under pressure the second evicts old history first. Halving 80 replicas between
gateways would send half the old queries to second owners. It would also save little: at 30,000 requests/s, calls for owners come to 350 a second on each of 40 links, so few share a packet either way.
