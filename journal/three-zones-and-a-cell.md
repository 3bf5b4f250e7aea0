# Three zones and one cell, on real hosts

**Outcome:** 45 replicas at the target's rate for each lost a zone five times, against a real bucket's habits and with a tenth of the hosts slow. Three losses had a p99 of 238 to 291 ms with no request failed. **Two failed 2% of the requests.**
One cell carried 2,700 requests/s for each replica for the two clients whose hosts were sound. None of 54 million answers was wrong or older. Nothing ran on 400 replicas.

Each run is a single one, and **each is void**: the hosts of some clients and of the archive lost 15 to 66% of their time, which is worse than in [the earlier runs](where-the-time-goes.md), where the questions are. Together they took 180 core-hours.
Many changes went in between runs, so these tables give no change's gain alone. Those are in the entries on [packets](gateway-packets.md), [rounds](rounds-and-windows.md), [returns](a-zones-return.md) and [the early scan](early-scan.md).

## One cell

Fifteen replicas had six gateways, and an archive at a steady 25 ms. The rate rose in steps of 20 to 40 s.

| Requests/s for each replica | 900 | 1,350 | 1,800 | 2,250 | 2,700 | 3,600 | None |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `1dc73e1d`, before these changes: p99, or failed | 224 ms | 291 ms | 332 ms | 395 ms | 2.5% | 17% | |
| Its median host, busy | 77% | 86% | 84% | 85% | 99% | 100% | 44% |
| Its packets a second | 1,710 | 1,500 | 1,540 | 1,510 | 1,440 | 1,610 | 1,020 |
| `cbe5c8b1`: all three clients | 193 ms | 252 ms | 0.19% | 0.12% | 0.06% | 2.3% | |
| The worse of the two sound clients | 169 ms | 246 ms | 200 ms | 334 ms | 299 ms | 1.2% | |
| Its median host, busy | | 80% | 85% | 88% | 89% | 98% | 42% |
| Its packets a second | | 1,610 | 1,560 | 1,460 | 1,400 | 1,460 | 1,080 |

In the second run every failure below 3,600 was that of one client, whose host lost 62 to 66% of its time. After the overload, the first build had a p99 of 3.0 s for 10 s and the second 0.7 s, and both were then calm.
Both broke P3, with waits of up to 2.6 and 3.0 s.

**An idle replica is no cheaper than it was.** The goal is 27% and 650 packets. In the first run it had 15% in Java, 6% in the kernel for Java, 16% for the tunnel and interrupts, and 12% stolen.
Sealing took 7.5% of a core there and 6.5% in the second, and the relay 4.4% in both. The relay had 710 packets and the archive 230, for uploads and the scrub.
A host's busy share says little of its room, since frames grow with the load: three times the rate added 10 to 20 points.

## Three zones

The rate was 20,250 requests/s, and twice that at the peak. Reads of the archive had a median of 25 ms and a p99 of 100, with stray errors and a limit for each prefix.
Four or five replicas shared their core with a busy loop, and so did one gateway in the last two runs.

| p99, or failed | Usual load | Peak | **The 10 s of a loss** | Zone away | It returns | With empty disks |
| --- | --- | --- | --- | --- | --- | --- |
| `9f4d50ea`, six gateways | 167 ms | 0.05% | **2.0%; 253 ms** | 0.2% | 279 ms | 287 ms |
| `16cfb025`, nine | 170 ms | 224 ms | **291; 238 ms** | 201 ms | 205 ms | 240 ms |
| `cbe5c8b1`, nine | 187 ms | one request | **2.3%** | 0.3% | | two requests |

| Seconds until returning replicas held the newest block | Half | 90% | All |
| --- | --- | --- | --- |
| After a pause of 50 s: first run; second | 17; 17 | 21; 19 | 27; 19 |
| With empty disks: first run | never, in 80 | | |
| Second | 94 | not in 120 | |
| Third, with SHA-256 compiled first | 58 | 62 | 67 |
| After 60% were killed for 20 s, in the third | 25 | 33 | 41 |

The second run kept all five promises, and none of its 14 million requests failed. The other two broke P3, with waits of just over 2 s.
The checker calls SERVICE broken in all, since no client asked returned replicas directly. Two replicas' records of the third run were fetched half written, and are left out.

- **The first failed loss** was [a bug](gateway-packets.md): one starved gateway made its zone stand aside, so two gateways had all the load. The limit on reads also [took a stalling archive for a full one](rounds-and-windows.md).
- **The second failed loss** has no proved cause. Of six surviving gateways, one had the busy loop, one lost 57% of its time and one 30%; two of eight hosts of the archive lost 58%. That is beyond the target's one in ten at half speed.
  Gateways refused 280 calls a second each as `overloaded` and 140 as `history_unavailable`, as a mean over all nine. So the limit on reads still closed, perhaps rightly. It may also be a regression between the two builds, which only another run can tell.
