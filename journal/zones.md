# Zones

Nothing knew where a machine was. Spread over three zones, 400 replicas would have sent two thirds of all block bytes between them, which is $138,000 a month at
$0.02 a GB. A lost zone left 12 to 33% of the shards with no owner. Both figures were calculated.

## Blocks

Each zone has its own trees and mesh, and the feed sends a copy to each. Passing blocks from zone to zone would spare the feed's link, but make a sick zone the parent of a sound one.
With nine replicas, the replicas counted up to 2.0 copies crossing, and the kernel up to 2.3 over slightly longer times. That would be about $1,000 a month.

The mesh keeps a link into each other zone, or a block whose feed died after reaching one zone could stay there.

## Owners

The first rule chose a shard's two owners from different zones. That left a third of a gateway's keyed calls with no owner nearby. Now a zone is a cell, so there are three copies while they fit.
A zone that is given up then moves no shard, and only ranks change. A tiny zone would own everything, so it joins another. In the relay it stays apart, since it may be what is left of a sick one.

Shards should not move while the survivors are short of time. A load signal would make the nodes disagree about owners, so the rule counts heads: a quarter missing stretches the grace to ten minutes.
Counting missing names instead would have taken a rolling replacement for a loss.

## A slow zone cost far more than a dead one

A third of the fleet is not "the last few", so every block gave it the long grace. The fleet also wanted it back at once, because so many were benched. This is the mean tip lag in ms over 50 simulated blocks.

| The zone | 9 replicas, before | Now | 120 replicas, before | Now |
| --- | --- | --- | --- | --- |
| Dead | 102 | 102 | 116 | 116 |
| 0.65 s late | 744 | 122 | 784 | 131 |
| 1.8 s late | 1,682 | 114 | 1,688 | 128 |
| Loses a tenth of its messages, and is up to 1.8 s late | 1,244 | 145 | 1,808 | 131 |

Benching a slow zone as a whole would be simpler, but would shed a third of the fleet when a fifth of one zone is late. Probation for each replica was not enough, since one that drops out returns with a clean record.

On real machines, the replicas of a returning zone were benched every 13 s. Each passed its 10 s on time with no queries, and was then late under them. One that has passed is now out for only 3 s,
unless it is late on the bench too. A simulated zone that is late whenever it serves then served 18 of 50 blocks, against 9, and a lossy zone's lag did not change. The benching itself remains.

A zone could at first be set aside if half of the fleet served elsewhere, and the dead did not count. So with one zone away, a second could be. On 45 real hosts, a fork found two slowed replicas in one of the two zones that were left.
Five more of that zone were 0.3 to 0.55 s late with the next block, and all seven were out for 10 s, though they had it a moment later. That was at the peak, just as the third zone came back from a cut, and 1,224 requests failed.
We first suspected the returning gateways, which lacked the archive for 2 s, but the leader's log and the replicas' showed the benching. A zone is now spared only while three fifths of the live replicas serve outside it.
The price is that a fleet in two zones waits for a late one, for up to 1.6 s a block. It has not been shown that the failures had no second cause.

The first fault run then showed what the simulation could not. With one zone 200 ms away, replicas of **all** zones refused history about 3,900 times in 10 s. A search that the near owners could not finish
waited for the far one, and its silence was taken for overload. Now a zone that mostly does not serve is not asked, and one prompt owner shows that the fleet is not overloaded.
The same script then had 85 such refusals in all, against 4,594. The two changes were not run apart.

## A lossy zone

With a tenth of its packets to the other zones lost, the p99 was 130 to 260 ms, against 25 to 76 with that zone dead. Its gateway took over 100 ms for 6.5% of its requests, and the others for none.
With the leader in that zone, the others did for 0.5 to 1.2%, and tip lag doubled. Nothing noticed: the gateway stayed ready, and coordinator nodes judge a link by the quickest of three pings.

A fixed limit on a proof's time would make every gateway unready at once in an overload or an election. So gateways and nodes count the round trips that stall, and only a zone that is four times worse than each other one stands aside.
They count stalls and not their length, or a zone that had been silent would stay out long after its return.

At first the lossy gateway kept 9 to 23% of the requests. We guessed that it was flapping, and added hysteresis, and then that it saw too few stalls. The cause was the load client, which never checked the health of
a server that answered. With that mended, the gateway is out after 2 to 6 s, and once came back for 3 s. Those seconds still set the p99.

