# The full size

**Outcome: the target is missed.** In two runs, 360 one-core replicas with a year of history lost the leader's zone four times at 360,000 requests/s, and no request failed in a loss or while the zone was away.
**The p99 in the 10 s of the loss was 365, 218, 412 and 346 ms,** against a target of 300. Three of the four returns of the zone, and both losses of 60% of the replicas, failed requests. [The second run](#the-second-run) had worse hosts.

[The question](where-the-time-goes.md#the-question-of-the-full-size) was written first. 400 replicas with enough hosts in front need 542 machines, and 500 were to be had, so we kept the front and took 360 replicas.

| Role | Hosts | Cores each |
| --- | --- | --- |
| Replicas, in four cells a zone | 360 | 1 |
| Gateways | 75 | 4 |
| Coordinator nodes; feeds | 5; 3 | 4 |
| Clients, with 15 gateways each | 30 | 4 |
| The archive, with a real bucket's habits | 25 | 4 |

A tenth of the replicas and of the gateways shared their cores with busy loops. Only 450 to 750 blocks waited for a fold, which is the easy end of a period, since every cell then holds all their runs. The build was `0c212293`. With the fast ledger, it took 493 core-hours.

**The run is void by our own rule:** 23 clients' hosts and 18 of the archive's lost over 15% of their time, or were over 75% busy, in some period.
None of 164.7 million answers was wrong or older, and P1, P2, P4 and P5 held. **P3 broke:** about 150 attempts waited over 2 s, and the slowest refusal took 3.0 s.

## The waits

| | Usual | Peak | **First loss** | Away | It returns | **Second loss** | Away | It returns empty | Usual | 60% are killed | After that |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Seconds | 70 | 50 | **10** | 30 | 70 | **10** | 30 | 90 | 50 | 35 | 45 |
| Thousands of requests/s | 180 | 360 | **360** | 360 | 360 | **360** | 360 | 360 | 180 | 180 | 180 |
| Failed | 0 | 0 | **0** | 0 | 0 | **0** | 0 | 224,542 | 86 | 106,976 | 0 |
| p50, ms | 17 | 21 | **34** | 29 | 21 | **23** | 21 | 26 | 19 | 36 | 22 |
| p99 | 140 | 180 | **365** | 208 | 189 | **218** | 170 | 2,523 | 154 | infinite | 219 |
| p99 in the worst 10 s | 148 | 206 | | 332 | 266 | | 174 | infinite | 163 | infinite | 274 |
| p99 of queries of recent history | 54 | 70 | 114 | 83 | 98 | 97 | 70 | 110 | 52 | 198 | 109 |
| Tip lag, p50 | 1,097 | 1,120 | 1,010 | 962 | 921 | 1,123 | 1,093 | 1,200 | 992 | 1,275 | 1,007 |

A post took 1.0 s at the median. The 86 were sent in the last second before the kill.

**One client made the first loss miss.** Its host lost 63% of its time in those 10 s, and its p99 reached 2.4 s. The other 29 clients together had 248 ms, and 199 in the second loss. We chose to look at that after the run, so the figure that counts is 365.

Half of the paused replicas held the newest block 11 s after their return, and all after 17 s. Half of the empty ones took 28 s, and all 50 s. Sealing kept up, with 40 unsealed blocks at the end, where [the 180](three-zones-to-the-limit.md) had 115.

## Where the time went

| | Usual | Peak | First loss | Second loss |
| --- | --- | --- | --- | --- |
| A surviving replica's host, busy: median; 90% | 51; 71% | 64; 81% | 74; 90% | 69; 85% |
| Java, and the kernel for it | 25% | 33% | 39% | 36% |
| The tunnel, interrupts and busy loops | 26% | 29% | 29% | 28% |
| Stolen | 5% | 8% | 8% | 8% |
| Its packets a second | 2,140 | 2,370 | 2,080 | 2,070 |
| A surviving gateway's host, busy: median | 50% | 59% | 65% | 61% |
| Its packets a second | 14,000 | 21,000 | 28,500 | 27,500 |
| Its reads of the archive a second | 680 | 1,310 | 2,100 | 1,980 |
| Its requests wait, in seconds a second: for the tip's proof | 29 | 63 | 160 | 99 |
| For replicas | 12 | 50 | 115 | 93 |
| For the archive | 24 | 51 | 95 | 79 |
| The mean wait for a proof, ms | 12 | 13 | 23 | 14 |

1. **The front was the 180's trouble.** With 7,200 requests/s for each surviving gateway in place of 10,100, twice as many replicas had a third to a half of the wait. Their hosts were also quieter, so the two causes are not told apart.
2. **The tip's proof is most of the median,** at 12 ms where a round trip takes 2. In the first loss it needed a coordinator node whose host lost 47% of its time.
3. **The archive makes the p99.** Its own p99 is 100 ms, and an old transaction takes two reads. The fleet read it 98,000 times a second at the peak.

The goals of 25 ms with no fault and 50 ms while a zone is away are missed, even for recent history. No bare server ran beside the fleet. So is the tip lag of 0.7 s.
The aim of 240 replicas and 360 cores in all was not tried. 240 survivors carried the peak, but behind 200 cores of gateways.

## The fast ledger

The same hosts then carried a new ledger with 0.8 MB every 250 ms, at 180,000 requests/s for a minute, with the same busy loops. There were no faults or bursts, and the archive had no added delay. None of 18 million answers was wrong, and no request failed.

| Wait: p50; p99; p99 in the worst 10 s | Tip lag: p50; p99 | A post, p50 |
| --- | --- | --- |
| 14; 50; 56 ms | 197; 435 ms | 62 ms |

## The question of the second run

The counters gave each failure a cause. In the loss of 60%, a few throttled folders shrank a window that all reads of the archive shared. In the empty return, the rig's archive computed a base that it had not prepared, on all of its hosts at once.
Both causes are inferred, and mended. Do the same faults now fail nothing? The empty returns of 45 and 180 replicas failed no request, so only this size can tell. The archive's hosts now count by period, which can confirm the causes or refute them.
It also gives two more losses of a zone, on the code of the release.

## The second run

This is `fd3fc571`, on 500 new machines, with the same plan but shorter periods. Some replicas were still downloading their share when it began. It took 420 core-hours, and is void too.
**One of the five coordinator nodes never started,** which we saw only afterwards, when its error had gone with the machine. So each loss took one node, the leader, and left three as in the first run, but calm periods had four. `filled` checked only replicas, and now checks every node of the fleet.
None of 142.3 million answers was wrong or older, and P1, P2, P4 and P5 held. P3 broke, with about 390 waits of over 2 s, and the slowest refusal took 3.0 s.

| | Usual | Peak | **First loss** | Away | It returns | **Second loss** | Away | It returns empty | Usual | 60% are killed | After that |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Seconds | 50 | 50 | **10** | 30 | 50 | **10** | 30 | 80 | 50 | 35 | 35 |
| Failed | 783 | 437 | **0** | 0 | 11,216 | **0** | 0 | 695 | 305 | 206,121 | 0 |
| p50, ms | 25 | 30 | **48** | 49 | 51 | **45** | 49 | 65 | 29 | 65 | 55 |
| p99 | 231 | 291 | **412** | 356 | 872 | **346** | 375 | 721 | 242 | infinite | 573 |
| p99 in the worst 10 s | 1,475 | 416 | | 385 | 3,539 | | 399 | 971 | 274 | infinite | 655 |
| p99 of queries of recent history | 65 | 84 | 163 | 138 | 471 | 152 | 142 | 268 | 94 | 532 | 279 |
| Tip lag, p50 | 1,061 | 1,173 | 1,507 | 1,242 | 1,536 | 1,203 | 1,311 | 2,053 | 1,302 | 1,607 | 1,692 |

The 783 and the 437 each came from one client, and the 305 were sent in the 2 s before the kill.

**Nearly every wait was worse, and so were the hosts.** The load client and the tunnel did not change between the runs, so they show the hosts' part. The serving path changed only by moves and by the second schedule for throttled runs.
We think that the hosts and the missing node explain it, but single runs on different machines cannot exclude a regression.

| At the peak | First run | Second |
| --- | --- | --- |
| Stolen from a client; a gateway; a replica | 13; 16; 8% | 19; 20; 9% |
| A replica's time outside Java, for each 1,000 packets a second | 12% | 16% |
| A surviving replica's host, busy: median; in the first loss | 64; 74% | 71; 78% |
| In the first loss, a gateway's requests wait, in seconds a second: proof; replicas; archive | 160; 115; 95 | 224; 190; 125 |

- **The empty return** failed 695 requests in place of 224,542, on worse hosts, and the archive's hosts laid out next to no headers in it. That supports [the cause](cold-headers.md). Its p99 of 721 ms came with those hosts 91% busy. Half of the empty replicas held the newest block after 52 s, and all after 90 s.
- **The loss of 60% got worse.** The archive's hosts were 81% busy, and throttled only 440 reads a second in all, while a gateway was refused 880 reads of runs a second. So [the second schedule](throttled-runs.md) is no cure, and its gain on real hosts is not shown.
  The cause that is left is that a gateway links to too few cells to reach an owner of every shard.
- **The warm return failed 11,216 requests in its first 10 s,** where the first run failed none. Half of the paused replicas took 17 s to catch up, and all 52 s, on hosts that were 89% busy. We did not find the cause.

## What to try next

1. Let a gateway link to more cells once it has no owner for some shards.
2. Keep a returning gateway unready until its zone's replicas have room, and see whether that was the warm return's trouble.
3. Shorten the proof. With a zone away it needs all three remaining coordinator nodes, so the most starved of them sets every request's wait: 14 to 33 ms on average.
4. Run late in a period, when a cell cannot hold the unfolded runs.
