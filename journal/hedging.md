# Hedging reads in a gateway

## The problem

At 400 replicas the p99 wait was 32 ms against a target of 10, the largest miss among the three numbers. [Its cause](pacing-blocks.md) is the
hypervisor stopping a small machine for about 30 ms while a block arrives. A profile of one such replica put the product at about 17% of the
machine (relay 8%, queries 6%, the compiler 3%) and the network's tunnel at 10%, so making the replica cheaper could not remove the stalls.

The stalls of different machines do not coincide, and P1 and P2 make every replica's answer as good as any other's. So ask twice.

## Options

| Option | Verdict |
| --- | --- |
| Pace blocks harder | Already tried: 33 to 27 ms at 400 |
| Receive in turns, and keep queries off the receivers | Not built. Two turns would about double the tip lag, and the balancer would have to know them |
| Hedge in the client | It works (below), but helps only our own load client. Wallets use viem and ethers |
| HAProxy or nginx | They retry after giving an attempt up, and cannot race two |
| Envoy, which can hedge | No build was to be had from Debian or conda-forge, so it is not measured |
| **A gateway of our own** | Chosen. It reuses the replica's query port and the load client's balancer, and adds 800 lines |

First the idea, in the load client, on 16 real one-core replicas at 450 requests/s each. One run of 20 s a cell; p99 in the worst 10 s, in ms:

| Hedge after | Blocks at full speed | Paced |
| --- | --- | --- |
| never | 30 | 20 |
| 8 ms | 11.3 | |
| 5 ms | 21.5 | 7.0 |
| 4 ms | 13.9 | |

The client took a late replica out of its rotation. At short delays that cascaded: the others got more traffic and turned late too. So the gateway only
*doubts* a late replica, and a health check no longer ejects one that has sent anything meanwhile.

## When to hedge

The usual rule is the 95th percentile. Here over 5% of requests can meet a stall, and that percentile then lies inside the stalls. A multiple of the
median does not move with them. One run a row, on 32 real replicas:

| Rule | p99 over p50 | Requests hedged |
| --- | --- | --- |
| **Twice the median, one hedge at a time** | 4.0 | 9.5% |
| Twice, two hedges at once (`088ec21`) | 4.0 | 18% |
| Three times, two at once | 4.7 | |
| 1.5 times | 3.7 | 15% |

On 16 noisier hosts, the worst p99 was 35 to 36 ms direct, 12 to 18 at three times the median, and 10.5 to 15.5 at twice. With the gateway,
pacing no longer lowered the p99 there, and cost some lag (1.12 to 1.33 s against 0.96 to 1.3). Those were single runs, and [a better comparison](pacing-blocks.md#does-a-fleet-with-gateways-still-need-it) showed that it still does.

## What hid the gain

Three times the measuring side stalled, and each time we first blamed the gateway.

| Symptom | Cause | Cure |
| --- | --- | --- |
| 80 to 300 ms at the first fork | The client's JVM threw away 20 compiled methods at a branch that it had never seen taken | Compiler flags, in the client and the gateway |
| 100 ms at a fork, on a fresh machine only | The client's heap grew. The same run on the same machine again had no such stall. We think that threads wait while ZGC commits pages that the hypervisor has not backed yet | A heap of fixed size, touched first: the worst p99 went from 56 to 4.4 ms. Filling and freeing 6 GB of page cache first gave 19 |
| A p99 of 125 and 147 ms with no stalls, on one machine | The gateway ran first in the script, and the warm-up ended before it listened | The script waits for the port, and warms the fleet |

## At 400

[The run](figures-of-0.4.0.md#400-replicas) met the wait targets: 3.4 ms in the worst 10 s. **Most of the fall from 32 ms is not the gateway's.** The hosts were
quieter that day, and a client that bypassed the gateways in the same run had 7.3 ms. The gateway's share is 7.3 to 3.4 ms, and 28 to 11 ms at p99.9. On
small fleets, a direct wait of 30 ms became 6.5 [on one day](pacing-blocks.md#does-a-fleet-with-gateways-still-need-it), and 35 became 10 to 15 on another; that is not measured at 400. Tip lag fell from 1.5 to 1.0 s with no change to the
relay, which is the hosts again.

For the earlier runs, with no gateway:

![Waits and tip lag with no fault, at 15, 100, 400 and 926 replicas](fleet-sizes.svg)

## What it costs

- 3% more requests at the replicas in that run, and 10% on noisy hosts.
- Processor time: 0.65 of a core for 10,000 requests/s on those virtual machines, so 12 cores for the fleet. They ran on the clients' hosts, so a network hop is not in the figures.
- A stall of the gateway's own machine cannot be hedged. It belongs on a machine without a quota.
- With no stalls, up to 0.15 ms more at p99 in 0.4.0's comparison with HAProxy and nginx. Another run of it shared its cores with a build: the gateway had a p99 of 2.8 ms and a
  p99.9 of 57 ms under stalls, and 31,600 requests/s against 22,200 and 33,000.

## A lossy link

The independent check dropped a quarter of the packets between nodes, and a few refusals took 2.05 to 2.17 s. The gateway gave an attempt up only when its replica
was silent on every connection, and such a replica never is. A plain deadline would make a long JSON-RPC call, or a large page, impossible to get. So after 1 s an attempt
is also given up if none of its answer has come and its replica's health checks were slow for most of the wait. Our first test for this would have passed without the fix, since its
replica fell silent in the end; the one kept fails without it.
