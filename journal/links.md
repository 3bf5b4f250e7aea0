# Links from gateways to replicas

**Outcome:** one framed connection for each gateway and replica carries every call, a poll beside each call proves its tip, and a cache and shared
packets take 60% off what a request costs a replica.

## The problem

Version 0.4.0's gateway gave each request a socket. So it could not cancel a hedge that had lost, any failure on a socket ejected the
replica, and each request cost the replica two packets. It also believed whatever a listed server said: with another fleet's replica in
the list, 89 of 400 balances came from the wrong ledger.

## The roofline

These figures are from bare C programs and from profiles of 0.4.0, on the one-core machines that the fleet is meant for.

| What | Cost |
| --- | --- |
| A request and its answer in packets of their own, through the host's tunnel | about 60 µs of the core: 9,000 a second keep it 58% busy |
| The same at nine requests to a packet | 24% busy |
| A replica's look-up and rendering, warm | 15 µs, of which look-ups are 11 |
| Importing 25 MB every 2 s | 15% of the core |
| The share of a core that can be used before the hypervisor's stalls set the p99 | about half |
| A round trip | 1.5 ms |

A replica therefore has about 35% of its core for requests. That is 4,700 a second at one to a packet, and 16,000 at nine. So the
packet is the cost, and the levers are, in order: send fewer requests, put more in each packet, and only then make each cheaper.

A gateway cannot avoid one read and one write for each client's request. On loopback a server that does nothing else, nginx with a
constant body, passes 3.2 times the rate of nginx as a proxy. That is the gateway's ceiling.

No answer can leave before its poll returns. Polls are 1 ms apart, so the least wait is a round trip and, on average, half a millisecond.

## The protocol

A prototype passed these multiples of nginx's proxy rate on one core, as medians of 14 alternating rounds:

| Link | Rate | Verdict |
| --- | --- | --- |
| A socket for each request (0.4.0) | 0.85 | |
| HTTP/2 on Netty | 1.9 | It has streams, cancellation and flow control ready made, but a channel object for each stream |
| **Plain frames** | 3.0, and 2.7 with polls | Chosen. Ten frame types |

A link begins as an HTTP upgrade on the query port. A port of its own would have changed every node's three ports, and the relay's port
is served by a low-priority loop. The upgrade also gives a stray an ordinary request to refuse, so the log can say what it answered.

The gateway sends the request's own target, and the replica parses it again. A binary form of each route would save about a microsecond,
and make every new route a change to the link.

## Health belongs to the link

0.4.0 had three states for a replica, and rules to tell a lossy network from a long call, since each request had its own socket and its
own fate. On one ordered connection all of that is one number: how long the replica has owed a reply and sent nothing. A late call
provokes a ping, so a replica that is only working is never silent for long, and a request that the network has lost holds its ping back too.

A ping that took over 25 ms was at first repeated at once. With 400 replicas and 48 gateways of four loops, a replica has about 128 links. At 30 ms
a ping, they would send it 4,000 a second, more than a small host can answer, so it would stay slow. Repeats now back off to one a second, and a gateway does not ping
while the replica may be gathering answers. In return, a replica that was slow for long is second choice for up to a second more. These figures are computed, not measured.

Among 400 full replicas a call took 3.8 packets with data, where two would do. By the code, a call for old history adds a notice that it waits, a ping if that is 20 ms late, and a ping for each 80 ms of its wait.
Ninety links' idle pings add about 0.35. A trial made those times 60 and 250 ms, and idle pings three times as rare, while a replica has no time to spare. It was not kept, since it did worse in `bench/zone-loss` at 10,200 requests/s:

| Two runs each, alternating | Capacity, requests/s | p99 in calm, ms | In the loss |
| --- | --- | --- | --- |
| As built | 20,400; 23,000 | 77; 48 | 90; 63 |
| Fewer pings | 7,500; 17,600 | 358; 194 | 209; 79 |

The machine's load was 145 in the trial's first run, so some or all of that may be noise. Packets are cheap on one machine, so only small hosts could show a gain.
Our guess at a real cost is that a ping's reply also shows which calls have been read, and without it a link seems to be behind.

## Streams

The old gateway relayed a replica's event stream byte for byte, which no poll can prove. A stream is now a series of ordinary queries,
each carrying the position that the last one returned. So each event is proved like any answer, and the stream no longer ends with its replica.

## What each change gained

Four replicas and a gateway on one core, on loopback, with 10,000 checked requests a second of the standard mix and 2 MB blocks. The machine was shared, at a
load of about 20, so we compare processor time. One run of 12 s a row, and each row adds to the one before.

| For each client's request | Gateway | Replicas' query threads | Packets to replicas | Wait p50; p99 |
| --- | --- | --- | --- | --- |
| Links, written at once | 68 µs | 55 µs | 0.90 | 1.06; 5.6 ms |
| The cache, which answered 38% | 60 µs | 39 µs | 0.55 | 1.22; 8.8 ms |
| One packet a tick | 50 µs | 22 µs | 0.14 | 1.13; 5.4 ms |

At its highest rate, with uniform keys that the cache cannot help, the gateway took 21 to 29 µs a request where nginx as a proxy took 43 to 52, in four
alternating rounds. About 60% of that is the kernel, and no Java method has over 4%.

Then one replica on one core, importing 25 MB blocks, in single runs of 8 to 15 s at a load of about 14. No request failed.

| Requests a second | Queries' share of the core | Wait p50; p99 |
| --- | --- | --- |
| 30,000 behind a gateway with three threads | 32% | 1.3; 3.2 ms |
| 50,000 behind it | 40% | 2.5; 16 ms |
| 20,000 over plain HTTP, while a segment was sealed | 75%, and 7% for polls | 23; 228 ms |

