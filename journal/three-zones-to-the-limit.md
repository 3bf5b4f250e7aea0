# Three zones, a cut and the highest rate

**Outcome:** 45 replicas at the target's rate for each lost the leader's zone three times, once by a cut of the network. The p99 was 203 to 217 ms, and no request failed.
With a zone away they carried 67,500 requests/s at 260 ms, which is the rate for each of 240 replicas. The end of the cut failed 1,224 requests, through [a bug in benching](zones.md#a-slow-zone-cost-far-more-than-a-dead-one).
**180 replicas then missed the target,** at 651 ms, on worse hosts and with the gateways that we had planned for 400.

[The questions](where-the-time-goes.md#the-question-of-a-cut-a-merge-and-the-highest-rate) were written first. Each run is a single one, and **each is void**, since hosts of clients or of the archive lost over 15% of their time, and some over half.
The archive had a real bucket's habits. Among the 45, four replicas shared their core with a busy loop. There were nine gateways of four cores, and none of them was slowed on purpose, since the rig slows every tenth.

## A year of history, on `eae0a110`

The usual load was 20,250 requests/s, and the peak twice that. None of 21.8 million answers was wrong or older, and P1 to P4 held. The checker calls SERVICE broken, for the failures below and because no client asked returned replicas directly.

| Waits in ms | Usual | Peak | **Pause** | Away | It returns | **Cut** | Away | The cut ends | **Pause** |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| p50; p99 | 8; 143 | 13; 169 | **19; 217** | 19; 230 | 14; 183 | **38; 207** | 29; 220 | 0.05% failed | **23; 203** |
| p99 in the worst 10 s | 160 | 186 | | 247 | 315 | | 285 | 4,358 | |
| p99 of queries of recent history | 44 | 61 | 97 | 131 | 92 | 163 | 162 | 424 | 132 |
| Tip lag, p50 | 859 | 1,029 | 1,153 | 1,033 | 826 | 1,353 | 1,069 | 906 | 891 |

This build differs from the one that failed 2.3% only in how pipes report forks, so that failure needed worse hosts, such as its slowed gateway.

The third zone then stayed away while the rate rose, in steps of 30 s.

| Requests/s | 40,500 | 50,600 | 60,750 | 67,500 | 81,000 |
| --- | --- | --- | --- | --- | --- |
| For each replica; each gateway | 1,350; 6,750 | 1,690; 8,440 | 2,025; 10,100 | 2,250; 11,250 | 2,700; 13,500 |
| p50; p99, ms | 34; 287 | 38; 188 | 43; 238 | 43; 260 | 2.6% failed |
| The median replica's host, busy | 77% | 78% | 82% | 82% | 91% |
| A gateway's host, busy | 64% | 64% | 69% | 70% | 84% |
| Its packets a second | 28,300 | 32,200 | 37,100 | 42,200 | 65,500 |

So the aim of 240 replicas holds at this size, with no more room. At the last step both the gateways and the replicas were nearly full, and clients' repeats added a sixth.
A gateway's dearest thread was the one that reads the archive, at 125 to 150 µs a read.

- **A merge** of all balances, and of 256 blocks of the other indexes, came due during the cut and ran until the last step. It took 2 to 3% of each core, and did not show in the waits.
- **A median of 30 to 40 ms** with a zone away was one coordinator node, whose host lost half of its time. Three nodes of five were left, so every proof of the tip needed it. The wait for a proof was 9 ms in the first pause, and 26 to 30 ms then.
- **Returning replicas** held the newest block after 15 s (half) and 20 s (all), and after 16 and 23 s when the cut ended.

## A young ledger with logs

The same hosts and build then ran a new ledger in which three payments in eight have a log, on a plain store. The mix has no searches of logs. None of 7.5 million requests failed or was wrong, and P1 to P4 held.

| Waits in ms | Usual | Peak | **Pause** | Away | It returns |
| --- | --- | --- | --- | --- | --- |
| p50; p99 | 8; 26 | 8; 33 | **8; 36** | 10; 44 | 9; 42 |
| Tip lag; a post, p50 | 981; 1,187 | 793; 1,197 | 1,308; 1,197 | 842; 1,032 | 917; 1,084 |

Logs add a tenth to a post, and little to a replica. Both runs together took 68 core-hours.

## 180 replicas, with two cells in each zone, on `d4e84376`

**They missed the target.** The one whole loss of a zone had a p99 of 651 ms, with no request failed. None of 61.5 million answers was wrong or older, and P1, P2, P4 and P5 held. P3 broke, with 313 waits of over 2 s.

[The question](where-the-time-goes.md#the-question-of-two-cells-in-a-zone) was whether the layout that we plan for 400 works. The rate was 162,000 requests/s, through 24 gateways of six cores, from 12 clients, with eight hosts for the archive.
A tenth of the replicas and two gateways shared their cores with busy loops, and one more client asked every replica directly. It took 168 core-hours, a third of it before the first request.

Two faults of the rig spoiled the first two losses. Both are mended, and neither fix has run on real hosts.

- **There was no warm-up.** Sending the command to 236 hosts took longer than the lead that we gave it, so a cold fleet met the peak. `run` now refuses such a start.
- **Every host asked every coordinator node who leads,** 8 s before a loss. Most of those thousand TLS requests timed out. So the first "zone" was eight replicas, two gateways, a feed and a coordinator node, and the second had 26 replicas, seven gateways and a feed.
  The first storm came with an election and 50 benchings, and a quarter of the requests in those 10 s failed. One host now asks for all.

| | Peak, warm | Part of a zone is paused | It returns empty | **A zone is cut off** | Away | The cut ends |
| --- | --- | --- | --- | --- | --- | --- |
| p50; p99, ms | 43; 504 | 60; 594 | 48; 700 | **76; 651** | 58; 473 | 50; 930 |
| p99 in the worst 10 s | 1,909 | | 2,556 | | 541 | 2,007 |
| Failed | 4 | none | none | **none** | none | 42 |
| Tip lag, p50, ms | 1,399 | 949 | 1,473 | 1,156 | 1,076 | 1,245 |

Half of the empty replicas held the newest block after 29 s, 90% after 71 s, and the last after 107 s. Before [borrowing](borrowed-blocks.md), half of a whole zone of 15 took 58 s. After the cut, half took 21 s and all 33.

### Where the time went

This compares a zone's absence here with the step of the 45 at which a gateway had the same rate. A replica here had two thirds of the rate that it had there.

| | 45 replicas | 180 |
| --- | --- | --- |
| Stolen from a replica; a gateway | 6%; 5% | 13%; 14% |
| The median replica's host, busy | 82% | 85% |
| A gateway's packets a second | 37,100 | 47,200 |
| Of those: clients; links; the archive | 25,000; 3,300; 5,500 | 29,300; 4,700; 11,000 |
| Its tunnel, % of a core | 64 | 75 |
| Its reads of the archive, a second | 3,000 | 4,400 |
| Its requests wait, in seconds a second: for the archive; replicas; the tip's proof | 142; 211; 263 | 288; 525; 243 |
| The busiest thread on a host of the archive, % of a core | 36 | 67 |
| Unsealed blocks at the end | 66 | 115 |

1. **The hosts were worse.** A replica that was 67% busy at the peak among 45 was 86% busy here, and ten of those points were stolen. So each fork benched replicas and refused calls, which made the worst seconds.
   We cannot tell whether our own machines were each other's noisy neighbours.
2. **The front was too thin.** Beside the two slowed gateways, three or four lost 25 to 45% of their time, and the sound ones took up to 12,000 requests/s. With part of a zone away, the clients of one half of the gateways had a p99 of 330 ms, and those of the other half 535.
3. **Sealing fell behind,** so disks gave up runs, and gateways needed over twice as many blocks from the archive. Two faults of the overlapped sealing were then mended, but [the likelier cause](borrowed-blocks.md) is that emptied replicas keep their turns and cut nothing, and their stand-ins wait long. That wait has [since been shortened](sealing-after-faults.md). The 45 had no emptied zone.
4. **The direct client** made each replica poll, for about 170 more packets a second. Coordinator nodes of two cores were 60 to 70% busy, and a proof took 15 to 22 ms even with all five up.

The load client and the build also differ from the first run's, so a regression in either is not excluded.

### For the run of 400

54 gateways would each have this rate, so expect this result or worse. A gateway should take at most 7,000 requests/s with a zone away, which is 78 of them, and the archive needs about 28 hosts. Give coordinator nodes four cores.
That is about 550 hosts. If only 500 are to be had, run 350 replicas, since 45 carried far more for each. Allow five minutes for the command to arrive, and two for the warm-up.
