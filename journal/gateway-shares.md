# How many replicas one gateway should talk to

Outcome: at 400 replicas, a gateway that links to all of them has a p99 near 100 ms, and one that links to a quarter has about
30 ms. Large fleets give each gateway a share, and route by key inside it. That is still five times a bare server's wait.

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

## What changed

A share was every Nth replica of the roster. One replica leaving would have moved every later one to another gateway, and made each
gateway replace its links in the middle of a fault. A share is now a stretch of the roster, which moves by one replica at most.

## What is left

The share is a setting, because a gateway does not know how many others there are. The coordinator does, and should deal the
shares. A random hundred for each gateway needs no setting, but by calculation it would load some replicas twice as much as the mean.

The rest of the gap to a bare server begins with the poll. A cached answer's median is over 5 ms here, where a bare round trip is
1.4 ms. Leases on two clocks would take the poll off the usual path. They have not been built.
