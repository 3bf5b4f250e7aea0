# Clocked links

## The problem

A packet costs a small virtual machine about 140 µs, which is more than most queries. Five mechanisms rationed them: the gateway's ticks, the replica's `PacketRate`, pings with four reasons and a back-off, windows
that were [steered by lag](lag-on-links.md) to under one call, and pauses for imports. They corrected each other, and none covered the packets of a replica's own searches and reads of the archive.

## The design

A link has one frame on its way. Each frame books a slot of the replica's loop, and its receipt says when the next may come. Everything else rides in those two packets: calls, cancels, answers, a call's needs, their results, and searches.
[The manual](../docs/gateway.md#links) has the rules.

A turn is the old ping, and a receipt is its reply with two more fields. So a gateway clocks a replica of 0.8.0 with the same code, and a replica treats an old gateway as one whose slots have no length.
A trial had new frame types and kept the old path beside them; this way that path could be deleted at once.

## Measurements

One replica had a core with packets of 125 µs, a round trip of 1 ms, only the quick compiler, and a stand-in import of 0.6 s every 2 s. Six gateways had one link each, which is the best case for 0.8.0.
Three calls in ten read an archive 25 ms away. Each figure is from 8 s, on a shared machine, and ranges are over two to four of those. Slots were 2 ms at most in these runs.

| Requests/s | | Packets a call: link; all | Wake-ups a call | Busy | p50; p99, ms |
| --- | --- | --- | --- | --- | --- |
| 600 | 0.8.0 | 1.8; 2.6 to 2.7 | 2.2 | 63 to 65% | 14; 62 |
| | Now | 1.9 to 2.1; 2.0 to 2.2 | 1.2 to 1.3 | 58 to 60% | 5 to 7; 43 to 136 |
| 1,350 | 0.8.0 | 0.9; 1.6 to 1.7 | 1.5 to 1.6 | 75 to 84% | 15; 63 to 1,278 |
| | Now | 0.9 to 1.1; 1.0 to 1.1 | 0.6 | 62 to 66% | 9; 47 to 81 |
| 2,500 | 0.8.0, one run | 0.5; 1.2 | 1.2 | 96% | 63; 3,348 |
| | Now | 0.4 to 0.7; 0.5 to 0.8 | 0.3 to 0.4 | 69 to 73% | 7 to 11; 43 to 50 |
| 4,000 | 0.8.0, one run | 0.4; 1.2 | 1.2 | 100% | 22% failed |
| | Now | 0.3 to 0.4; 0.4 | 0.2 | 75 to 76% | 9 to 10; 46 to 48 |

With six links, the clock sends no fewer packets than the old rules did. It gives shorter waits with far less code. The packets and wake-ups that are gone are those of the archive, since needs now ride on the link.

On fast cores, with one link at 10,000 requests/s of the standard mix, a request cost the replica 16 to 20 µs against 20 to 22, and the gateway 38 against 36 to 43. The median wait rose from 0.7 to 1.0 ms to between 1.1 and 1.6,
since those cores were shared with the client and so had slots. Those are four measurements each, in two alternating runs on a busy machine.

### Should a result wait for a slot?

The same fleet took each variant in turn, twice, at 1,350 requests/s. The p90 is a call with one round of needs.

| | Link packets a call | Busy | p50, ms | p90 | p99 |
| --- | --- | --- | --- | --- | --- |
| No slots | 2.23, 2.24 | 83, 84% | 4 | 34, 34 | 39, 38 |
| Slots of 1 ms | 1.45, 1.45 | 70, 72% | 7 | 37, 38 | 42, 43 |
| **Slots of 2 ms** | 0.88, 0.87 | 63, 60% | 10 | 44, 42 | 52, 50 |
| 2 ms; a result takes its turn early | 1.05, 0.91 | 61, 62% | 10 | 37, 40 | 44, 47 |
| 2 ms; a result goes at once, outside the clock | 1.30, 1.31 | 69, 68% | 11 | 44, 44 | 50, 50 |
| Slots of 4 ms | 0.53, 0.74 | 52, 57% | 12 to 15 | 51, 47 | 70, 58 |

We expected results that go at once to be quickest. They gained nothing, since the answer then waits for the link's next reply. An early turn gained 2 to 7 ms here, for 5 to 25% more packets in three pairs of runs.
At 2,500 and 4,000 requests/s it gained nothing in four pairs, and was once 5 ms slower, because its bookings delay the other frames. So results wait, which is also the simplest rule. A search at an owner was not in this rig, and waits in the same way.

### How long is a slot?

The trial's slots reached 2 ms at 30% idle, and stayed there. They now go on to 4 ms on a full host, where the table shows that they free another 5 to 10% of the core.
Under a quota with real 25 MB blocks, that took the replica from 87 to 98% busy to 77 to 86%, with link packets down from 720 to 1,280 a second to 600 to 790.

Fast cores must not get such slots, so a slot is also bounded by the time of some calls. The first bound, 32 calls, was too low: the rig's calls are cheap beside its packets, and links sent 1,100 to 1,850 packets a second in place of 1,200.
It is now 128 calls on a full host.

## Smaller decisions

- **A receipt says how long the replica held the frame.** Without that, a link that opens in an overload takes the queue for distance, and its window grows with the queue.
- **The window covers the wait for a slot,** and that wait may reach 100 ms. Otherwise many links would each get their part of 50 ms of work only once in a longer cycle.
- **A round of needs has its own id,** and not its call's. A late result can then never be taken for that of a later round.
- **A link has no queue.** The old one counted a pause as one call, so a paused link looked idle and drew calls. Routing now sees the delay of the link's frames.

## What is left

Slots do not replace the limit of about 12 loaded links. With frames of 1 ms in `SmallHostTest`, 90 links and no imports leave an overload within 10 s. With imports, or with 200 links or more, most answers of a surge are late, or the usual load's are.
The old rules passed such cases in a simpler simulation.