Quicker detection would only shorten the harm, and do nothing for a loss of 1%. The wait itself is TCP's least retransmission timeout of 200 ms. Since 6.15, Linux lets a socket lower that (`TCP_RTO_MIN_US`),
so every link but the relay's asks for 10 ms. The lossy zone then stays in service. Standing aside remains for older kernels.

Each figure is one trial at 4,000 requests/s on four cores, with the leader in the lossy zone. They are p99s in ms.

| | Calm | The first 10 s | The next 10 s |
| --- | --- | --- | --- |
| Before | 86 | 174 | 107 |
| The client checks health each second | 40, 47 | 178, 159 | 97, 50 |
| And a timeout of 10 ms | 56, 27 | 54, 46 | 91, 48 |
| A dead zone, in three other trials | 196, 47, 31 | 130, 42, 21 | 59, 59, 29 |

On real one-core machines with no loss, replicas then sent 0.3 to 0.8% of their packets again.

## A zone's return

The first second after the return had a p99 of 187 to 1,012 ms. Links reconnect at random within 1.4 s, and the returning gateway was ready with one of six, so that replica got a third of the fleet's load.
It now waits for three quarters of its links. That is not the whole cause: the one trial since had 330 ms, beside a build. In that second the rig's four cores are nearly full, with handshakes, catching up and compiling.

## What the rig adds

A quota is not a slow core. A process that has used its 2 ms stands still for the rest of the period, whichever thread used them. A test program that woke every millisecond beside a spinning thread at nice 9 had a p99
of 0.09 ms with a whole core, and 24 ms with a fifth of one. So this rig cannot show 25 ms in calm.

Its worst calm seconds came every 32 blocks, when all replicas seal a segment at once and use their whole quota for 2 to 3 s. The optimising compiler also took a third of the quota for minutes.
After a zone's loss its time rose from 80 to 740 ms a second, over nine replicas, since code that met a new branch was thrown away. With `PerMethodTrapLimit=0` it stayed under 330 in one run.

The replicas used to see all of the machine's cores, and so had 32 query threads, and priorities that meant nothing. Each now starts on one core.

## Losing a zone

`bench/zone-loss` ran with all 20 nodes and the client on four cores of a busy 32-core machine. Each row is one run, and every answer was right. The figures are p99s in ms.

| Quota; load | The zone | Calm | The loss | Away | Its return | Failed |
| --- | --- | --- | --- | --- | --- | --- |
| 0.2 cores; 3,000/s, a fifth to a third of capacity | Silent, before gateways chose by zone | 137 | 135 | 76 | 127 | 0 |
| | Silent | 45 | 50 | 25 | 109 | 0 |
| | Silent, harsh client | 49 | 50 | 26 | 54 | 0 |
| | Returns with empty disks | 78 | 67 | 27 | 688 | 0 |
| 0.1 cores; 1,550/s, half of capacity | Silent | 239 | 255 | 167 | 328 | 0 |
| | Silent, harsh client | 154 | 1,983 | 3,998 | failed | 3.4% |
| | Returns with empty disks | 255 | 1,466 | 188 | failed | 6.2% |
| | Lossy | 176 | 1,045 | failed | 4,915 | 2.5% |

The second group was unwell before any fault: tip lag was 1 to 2 s, and 32 to 61% of the answers' bytes crossed zones, against under 6% in the first. The machine's load reached 144, and some replicas may have
shared their quota with another benchmark's. So half of capacity is not shown to pass. A return with empty disks also starts seven JVMs on those four cores.

One later run, of `1ea9226e`, had 0.2 cores and 10,200 requests/s, which was half of the capacity. It had the same four cores, and every answer was right.
With no fault, 1.8 to 2.4 copies of a block and under 4% of the answers' bytes crossed zones.

| The zone | Calm | The loss | Away | Its return | Failed |
| --- | --- | --- | --- | --- | --- |
| Silent | 77 | 90 | 64 | 1,212 | 0 |
| Silent, harsh client | 72 | 60 | 65 | 214 | 0 |
| Lossy | 62 | 86 | 75 | 138 | 0 |
| Returns with empty disks | 49 | 44 | 30 | failed | **47%** of the return's 30 s |

So the loss passes at half of the capacity. In the empty return the client began 93% of its requests late, so that figure cannot tell the fleet from the rig.
