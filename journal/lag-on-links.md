# The lag of a link

**Outcome:** in an overload a gateway steers each link's window to 50 ms of lag, to under one call if need be. Links ping and resend less the more of them a replica has. On one machine, small replicas with 90 links each now leave an overload by themselves. No cluster has confirmed that.

## The problem

[A fleet with 90 links to each replica](zone-loss-on-machines.md#45-replicas-with-90-links-the-same-collapse) stayed overloaded at its usual load. That shows on four cores too. One replica shares a core with a tunnel that spends 250 µs on each packet.
Three gateways have 30 threads each, two calls in five read an archive 25 ms away, and clients ask again after 250 ms. With one replica there are no hedges, and no spilling or benching, so these runs say nothing of those.

## What each part gains

These are single runs at 280 requests/s, after 5 s at 840, on a machine that other work shared. Each part was forced on by a constant.

| Forced on | Waits were normal again after |
| --- | --- |
| Nothing | Not within 20 s, with 12 packets an answer in place of 6. In a later run, 10 s |
| No ping until a reply is 150 ms late | 15 s |
| That, and a wait for room of 50 ms, newest first | 10 s |
| That wait, and windows of one call | 10 s, and the median stayed near 40 ms |
| Late pings, and windows of one | 5 s |
| All three | 5 s. With 210 links, 15 s |
| Windows of a fifth of a call, by resting each link | 15 s |
| All three, with windows of a fifth | About 10 s, but a tenth of all calls were then refused |

Late pings and small windows need no new message, and refuse no burst, so those were built.

## The first rule, which was not enough

A link's *lag* is the lesser of its last two round trips, beyond the shortest that it has seen, and at most 300 ms. So one stall is no lag, and one quick reply ends it. A ping waits for twice the lag, and silence counts from its end.
Past 100 ms, which is twice what full windows should cause, the window shrinks with the square of the lag.

The price is that a replica which dies while it lags is given up as much as 300 ms later.

The builds then took turns at 340 requests/s, with 5 s at 900. These are the 10 s that begin 15 s after the surge.

| | Failed | Median wait, ms | p99 | The core was busy |
| --- | --- | --- | --- | --- |
| Before | 6.7, 5.7, 2.1% | 476, 441, 459 | failed in all | 100, 100, 99% |
| After | 0.1, 0, 0.3% | 140, 13, 186 | 2.9 s, 81 ms, 2.7 s | 85, 67, 91% |

So it was better each time, but calm only once. In the 5 s before the surge the medians were 6, 5 and 217 ms before, and 12, 35 and 205 after. Those are too noisy to show or rule out a cost in calm. At 280 requests/s it was calm 5 to 10 s after each of two surges, and 10 s after a stall of 4 s.

## The simulation

`SimulatedSmallHost` has the product's queues, windows and pings before one such replica. Its packets are dearer than the tunnel's, so compare only within the table. Each cell is the highest of four loads that was calm again 30 s after a surge, with all
three seeds, in requests a second. Calm is a median under 150 ms. The loads are 45, 55, 65 and 75% of what the core could carry.

| | 12 links | 90 | 200 | 90, with imports that take a third of the core |
| --- | --- | --- | --- | --- |
| Before | 234 | none | none | none |
| **As built** | 338 | 263 | 189 | 166 |
| Shrinking from 60 ms | 338 | 263 | 189 | 166 |
| As built, and refusals after 50 ms in an overload | 338 | 311 | 189 | 166 |
| That, and no routine or repeated ping on a link that has just been heard | 338 | 311 | 273 | 166 |

With three real replicas, that rule took 25 s to leave a surge. After two of them had restarted, it had not left the overload a minute later: the median was 368 ms, and 0.9% failed.

## The rules now

A replica ends each window with its number of links, whether its host is busy, and a pause. Release 0.7.0 ignores those fields, and counts as having time to spare.

| Rule | Why |
| --- | --- |
| Pings, and on a busy host hedges, wait 1 ms for each link of the replica. So do resent packets, and 3 ms with over 16 links | A fleet at 55% tipped over unaided in three runs of three, with over 700 packets resent a second |
| In an overload of a busy host, the window is steered to 50 ms of lag, and under one call the link pauses | One call on each of 90 links is already most of a client's patience |
| The wait for room and two lags share 200 ms | A call for old history passes its replica's packets twice |
| A queue is overloaded once it has been long for a second more than short, and a long lag counts | A link with three calls a second is never long for a whole second |
| On a busy host with over 16 links, a round trip over 10 ms counts as distance only when it has come three times, within 3 ms | A link that opened to a full replica saw no lag, and widened its window by the queue |
| While most links are overloaded, no call is hedged, or retried after `overloaded`. With over 16 links, a replica never gets more than about 100 hedges a second | Each thread's budget earns 20 attempts a second by time alone, which is more than a thin thread has requests |
| A busy replica that is late with a block [has its links pause](bugs/serving/surge-holds-the-tip.md) | Sleeping query threads saves nothing of what their packets cost |

Gone are the extra cell for a saturated gateway, the pings to an unready replica, which now says when it is ready, and routine pings on a link that carries calls.

## On real processes

Three one-core replicas had 90 links each, from three gateways, and packets of 250 µs. Other work shared the machine. No run had zones, or 90 gateways as processes of their own, and sealing was not timed.

| At 840 requests/s, with old history | With the first rule | Now |
| --- | --- | --- |
| Calm again after 5 s at three times that | 25 s later | 5 s later, in three runs |
| 45 to 60 s after two replicas restarted: median; p99; failed | 368 ms; 4.9 s; 0.9% | 4 ms; 53 and 54 ms; none |

No cost shows in calm, in one run each. At 630 requests/s, 0.7.0 and this build both had a median of 3 ms and a p99 of 37, on hosts that were 48% and 44% busy. At 840, 0.7.0 tipped over unaided. An earlier form of these rules did so once, before hedges were bounded.
Four replies took up to 2.1 s in one surge, while a build filled the gateways' cores.

Two more runs had large blocks and no old history. Each had a surge, then a second one that began together with a quota, and a stall of 4 s. No reply took over 2 s, and the tip kept the ledger's pace through the surges.
**But it stood still once in each**, and replicas were benched a few times: for 5.0 s with imports of 41% of a core and a quota of 0.7, and on an earlier build for 7.1 s with 51% and 0.8.
That had [four causes](bugs/serving/surge-holds-the-tip.md), which are mended.

None of this helps a replica that clients ask directly. With a quarter of a core and 4,000 large requests a second, it answered 9 a second before and 15 after, and some waited over 3 s. That has [its own entry](bugs/serving/flooded-port-refuses-late.md).

## What failed, and what was not built

- **A window that is a function of the lag,** also under one call. With its square or cube, all links closed and opened together. In simulation 90 links gave 360 timely answers a second of 520, and steering gives 524 of 524.
- **Letting a high lag fade slowly.** That left the replica idle for a fifth of the time.
- **Steering on any host.** A slow network or a full gateway would then choke links whose replica has time to spare. So if the bottleneck is not the replica's processor, only the first rule and the shorter wait act.
- **The simulation missed the false distance,** since its links open in calm. Steering passed there, and on real processes answers still took 1.5 s. That rule and the use of the last round trip alone went in together, and ended it.
- **Early refusals in the order of turns** fell on modest clients too: 186 of their 2,000 requests beside a greedy one. The longest lane now gets them first, and every call may wait 50 ms.
- **Doubting every long round trip** refused calls to an idle replica 400 ms away for its first second. A far replica that is busy and has many links still pays that.
- **One link for each gateway** was not built. It does nothing for many small gateways, so windows under one call were needed anyway, and it would put every call through one thread.
- **A wait of 50 ms at all times** was not built. It would refuse any burst at a cold replica.
- **Steering swung with 400 links,** [until they pinged less](bugs/serving/steering-swings-with-400-links.md).

## Many gateways

Ninety gateway processes of one thread each filled the six cores that they had, so that run says little about waits. But their replica got 40 to 60 packets for each answer.
While the archive is slow, every link has a late call all the time, and could ping every 80 ms. With over 16 links, a link now waits 5 ms for each between such pings.
A replica that dies while all of a link's calls wait for the archive is then noticed that much later, which is 450 ms with 90 links.

Then 45 such gateways had one replica, with packets of 500 µs, at 150 requests a second. It was calm 10 to 15 s after a surge of three times that, and as soon after a stall of 4 s. No reply took over 2 s. Ninety were not run again.

## Zones and sealing

Each is one run on seven cores, with three one-core replicas of 90 links.

- **Three zones, at twice the usual load.** One zone's replica, feed and coordinator node were paused for 15 s. Later its replica returned with an empty disk. No request failed or took 2 s, the tip stood for at most 3.2 s, and the replica served once each time and stayed.
  The hosts were at most 83% busy and had no old history, so this does not repeat [the runs on real machines](zone-loss-on-machines.md).
- **Blocks of 25 MB, overloaded for three minutes.** The first segment was sealed 45 to 60 s after it was complete, and a segment lasts 64 s. Answers fell to a fifth for 15 s meanwhile. That is too short a run to show that sealing keeps up.
  The tip stood for at most 3.9 s. Replicas were benched 22 times, one of them 18 times.

In two of three later surges at 840 requests a second, the gateways and clients filled their four cores, and 27 and 1,511 replies took over 2 s.

## The runs for release 0.8.0

The scripts that first showed these bugs ran with the full compiler, on seven cores of a shared machine. Every run passed. The first of each was before [the fix for backlogs](bugs/serving/backlog-starves-queries.md), and no script ran three times on one commit.

| Script | Runs | Of its control | Remarks |
| --- | --- | --- | --- |
| A surge, with 90 links | 3 | 2 | In one, a build shared the cores, and 27 replies took over 2 s. The script judges only the time after the surge |
| Two of three replicas restart | 3 | 2 | |
| Clients flood a replica with a quarter of a core | 3 | 3 | It left and came back once in two of the runs, and refused nothing for that. In the first two it answered 2 and 8 requests a second, and 4,800 and 305 attempts had no reply in 3 s |
| Replicas cannot reach one of two feeds | 3 | 1 | |
| A coordinator node restarts while two zones are cut apart | 3 | 1 | |

One more run, before that fix, had blocks of 25 MB with a fork at a quarter of them, 90 links and 600 requests a second. In 45 s no request failed and no replica was benched.
The tip stood for up to 7.4 s. The longest fork had seven blocks, and one replica held it 1.6 s after it became the head. In 15 s at three times the load, 3.2% failed, no reply took over 2 s, and the tip stood for up to 4.0 s.
