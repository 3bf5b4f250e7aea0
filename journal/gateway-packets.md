# A gateway's packets

**Outcome:** on real hosts a request now costs a gateway 3.5 packets at 10,000 requests/s, with 15 replicas in its cell. It was 3.6 there, and 4.5 with 400 replicas, where the new rules have not run yet.
The goal of 35,000 packets at 12,000 requests/s is missed: we expect about 41,000, since the clients alone take 27,000.

## The problem

A small cloud host moves about 60,000 packets a second, and [400 replicas filled their gateways](where-the-time-goes.md#400-replicas-the-hosts-in-front-run-out-of-packets). These are medians over the gateways of real fleets, at 9,400 to 10,000 requests/s, with a zone away.

| Packets a second | 400 replicas, before | 45, before | 45, now | Cause |
| --- | --- | --- | --- | --- |
| Requests/s | 9,440 | 9,860 | 10,020 | |
| With clients | 23,550 | 23,340 | 22,750 | Two for each request, and bare acknowledgements |
| On links | 11,360 | 6,790 | 3,980 | Only the replicas rationed frames, so a gateway sent as many as its 66 or more loaded links would take |
| Polls | 2,000 | 1,660 | 890 | They were 4 ms apart at most, and asked every node once one took 3 ms |
| With the archive | 4,240 | 4,040 | 7,630 | Not changed here. The last run had 2.5 packets a read, and the others about 1.5; we did not find out why |

The last run's hosts lost much more time to the hypervisor, and it had other changes too. Its median wait was 34 ms against 11, which also makes fewer frames and more acknowledgements. So it does not show that waits are no longer.

The 260 links were a gateway's own cell of 66, a spare cell in its zone, and one in each other zone. The 200 idle ones cost 600 packets. The hub's time follows its packets, at about 22 µs each.

## Acknowledgements

Linux holds an acknowledgement for 40 ms, in the hope of a reply. Once that has been in vain, it acknowledges the connection's next request at once. So a slow request cost two packets more, and a client's connection that lay idle did too.
No option lengthens the 40 ms, but clearing `TCP_QUICKACK` removes the second packet. The client also uses its warm connections in turn, where it took the newest.
A client that sends a request in two writes without `TCP_NODELAY` now waits for that acknowledgement after a slow response too, as it always did after a quick one.

The rig had the gateway behind a tunnel that counted packets, with 5,000 requests/s, and a quarter of the answers held for 45 ms.

| Bare acknowledgements for each request | Before | Now |
| --- | --- | --- |
| The gateway's | 0.44 | 0.24 |
| The client's | 0.05 | under 0.01; 0.05 at 300 requests/s |

The archive's connections probably have the same waste: they are used newest first, over many addresses and loops. That is the next thing to count.

## Cells and slots

A replica takes one frame a slot however many links it has. So a smaller cell shortens each link's wait, and saves no packet by itself. Slots at the gateway bound the packets, whatever the fleet's shape.
The simulation had two zones, each of 133 replicas and 18 gateways. Each figure is one seed.

| Calls a second, for each gateway | Cells of 66: link packets; p50; p99, ms | Cells of 33 | With the gateway's slots too |
| --- | --- | --- | --- |
| 3,100 | 7,000; 14; 72 | 6,680; 8; 50 | 6,690; 8; 50 |
| 6,200 | 4,260; 45; 206 | 4,210; 30; 151 | 4,210; 31; 150 |

There the replicas' slots were the longer ones, so the gateway's did nothing. They matter where replicas have time to spare, or gateways are few, as in the real run with 11,360 packets. Only `ClocksTest` shows that bound.

A smaller cell doubles what each replica cuts and downloads. It should not add reads of the archive: at the usual load, real cells of 15 had 0.29 for each request, and cells of 66 had 0.26.

Gateways with `--urls` were not counted, so a replica could have hundreds of loaded links. They are now dealt a share if their list covers what they would be dealt from.
We did not deal within shorter lists, since four gateways that each list a quarter would then use a quarter of the fleet.

## When the host is full

In the same rig the tunnel took 10,000 packets a second for 12 s, and dropped what exceeded a queue of 200. Then it took 16,700, which is enough in calm. These are single runs.

| | Before | With the acknowledgements and the client's budget |
| --- | --- | --- |
| Failed, of 120,000 | 46,500 | 28,500 |
| Retries | 28,500 | 7,500 |
| Calm again | not in 11 s | within 8 s |

In that run a lost handshake still took the gateway out of the client's rotation, and closed its idle connections. That was changed afterwards, and not measured again.

Every request in an overload takes over 40 ms, and so three packets. We had taken that for new connections. Links and polls shrink by themselves, to under a tenth of all packets.
So we built no shedding at the gateway: a refusal costs two packets, and an answer little more than three. **P3's 2 s cannot be kept on a host that drops packets,** since the client's TCP backs off before the gateway sees the request.

## One slow gateway put its zone out

In the real run, one gateway's host lost over half of its time, and its polls stalled. The coordinator took the zone's mean for a lossy network, and twice turned both of its gateways unready.
The first time, another zone was lost meanwhile, and 2% of requests failed. It now takes the lower median. A zone that stands aside still returns only 3 to 4 s after another is lost.

## The hub's cost

A gateway with two client threads shared four cores with its fleet and client, and took turns with release 0.8.0. The machine was busy.

| µs a request | 0.8.0 | Now | A trial: the hub is not woken while it awaits a poll |
| --- | --- | --- | --- |
| 3,000 requests/s | 123, 117, 122 | 125, 138, 126 | 118, 124, 104 |
| 10,000 | 45, 59, 47 | 47, 59, 45 | 48, 55, 55 |

So it is level at 10,000, and still 2 to 18% dearer at 3,000. A flood cost 17% more in one run, before fewer lambdas were made. The trial was left out, since it can delay a call by a poll's spacing, and gains nothing under load.

`-XX:PerMethodTrapLimit=0` also turns off the compiler's intrinsic for `Unsafe.allocateInstance`. A lambda that captures anything then takes 83 ns to make, and not 16. That was 5% of the samples of real gateways and replicas.
The flag stays, since [the first fault](zones.md) would throw the hot code away. The hand-offs now use small classes.

Several hubs were not built. A real hub is about 40% busy at 10,000 requests/s, so its host runs out of packets first.
