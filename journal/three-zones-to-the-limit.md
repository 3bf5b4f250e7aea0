# Three zones, a cut and the highest rate

**Outcome:** 45 replicas at the target's rate for each lost the leader's zone three times, once by a cut of the network. The p99 was 203 to 217 ms, and no request failed.
With a zone away they carried 67,500 requests/s at 260 ms, which is the rate for each of 240 replicas. The end of the cut failed 1,224 requests, through [a bug in benching](zones.md#a-slow-zone-cost-far-more-than-a-dead-one).

[The questions](where-the-time-goes.md#the-question-of-a-cut-a-merge-and-the-highest-rate) were written first. Each run is a single one, and **each is void**, since hosts of clients or of the archive lost over 15% of their time, and some over half.
The archive had a real bucket's habits, and four replicas shared their core with a busy loop. There were nine gateways of four cores, and none of them was slowed on purpose, since the rig slows every tenth.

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
