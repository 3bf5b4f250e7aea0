# Where the time goes

## The first question

Where does release 0.8.0 spend a zone's loss on real one-core hosts: how long does each phase take for half, 90% and all of the machines, and what are they doing meanwhile?

One machine cannot say, since its packets are cheap and its hosts are even. 45 replicas with 90 links each are the smallest fleet that [fails as 400 do](zone-loss-on-machines.md#45-replicas-with-90-links-the-same-collapse).

## The limit

These are calculated from costs measured on such hosts. A host gets about 0.8 of its core, and a packet costs it about 100 µs outside Java.

| | Counted as | Limit |
| --- | --- | --- |
| A block, at one replica | Receiving, hashing, syncing and forwarding 25 MB | 250 ms of each 2 s |
| A call | 70 µs of look-ups, disk and link, and 1.3 packets | 200 µs |
| A replica's rate | (0.8 - 0.125) / 200 µs, and the gateways' caches take a third of the requests | 5,000 requests/s, where the loss needs 1,350 |
| A block's way | A post of 25 MB at the 0.2 Gbit/s that it had here, with the relay running beside it | 1.1 s from the post's first byte |
| The p99 in the loss | Under 1% of those 10 s of requests go to the silent zone before clients avoid it. The rest wait for at most two reads of the archive | 55 ms, or 305 ms if over 1% do |

## Release 0.8.0

This is one run of `4c771d62` on 45 replicas, a ninth of the full size, at the same rate for each: 20,250 requests/s, and twice that at the peak. Six gateways of four cores had 15 threads each.
The leader's zone was paused for 50 s. None of 8.9 million answers was wrong or older. It took 33 core-hours.

**By its own rule the run is void:** two clients' hosts lost 17 and 37% of their time in the loss, and six hosts of the archive lost over 15% in some period. None was over 76% busy.

| | Usual load | Peak | **The 10 s of the loss** | Zone away | It returns | Usual again |
| --- | --- | --- | --- | --- | --- | --- |
| Failed | 4 requests | 2.1% | **11.6%** | 3.8% | 4.8% | 0.7% |
| A request's wait, p50; p99 | 10 ms; 2.3 s | 89 ms; infinite | 225 ms; infinite | 96 ms; infinite | 100 ms; infinite | 29 ms; 4.6 s |
| From a post until half of the replicas hold the median block | 1.74 s | 1.89 s | 2.09 s | 1.83 s | 1.72 s | 1.79 s |
| Until 90% do | 1.76 s | 2.05 s | 2.19 s | 1.93 s | 2.08 s | 1.94 s |
| Until all do | 1.88 s | 2.73 s | 2.52 s | 2.48 s | 5.6 s | 2.30 s |
| A surviving replica's host, busy: median; 90%; busiest | 72; 96; 100% | 99; 100; 100% | 100% | 99; 100; 100% | 98; 99; 100% | 83; 95; 99% |
| Computing: Java | 26% | 27% | 31% | 30% | 29% | 27% |
| The kernel, for Java's sockets and files | 10% | 14% | 15% | 12% | 12% | 11% |
| Sending: the tunnel and interrupts | 30% | 37% | 33% | 36% | 36% | 33% |
| Stolen by the hypervisor | 11% | 21% | 21% | 21% | 21% | 14% |
| Idle | 23% | 1% | 0% | 1% | 2% | 15% |
| Some thread waits for the disk | 5% | 5% | 6% | 5% | 5% | 5% |
| Packets a second | 3,520 | 5,030 | 4,300 | 5,300 | 5,110 | 4,130 |
| Of those: the query port; own searches; the archive; the relay | 1,790; 360; 380; 950 | 2,790; 590; 740; 810 | 1,970; 620; 880; 790 | 2,730; 710; 1,020; 730 | 2,650; 710; 850; 830 | 2,170; 460; 580; 840 |

The returning replicas held the newest block after 18 s (half), 22 s (90%) and 31 s (all).

**The machines were busy, and mostly with packets.** So each must be given less to do, and fewer packets above all. A replica carried about 1,190 requests/s in the loss, a quarter of the limit.

**The last ones were slower machines.** The same three or four hosts were the busiest and the last to hold a block in every period. When full they answered 110 to 210 calls a second, and the fastest 1,170.
They were full at the usual load, while the median host had a quarter idle, since an owner gets its share of keys whatever its speed.

**A fork is an overload of its own.** Between forks the usual load had a p99 of 150 to 180 ms. In the 10 s around one, replicas put imports first and gateways refused a tenth of the period's attempts, so the p99 was 2.8 s.

A gateway's host was 53 to 73% busy, and about half of that was its tunnel. A fifth of its packets at the usual load were polls.

## The second question

With one link from each gateway, suspended queries and needs met by gateways, what does a call cost a real one-core replica, and does the same fleet carry the loss?

The counts on one machine are as designed, but only real hosts show what packets, stolen time and uneven speeds make of them. The same 45 replicas answer both, since the run passes 450, 900 and 1,350 requests/s for each.

## The new path, first try: the bottleneck moved, and fed itself

This is one run of `aea2b98a`, with the same plan. Gateways had six cores and two threads for clients, and eight hosts served the computed archive at a steady 25 ms. None of 9.4 million answers was wrong or older.
It took 55 core-hours, with two false starts. **It is void,** since the archive's hosts were full from the peak on. But a real bucket is full at times too, and the fleet did not recover.

| | Usual load | Peak | **The 10 s of the loss** | Zone away | It returns | Usual again |
| --- | --- | --- | --- | --- | --- | --- |
| Failed | none | 1.6% | **20%** | 29% | 8.6% | 0.3% |
| A request's wait, p50; p99 | 11; 144 ms | 79 ms; infinite | 123 ms; infinite | 147 ms; infinite | 82 ms; infinite | 32 ms; 2.5 s |
| From a post until half; 90%; all hold the median block, s | 1.67; 1.70; 1.93 | 1.89; 2.00; 2.33 | 1.49; 1.56; 1.62 | 1.77; 1.81; 2.06 | 1.62; 1.66; 1.83 | 1.71; 1.72; 1.81 |
| A surviving replica's host, busy: median; busiest | 63; 83% | 94; 99% | 94; 100% | 81; 93% | 85; 91% | 71; 86% |
| Its packets a second | 1,610 | 1,700 | 1,350 | 1,370 | 1,550 | 1,710 |
| A gateway's reads of the archive, a second | 1,110 | 6,600 | 7,730 | 7,690 | 6,730 | 5,310 |
| Its thread for those; its hub, % of a core | 30; 43 | 83; 68 | 91; 74 | 90; 73 | 81; 69 | 68; 63 |
| A host of the archive, busy: median | 37% | 86% | 67% | 44% | 84% | 96% |

A replica's packets fell to a third, and no longer grow with the load. It made no search and no read of its own.

Five seconds into the peak, the reads of the archive queued. Calls then spent reads on their first round and failed in the second. The gateway hedged and retried calls that its own queue held up, and clients asked again after 250 ms.
So the same usual load took 1,110 reads a second before the peak, and 5,310 after it. P3 broke too, with 28 waits of just over 2 s.

One false start was instructive. By a mistake in the rig the gateways had no archive, so replicas met their own needs. That fleet, just restarted, did not leave an overload at the usual load in 80 s.
Calls that waited for needs had left their windows, and nothing had replaced the limit on them that the old path had.

## The third question

With calls admitted to the archive only while it has time for them, and no hedge or retry of a gateway's own needs, does the same fleet carry the peak and the loss? The collapse was fixed in a simulation, and only real hosts have shown it.

## The new path, second try: 45 replicas carry the loss

This is one run of `1cf8343b`, with ten hosts for the archive. No request failed, and none of 8.8 million answers was wrong or older. P1 to P4 held. It took 32 core-hours.
**By the rule it is void:** one client and three hosts of the archive lost 16 to 33% of their time in some period, though none was over 48% busy. That can only have made the waits longer.

| | Usual load | Peak | **The 10 s of the loss** | Zone away | It returns | Usual again |
| --- | --- | --- | --- | --- | --- | --- |
| A request's wait, p50; p99, ms | 8; 121 | 10; 122 | **13; 150** | 11; 115 | 10; 117 | 7; 97 |
| From a post until half; 90%; all hold the median block, s | 1.61; 1.72; 2.23 | 1.84; 1.95; 2.32 | 1.81; 1.99; 2.20 | 1.62; 1.66; 1.69 | 1.61; 1.77; 1.97 | 1.95; 2.02; 2.08 |
| A surviving replica's host, busy: median; busiest | 44; 77% | 67; 91% | 66; 99% | 62; 90% | 57; 83% | 58; 82% |
| Its packets a second | 1,620 | 1,750 | 1,670 | 1,720 | 1,820 | 1,960 |
| A gateway's reads of the archive, a second | 970 | 2,050 | 3,050 | 2,890 | 1,940 | 1,130 |

The returning replicas held the newest block after 10 s (half) and 12 s (90% and all). In the loss the two busiest hosts answered 240 and 370 calls a second, of a mean of about 900, so work does move off slow ones.

Many changes went in together, so this run does not say what each gained. The archive never filled, so it does not test the new admission either: its hosts were 16% busy at the peak, against 86% before, and cheaper layouts in the computed archive may be most of that.
The checker calls SERVICE broken only because no client asked the returned replicas directly.

## The question at full size

45 replicas now carry the loss. Do 400, when a cell has 44 replicas and six loaded links to each, a block passes more relays, and a gateway takes 15,000 requests/s? And what breaks first when the zone returns with empty disks?
No smaller fleet has those cells and trees. Release 0.8.0 was not run at this size, since [a build shortly before it](zone-loss-on-machines.md#400-replicas-no) and the 45 replicas above had already shown where it fails.

## The question after it

At the peak the tunnels of the clients' and gateways' hosts were full, at about one core each, whatever the host's size. With twice the clients and 60 gateways in front of the same warm replicas, does the fleet carry the loss?

No more than 500 machines were to be had, so that question is open. We asked the next smaller one of the same fleet instead: does it carry two thirds of the load, which those hosts' tunnels can?

## 400 replicas: the hosts in front run out of packets

Both runs are of `1cf8343b`, on one fleet: 400 replicas in three zones, 36 gateways and 12 clients of eight cores, and 40 hosts for the archive, at a steady 25 ms. The leader's zone was paused.
None of 102 million answers was wrong or older. Together they took 387 core-hours, over half of it before the first request. **Both are void,** since up to three clients' hosts and several of the archive's lost over 15% of their time.

### At 180,000 and 360,000 requests/s

The fleet carries the usual load, which it never did before. It collapsed within seconds of the peak, before any fault, so we ended the run before the return with empty disks.

| | Usual load | Peak | **The 10 s of the loss** | Zone away | It returns | Usual again |
| --- | --- | --- | --- | --- | --- | --- |
| Failed | none | 28% | **56%** | 48% | 40% | 5.6% |
| A request's wait, p50; p99 | 12; 120 ms | 2.6 s; infinite | infinite | 2.1 s; infinite | 4.0 s; infinite | 29 ms; infinite |
| From a post until half of the replicas hold the median block | 1.52 s | 1.77 s | 1.87 s | 1.40 s | 1.66 s | 2.97 s |
| Until 90% do | 1.55 s | 1.83 s | 1.97 s | 1.46 s | 9.6 s | 2.99 s |
| Until all do | 6.8 s | 6.4 s | 7.2 s | 5.0 s | 30 s | 14 s |
| Tip lag, p50 | 0.62 s | 0.57 s | 1.05 s | 0.74 s | 0.72 s | 0.44 s |
| A surviving replica's host, busy: median; 90%; busiest | 59; 70; 82% | 80; 86; 97% | 78; 94; 100% | 72; 79; 100% | 83; 88; 100% | 67; 74; 98% |
| Computing: Java | 19% | 29% | 30% | 31% | 33% | 21% |
| The kernel, for Java's sockets and files | 10% | 14% | 14% | 11% | 11% | 10% |
| Sending: the tunnel and interrupts | 28% | 29% | 29% | 27% | 30% | 32% |
| Stolen by the hypervisor | 4% | 8% | 8% | 5% | 10% | 5% |
| Idle, waiting for calls and blocks | 40% | 20% | 20% | 27% | 17% | 33% |
| Some thread waits for the disk | 3% | 4% | 4% | 3% | 3% | 3% |
| Packets a second: a replica | 1,870 | 1,790 | 1,740 | 1,660 | 1,990 | 1,930 |
| A gateway | 29,800 | 58,300 | 64,700 | 68,400 | 60,200 | 37,600 |
| A client | 34,900 | 102,000 | 85,800 | 83,100 | 103,000 | 53,800 |
| A gateway's host, busy: median | 39% | 52% | 50% | 54% | 53% | 43% |

The returning replicas held the newest block after 33 s (half), 35 s (90%) and 71 s (all). P3 broke, with about 3,500 waits of over 2 s. P4 held.

**The replicas waited, and the hosts in front were the limit.** Each host's tunnel is one thread. While the zone was away it took 85 to 94% of a core on the gateways that we looked at, and 61 to 97% on clients, with about half of each host idle.
So such a host moves about 60,000 packets a second, whatever its cores. We had sized these hosts by their cores, and the rule for void runs looks only at those too.
Gateways refused almost nothing, since the queue was in front of them. Clients then asked again and opened new connections, which added packets.

The product's part in this is a gateway's 6 packets for each request at the usual load: 2.4 with the client, 2.5 on links, 0.6 for polls and 0.4 with the archive. A gateway had links to 260 replicas, and its link packets were twice those of the small fleet.

**The last to hold a block** were mostly a few slow hosts, such as one that answered 60 to 160 calls a second when full. The tip does not wait for them. At the usual load the last differed from block to block, as the plan's import stalls of 5 s would have it.

### At 120,000 and 240,000 requests/s

| | Peak | **The 10 s of the loss** | Zone away | The 20 s after it returns | The next 20 s |
| --- | --- | --- | --- | --- | --- |
| Failed | none | **none** | none | none | **20%** |
| A request's wait, p50; p99, ms | 18; 146 | **29; 289** | 24; 209 | 37; 444 | infinite |
| Tip lag, p50 | 0.81 s | 0.90 s | 0.78 s | 0.88 s | |

While the zone was away, a surviving replica's host was 68% busy at the median, with 1,940 packets a second, and a gateway moved 45,000.

**The return collapsed, and we do not know why.** It began about 20 s after the zone came back, around a fork, and broke P3 with 1,280 waits. Over that period a survivor ran three times the rounds for histories, and a gateway made 4,200 searches at owners a second in place of 1,700, and 890 needs of blocks in place of 190.
So calls had left their owners, which is more work just when hosts are full. Tunnels between some replicas were also reported broken soon afterwards, which may be cause or effect.

Two flaws of the rig showed. The clients began 14 s late, and the report counts its ranges from their first second, so these ranges were moved by hand; the first reading, 198 ms, had missed the loss.
And `collect` rewrites a node's log, so a second run on the same fleet has no logs, and no figures for blocks.

## What stands in the way

| | Measured | Limit |
| --- | --- | --- |
| The p99 in the loss, at 360,000 requests/s on 400 | infinite | 55 to 305 ms |
| The same at 240,000 | 289 ms | |
| The same on 45 replicas, at the full rate for each | 150 ms | |
| A replica's rate with none failed | 1,350 requests/s at 62 to 66% busy; more was not tried | 5,000 |
| From a post until 90% hold the block | 1.5 to 2.0 s | 1.1 s |

1. **A gateway's packets.** With 500 machines, 400 replicas leave about 45 gateways, 20 clients and 22 hosts for the archive. A surviving gateway then takes 12,000 requests/s, and moved 45,000 packets at 10,000. Fewer frames on links and fewer polls are the levers. Fewer replicas would leave more hosts for the front.
2. **A zone's return,** above. It takes over 30 s at this size, and tipped a fleet that had carried the loss.
3. **Calm waits.** A p99 of 100 to 120 ms is twice the two reads of the archive that explain it.
4. **The rig** should void a run whose hosts' tunnels are full, and count ranges from the plan's start.

Not yet run on real hosts: a real bucket's habits, a ledger with logs, a large merge, a cut by the network in place of a pause, a return with empty disks, and a full archive under the new admission.
All three runs of the new path's second build still let parity vouch for abandoned blocks, [which was then undone](cheaper-blocks.md#abandoned-blocks), so replicas now read more after each seal than they did there.

## The question of one cell

How many requests a second does one real one-core replica carry with none failed, what does it cost with no queries, and where does its core go at the limit?
The runs above stopped at 1,350, and only real hosts have the cost of packets and stolen time. One cell of 15 replicas is the smallest fleet whose disks hold a year's recent runs.

## The question of three zones, again

With smaller cells, rationed frames, fewer needs, blocks scanned as they settle and returning replicas that feed each other, do 45 replicas carry a zone's loss and both kinds of return against a real bucket's habits, with a tenth of the hosts slow?
No run on real hosts has had those habits, slow hosts or empty disks, and the fixes for the return were made from counters alone.

## The question after those fixes

That run lost two gateways to a bug, took a full store for granted, and never brought its empty replicas back. With those three mended from its counters, does the same plan pass? Nine gateways and six clients replace six and three, so that one starved host is a smaller part of each.

## Two last questions of this build

Does one cell still carry 2,250 requests/s for each replica with its smaller windows, and what does an idle replica cost now? And do three zones get empty replicas back sooner once SHA-256 is compiled first, and recover from the loss of 60% of the replicas?

[Three zones and one cell](three-zones-and-a-cell.md) has the answers to these last four, and the newest table.

## The question of a cut, a merge and the highest rate

Was the last failed loss the hosts' doing or the build's? Does a cut by the network, which leaves connections half open and the far side running, go as a pause does? Does a large merge show in the waits?
And with a zone away, at what rate do 45 replicas and their six gateways fail, and which of them is full first? That says how few replicas would do, and whether the front that is planned for 400 will hold.
The same hosts then carry a young ledger with logs, which has never run on them. One machine has neither their cost of packets nor their stolen time.

## The question of two cells in a zone

Since cells became smaller, no zone has had more than one on real hosts, and the only return of many replicas failed. Do 180 replicas, the fewest that give each of three zones two cells, carry a pause, a return with empty disks and a cut at the target's rate?
Their gateways take as many requests each as those planned for 400, and a tenth of them are slowed. The run also tries the fixes for benching, borrowed blocks and starved gateways, for a third of the cost of finding a fault at full size.

## The question of the full size

Does the final design carry 180,000 and 360,000 requests/s on 400 replicas, through a zone's loss, its return, and a return with empty disks, if the hosts in front have room? The 180 left open whether they missed for lack of gateways or for noisy hosts.
So a surviving gateway now takes 7,000 requests/s, as those of the 45 did, and no client asks replicas directly. At the end the same hosts lose 60% of the replicas, and carry the fast ledger. No smaller fleet has four cells in a zone, or this load on the coordinator and the archive.

That takes 542 machines, and only 500 were to be had. So the run has 360 replicas, each with a ninth more to do than one of 400, and 75 gateways.
[The full size](the-full-size.md) has the answer, and the newest table.
