# The figures of release 0.5.0

Outcome: 400 one-core replicas carried 180,000 requests/s with level disks and no wrong answer, at a p99 of 36 ms. The best client had 10 ms, and a bare
server 4.5. Tip lag was 0.78 s. Losing 60% of the replicas at once failed requests for a minute.

All runs used the standard mix, 50 million accounts, and a block of 60,000 payments every 2 s, with forks. [The manual](../docs/performance.md) has today's figures.

## Small machines

These runs are of release 0.5.0, which read under leases, mapped its files into memory, and knew nothing of zones.

Each replica has one core, 4 GiB of memory and an 8 GiB disk, and gets 450 requests/s. One import in 1,000 stalls for 5 s. There are
three coordinator nodes and two feeds, under mutual TLS, and the archive is SeaweedFS on about 20 hosts, with one copy of each object. Each client shares a host
with its gateway.

These are AMD EPYC virtual machines on shared hosts. Their speeds differ by up to a factor of two, and their traffic goes through a
tunnel in user space. So ten bare servers ran beside the fleets, at 450 requests/s each, and spread a block of the same size.
They do no work for a query and need no agreement. Each fleet below is one run. The hosts keep one clock, by chrony.

### 40 replicas for 90 minutes

This is `ddb8234`, with four gateways on six-core hosts, ten bare servers, and 20 hosts for the archive. A fifth client sent 400 requests/s straight to the replicas.
History reached 2,590 blocks, or about 50 GB of block files, which is six times one disk. Four replicas were lost for good at minute 50.

| | Target | Measured |
| --- | --- | --- |
| Wrong or stale answers; failed requests, through the gateways | 0; 0 | 0; 0 of 97 million |
| A replica's peak disk, in the second quarter and the last | level | 6.6 and 6.6 GiB |
| Its anonymous memory; its descriptors | level | 442 and 462 MiB; 467 and 354 |
| Tip lag p50, in the first 10 minutes; from minute 40 to 50; in the last 20 | level | 0.66; 0.68; **0.88 s**. The bare relay took 0.89 s |
| Wait in the first 50 minutes: p50; p99; p99 in the worst 10 s | worst under 10 ms | 2.9; 16.5; **128 ms** |
| The same in the last 20 minutes, when a replica and the leader were killed | | 2.8; **26.5; 59 ms** |
| The median 10 s of the first 50 minutes: at the best and the worst client; at the bare one | 1.3 times bare | **8.8 and 10.8**; 4.8 ms |
| A tenth lost for good, over the next 2 minutes: p99; in the worst 10 s; tip lag p50 | 25 ms | 20; **47 ms**; 0.79 s |
| Their copies are restored after | | 110 s at most, of which 60 are a grace |
| A new, empty replica at minute 65 answers after; holds its share after | 50; 90 s | 31; **157 s** |
| A killed replica serves again after | 8 s | **19 s** |
| Cutting and merging a block, at four replicas: in the first 50 minutes; in the last 19 | 80 ms, level | 62 to 75; **100 to 127 ms** |
| A replica's host, busy, in the second half | 35% | **53%**; a bare one, 21% |

A client's waits follow its own host, where no hedge helps. Its p99 was 9 ms while the hypervisor stole under 2% of that host's time, and 18 ms
when it stole over 4%. The worst 10 s came while 206 other machines were joining the test network, when the bare client had its worst too, of 20 ms.
Outside those three minutes the worst of the first 50 was 30 ms. [The journal](where-waits-come-from.md) has the roofline.

From minute 70 the p99 rose at every client alike, to 28 ms in the median 10 s of the last ten minutes, while the bare one stayed at 5. By then the
second level of merging was due, as it is every 2,048 blocks, and the disks were nearly full of runs. That level explains the added work. [A small fleet](bugs/history/waits-rise-after-70-minutes.md)
did not show the longer waits.

The fifth client fell behind its own schedule at minute 63, and then failed nearly all of its requests, probably because its model had outgrown its host's memory.
So direct reads were not measured after that. Each client checked its own answers, but `tipfleet check` was not run on this record.

An earlier run, of `65e1151`, cut the power of every coordinator node, feed and replica. The fleet served 13 s after the last start, and lost no tip.

### 400 replicas for 30 minutes

This is `3a675f4` on its defaults, with 20 gateways at 9,000 requests/s each, on six-core hosts. History reached 17 GB of block files.

Two of the archive's 18 data servers ran out of memory, at 664 s and 1,232 s, and were restarted at 1,500 s. So from the second row to the fifth, some
objects could not be read, and queries that needed them were refused. One replica's host was lost by itself.

| Period | Wait p99; in the worst 10 s | Tip lag p50; p99 | Failed requests |
| --- | --- | --- | --- |
| No fault, for 10 minutes | **36; 82 ms** | **0.78; 2.2 s** | 0 of 108 million |
| A replica killed, paused and stuck; the leader, a feed and a gateway killed | 35; 54 ms | 0.72; 1.3 s | **6** of 43 million |
| The archive away for a minute | 37; 46 ms | 0.70; 1.5 s | **3** |
| A tenth replaced by empty replicas under new names, and the next 6 minutes | 31; 48 ms | 0.8 to 1.0; 5.0 s | **2,814** of 63 million |
| 60% killed at once and started again after 20 s, over 70 s | **infinite** | **4.5; 7.1 s** | **11%** |
| The last 5 minutes | 30; 37 ms | 0.83; 1.8 s | **2** of 53 million |

The fleet recovered from the loss of 60% by itself, in about a minute. Tip lag's p99 leaves out a fork's own blocks, but not those that queue behind them.

| With no fault | Target | Measured |
| --- | --- | --- |
| Wait p99 in a client's median 5 s: the best, the median and the worst client | 1.3 times bare | **10; 23; 53 ms** |
| The bare client's p99, in the median 10 s and the worst | | 4.5; 7.2 ms |
| Replicas serving, as a direct client saw them | 99.5% | 99.7% |
| That client's p99, with no gateway | | 83 ms |
| A fork's blocks, longest lag | 2 s | **4.9 s** |
| A coordinator node | 0.25 core | **0.39 to 0.50** |
| All gateways | 6 cores | **19** |
| A replica's host, busy | 35% | **46%** |

`tipfleet check` finds P1, P2, P4 and P5 kept over 340 million answers, with the clients' clocks compared to 20 ms. It finds **P3 and service broken**. After the
loss of 60%, about 100 refusals or time-outs took 2 to 3 s, and requests failed. The tip then waited up to 7 s for blocks that most survivors lacked, which P4 allows.
[The journal](proof-at-400.md) has what is known of the causes.

### Fewer replicas at the full rate

160 replicas at `153430e` carried 180,000 requests/s for seven minutes, with none failed or wrong, and one replica killed on the way. Their p99 was 32 ms, and 57 ms in the worst
10 s. Tip lag p50 was 0.98 s. So no fleet of these machines has met the goal of 10 ms in the worst 10 s. At the rate that 80 would each take, ten replicas had
[a p99 of 300 ms or more](gateway-cores.md) once history had outgrown their memory.

No run has been made with 1,000 machines. [Sizing](../docs/sizing.md#replicas) has the reads of old history.