- **Losing 60% of the replicas** at the usual load failed 6.5% of the requests while they were down, when the archive's hosts were 73 to 93% busy. None failed once they had started again, though the p99 was 696 ms for 15 s and 350 ms after that.

## Where the time went, in the second run

[The limit](where-the-time-goes.md#the-limit) for the p99 in a loss is 55 to 305 ms with a steady archive, and for a block's way 1.1 s.

| | Usual load | Peak | **The 10 s of the loss** | Zone away | It returns |
| --- | --- | --- | --- | --- | --- |
| A request's wait, p50; p99, ms | 18; 170 | 24; 224 | **30; 291** | 22; 201 | 23; 205 |
| The same for queries of recent history | 12; 62 | 16; 98 | 20; 116 | 16; 75 | 15; 83 |
| From a post until half; 90%; all hold the median block, s | 1.78; 1.87; 2.01 | 1.85; 1.89; 2.09 | 1.78; 1.80; 1.80 | 1.75; 1.78; 1.85 | 1.68; 1.99; 2.29 |
| Tip lag, p50; a post, s | 0.79; 1.08 | 0.79; 1.12 | 0.87; 1.02 | 0.94; 1.01 | 0.94; 1.02 |
| A replica that had no fault: Java | 23% | 29% | 30% | 31% | 25% |
| The kernel, for Java | 9% | 12% | 11% | 10% | 9% |
| Sending: the tunnel and interrupts, and one host's busy loop | 28% | 29% | 28% | 29% | 29% |
| Stolen | 8% | 9% | 8% | 7% | 8% |
| Idle, waiting for calls and blocks | 32% | 20% | 24% | 23% | 30% |
| A gateway's requests wait, in seconds a second: for the archive; replicas; the tip's proof | 28; 21; 15 | 62; 71; 40 | 99; 118; 76 | 86; 94; 62 | 56; 60; 41 |
| Its packets a second: clients; links; polls; the archive | 5,700; 4,000; 1,900; 1,700 | 11,100; 3,800; 1,100; 2,800 | 16,400; 3,600; 900; 5,800 | 14,800; 3,600; 900; 3,400 | 10,200; 3,800; 1,200; 2,000 |

The last to hold a block were the hosts with a busy loop or the most stolen time, and replicas that the plan stalled. The slowest requests are probably those that read the archive three times in a row.

## What stands in the way

1. **There is no slack for a starved front.** Both failed losses had a surviving gateway that lost over half of its time, and its late calls were repeated at the others.
2. **An old transaction's third read** sets the p99, which is 170 ms before any load.
3. **Packets at 400.** A gateway now spends 3.8 a request at 7,000 requests/s, against 4.5 at 10,000 before. That is calculated to fit with 54 gateways, and has not been run.
4. **Empty disks** take twice their 30 s. [The floor is 39 s](a-zones-return.md) unless a replica may serve without its settled blocks.
5. **Tip lag** is 0.8 to 1.3 s. The tip's record takes about four requests to the archive in a row.

Not yet run on real hosts: a ledger with logs, a large merge, a cut by the network, and several cells in a zone since they became smaller.

## On fast cores

`tipfleet bench --duration 50s --search-steps 0` took turns with release 0.8.0 on an idle 32-core machine, three times each. Every answer was right. A post did not get faster by more than the noise, and the median wait rose.

| | 0.8.0 | `c4b956b0` |
| --- | --- | --- |
| A post of 25 MB, p50, ms | 429, 320, 295 | 302, 292, 309 |
| Wait, p50, ms | 0.82, 0.83, 0.79 | 0.97, 0.94, 0.97 |
| p99 in the worst 10 s, ms | 5.2, 4.5, 4.6 | 5.0, 4.7, 5.2 |
| Tip lag, p50, ms | 50, 46, 43 | 54, 49, 54 |

`tipfleet bench cost` took turns in the same way, with `9ebc4cca`. Three of the six runs waited for their host's processors, and are in brackets. So it shows no more than that a request costs about the same, and a gateway perhaps 5 to 9% more.

| In units of nginx's request | 0.8.0 | `9ebc4cca` |
| --- | --- | --- |
| A request | 2.94, (4.71), (4.08) | 3.18, (4.21), 2.92 |
| Of that, the gateway | 1.59, (2.30), (2.19) | 1.73, (2.12), 1.67 |