The goal for the last two rows was a p99 of 10 ms, so both are misses. Behind the gateway the replica has half its core left, and we did not trace the 16 ms. An earlier
run at 50,000, with two gateway threads on cores that other work shared, ran out of gateway and failed requests. Over plain HTTP a request costs 37 µs, against 8 behind
a gateway, so the core was full; an earlier run had 60% and a p99 of 16 ms.

**The cache** is the replica's own cache of history pages, put to a second use. It takes an answer at its second miss, which keeps the keys that never come again out of it.
It adds nothing to the proof: a cached request waits for its own poll, and is answered from the entry for the tip that the poll found. We had planned a rule that
sends a key seen in the last second to any replica, to spare the owner of a hot account. The cache made it needless, since that owner now gets two calls a tip.

**Which calls share a packet.** A tick for each link gains little in a large fleet, since a link that carries 25 calls a second never has two in a millisecond.
So calls that any replica can answer join the packet that was begun last. That makes one packet a tick at any fleet size.

## Beside HAProxy and nginx

This is as of `70f016d`, when every read waited for a poll.

`bench/balancers DIR 22-27 28 29-31` puts each balancer on one core in front of five replicas, on a 32-core AMD EPYC virtual machine that
other work shared. Waits are for 5,000 checked requests/s of the standard mix, with 1 MB blocks. For stalls, each replica is stopped for
30 ms about twice a second, as a busy hypervisor does. Each cell is one run, and no request failed. The machine's load fell from about 55 to
10 during the runs, and the gateway ran first.

| | Gateway | HAProxy 2.6 | nginx 1.22 |
| --- | --- | --- | --- |
| Stalling replicas: p99; p99.9, ms | **7.5; 12** | 30; 35 | 30; 34 |
| No stalls: p99; p99.9, ms | 6.2; 8.9 | 3.7; 17 | **2.6; 7.2** |
| Highest rate with uniform keys over 512 connections, thousands a second | **41** | 14 | 24 |

## Wrong guesses

**That a tick is free.** Every answer waits for a poll, and polls are a tick apart, so we first held every call for the next tick. On 40 real machines the p50 was 3.3 ms and
the p99 10 to 13, against 1.6 and 5.2 for a bare server. The tick's half millisecond is hidden in the median, but not in the p99: a hedge goes at twice the median
attempt and then waits for a tick itself, so the slowest requests pay it three times. And at 450 requests a second, sharing packets saves a replica about 80 of them
a second, or half a percent of its core. So ticks now begin only when a gateway's thread or a replica is busy. A cached `/v1/tip`, which waits for nothing but its poll,
took between 2 and 5 ms for 86% of requests in that run, so the poll is now the larger part of the gap.

**That a late call means a stalled replica.** When the first segment was evicted on those machines, old history was slow everywhere, and hedges were 30% of all calls. Each made a
second replica fetch the same history. A replica that has answered a later call on the link has not stalled, so such a call is now left alone for 250 ms.

**That a search from a random place is a fair draw.** It gives the replica after a run of unusable ones all of their calls, and forty newcomers sort next to each other.

**That one thread is best at 10,000 requests a second.** A second thread adds wake-ups, and on a large machine one passes 40,000. But with 18 gateways and 400 replicas on small virtual machines, one
loop saturated on the slower hosts, where even `/health/live` took 29 ms. With routing by key, nearly every call there has a packet of its own. The default stayed one thread for each core, until [more were found to cost more](gateway-cores.md#threads).

**That a gateway can link to every replica of a large fleet.** Among 400 small virtual machines, a gateway with 400 links took over 25 ms for 8 to 42% of even cached requests for the tip, since
all of its host's packets stalled, polls included. More threads did not help. With links to 100 it was 0.23%. So large fleets give each gateway a share.

## The collectors, on one core

Three replicas side by side in one fleet, each on one core, with 25 MB blocks and 450 requests a second each, for their first three minutes:

| Replica | Processor time | Pauses after 20 s: in all; over 2 ms; longest | Resident memory |
| --- | --- | --- | --- |
| **Serial collector** (kept) | 46 s, of which the optimising compiler 14 | 259 ms; 46; 13 ms | 0.39 GB |
| ZGC | 51 s | 62 ms; 4; 20 ms | 1.23 GB |
| Serial, and no optimising compiler | 55 s, of which the relay 26 instead of 6 | 205 ms; 40; 11 ms | 0.35 GB |

The serial collector's pauses are 0.2% of the time, and a gateway hedges them. ZGC would take a fifth of the machine's memory from the page cache, which holds the history. Without the
optimising compiler, queries cost no more at this rate, since cold processor caches set their cost, but the relay costs four times as much, presumably in its digests.

The gateway keeps ZGC. The serial collector took 19 to 30 µs a request against 21 to 29, and paused for 2 to 3 ms twice a second, which no hedge can hide.

## Warming the link

The replica's warm-up speaks only HTTP, so we expected its compiled code to be thrown away when a gateway's first calls came. With a link added to the warm-up, a call cost
15 µs in the first two seconds against 17 and 18 without, and the warm-up took half a second longer. That did not earn its 60 lines.

## Mutation testing of admission

PIT made 119 mutants of `SnapshotBackend`, `Rounds`, `Crowd`, `Workers` and `CostlyPace`, and 27 survived. None of those changed which tip answers. Most moved a threshold by one
unit. Three mattered, and now have tests: a backlog that never gave its room back, strikes that a timely round did not clear, and a ledger that was always reported lost.
A run that included `HedgedCall` did not finish in 15 minutes, since each broken hedge makes a test wait for its time-out.
