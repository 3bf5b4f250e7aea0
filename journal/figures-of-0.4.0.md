# The figures of release 0.4.0

Outcome: 400 one-core replicas carried 180,000 requests/s through faults at a p99 of 3.4 ms, in a run of 150 s, and one core answered
2.9 times as many balance queries as PostgreSQL.

All of this was measured on code that is gone: reads under leases, a RocksDB base, the first block file and a pull mesh. It is kept so
that later work has something to be compared with. [docs/performance.md](../docs/performance.md) has today's figures.

## A fleet

### One machine

`./tipfleet bench --duration 30s --warm-up 15s`: 5 replicas, 25 MB blocks every 2 s with forks, and 20,000 requests/s of the
standard mix, on a quiet 32-core AMD EPYC virtual machine. The median and range of three runs, of `24d1ef5`, with no wrong answer:

| | |
| --- | --- |
| Wait, p99 in the worst 10 s | 1.7 ms (1.6 to 1.8) |
| Tip lag, p50 | 315 ms (162 to 321), with every replica serving. Runs of one commit fall near either end |
| Tip lag, p99 | 604 ms (196 to 612); a fork's blocks, 582 ms (178 to 654) |
| Requests/s on one core that also imports, with p99 under 10 ms | 18,100 (14,300 to 18,700); the target is 20,000 |

### Real machines

Each replica has one core and 4 GiB. There are 25 MB blocks every 2 s with forks, 50 million accounts, and five coordinator nodes of
four cores under mutual TLS. One import in 1,000 stalls for 5 s. Page caches were filled first.

The machines are AMD EPYC virtual machines on shared hosts, and their speeds differ by up to a factor of two. Their traffic goes through a
tunnel in user space, on the replica's one core. While a block arrives, a busy hypervisor stops them for about 30 ms at a time: see
[pacing](pacing-blocks.md). How often it does so differs from day to day, so compare figures only within one run.

#### 400 replicas

One run of `66dce9b`, for 150 s with leases. Each of 18 clients has eight cores, and sends 10,000 requests/s through a gateway on its
own host to a sixth of the replicas. One more client sends 4,000/s straight to all of them, and so shows the waits with no gateway.

| | Target | Through gateways | Direct |
| --- | --- | --- | --- |
| Wrong or stale answers; failed requests | 0; 0 | 0; 0 of 27 million | 0; 0 of 600,000 |
| No fault: wait p50 | | 1.0 ms | 1.0 ms |
| No fault: p99, and in the worst 10 s | 5, 10 ms | 3.2, 3.4 ms | 5.0, 7.3 ms |
| No fault: p99.9 | 25 ms | 11 ms | **28 ms** |
| A replica killed, paused or stuck: p99, p99.9 in the worst 10 s | 25, 300 ms | 3.4, 8.8 ms | 6.7, 34 ms |
| The leader killed or paused: the same | 25, 300 ms | 3.4, 19 ms | 4.7, 19 ms |
| A tenth lost at once: p99 in the worst 10 s | 300 ms | 3.2 ms | 4.8 ms |

| | Target | Measured |
| --- | --- | --- |
| `tipfleet check` | no violation | no violation |
| Longest time with no answer | 1 s | under 10 ms |
| Tip lag, p50 | 1 s | 0.99 s |
| Tip lag, p99, which is a block just after a fork | 1.5 s | **2.0 s** with no fault, **3.2 s** in all |
| Lag of a fork's blocks, longest | 5 s | 2.8 s |
| Replicas serving, with no fault | 99% | 99.2% |
| The leader, when steady; in its first seconds | 0.25 core | 0.13; **0.45** |
| Copies of a block that the feed sends | 6 | 2.8 |
| A killed replica answers again after, at most, without `tipfleet train` | 10 s | **19 s** |
| A gateway's processor time; requests hedged | | 0.65 core; 3.1% |

P4 is judged by [the replicas' logs](judging-p4.md). Once most replicas held a block, the tip took at most 2.0 s to reach it. But the paused replica
met a fork's burst: the leader went on without it after 1.0 s, and clients saw the tip catch up 5.6 s after the fault. The run had no partition or power
loss, and so does not test P5.

#### Other sizes and modes

These are single runs of `c05c37c` with no gateway, on busier hosts: there 400 replicas with leases had a p99 of 32 ms in the worst 10 s, and a tip lag of 1.5 s.
Use `lease` at these sizes.

| | 400, `confirm` | 926, `lease` |
| --- | --- | --- |
| Requests/s; length | 180,000; 45 s | 417,000; 55 s |
| Wrong or stale answers; failed requests | 0; 0 of 8 million | 0; 0 of 23 million |
| `tipfleet check` | not run | no violation |
| Wait p50; p99 in the worst 10 s, with the leader killed | 56; **385 ms** | 2.3; **33 ms** |
| Longest time with no answer | 250 ms | under 10 ms |
| Tip lag, p50; p99 | **1.4; 4.9 s** | 1.6; **4.6 s** |
| Replicas serving | **93%** | 99.5% with no fault |
| The leader, when steady; after a failover | | 0.3; 0.7 core |

| Run | Result |
| --- | --- |
| 926 replicas, 1,000,000 requests/s for 25 s | 986,000/s answered, none wrong. **1.4% failed**, all at 6 of the 33 clients, and `check` reports P3 and `SERVICE` broken. |
| The fewest replicas for 180,000/s with p99 under 10 ms; the target is 20 | **About 180, scaled up** from 6 to 10 replicas behind a gateway (`3be6bfb`). At 1,000 requests/s each, the worst p99 is 6.6 ms; at 1,600, 16 ms; at 2,500, 57 ms. |
| 400 replicas, with 40 wiped at once (`dc38ced`) | No request failed, and the worst p99 stayed at 36 ms. 21 of the 40 had rebuilt their 2 GB when the run ended, 55 s later. |
| 400 replicas, with 20 KB blocks and busier clients (`dc38ced`) | p99 15 ms, and tip lag p50 0.33 s. This is the nearest measure of the bare network. |

### Recovery

`bench/recovery DIR`, with the replica on one core, while other work ran on the rest. Most of a restart is the
warm-up, which keeps a cold replica from slowing its share of the requests.

| | Target | Measured |
| --- | --- | --- |
| Serving after kill -9, with 6 GB stored | 10 s | 6.8, 7.1 and 10.7 s |
| The same on a real one-core machine, under load, after 5 s down; with `tipfleet train` and without | 10 s | **15 and 18 s** |
| Serving after a rebuild of 5 GB of blocks from one peer, with the feed down | 120 s | 79 s |
| Serving after a power loss of ten real machines, with the feed cut off | 30 s | 17 s |

## One core

The method was that of [docs/one-core.md](../docs/one-core.md).

### Targets

| Target | Measured | |
| --- | --- | --- |
| Balances: 0.6 of nginx, and twice PostgreSQL | 0.82 and 2.9 times | met |
| History pages: twice PostgreSQL | 4.2 times; 3.7 with uniform keys | met |
| Cold caches: twice PostgreSQL | balances 2.1 times, history pages 4.1 | met while the history fits the preload |
| Standard mix while importing, 20,000/s with p99 under 10 ms | [Below](#waits-while-importing) | met on the shared machine; **on the quiet one, in one run of three** |
| The same at 450/s: p99 under 2 ms, p99.9 under 10 ms | The same | p99.9 met; **p99 only on the shared machine** |
| The tip check costs under 3% | 0.92 (0.72 to 1.14) of the rate without it | not shown: the noise is over 3% |
| Three times capacity: prompt refusals, 80% of the best rate, the lease and imports kept | [Below](#overload); refusals within about 1 s; lease and imports kept | met in five runs of six, though not in every 8 s of them |
| A fork's tip within 2 s | up to 1.9 s from the feed accepting each of its blocks, at 5,000/s; depths not told apart | not shown for depth 6 |
| Anonymous memory under 1.5 GiB, with history three times the memory cap | 484 to 551 MiB for half an hour, with five times the 4 GiB cap ([level-memory.md](level-memory.md)) | met as far as measured |

The journal has the profiles: [serving](one-core-serving.md), [sharing the core](sharing-one-core.md),
[overload](overload.md) and [starting](starting-on-one-core.md).

### Highest rates

One run of `--parts RATES,COLD` on `91cefb5`. The ledger stands still. Ratios are the median, lowest and highest of the rounds.

| Query | Requests/s | Of nginx | Of PostgreSQL |
| --- | --- | --- | --- |
| Balance, Zipf | 57,200 | 0.82 (0.78-0.99) | 2.91 (2.54-3.63) |
| Balance, uniform | 61,900 | 0.79 (0.70-0.90) | 3.19 (2.42-3.41) |
| History page, Zipf | 33,600 | 0.40 (0.33-0.49) | 4.17 (2.73-5.48) |
| History page, uniform (mostly short) | 48,400 | 0.58 (0.47-0.72) | 3.70 (3.36-4.08) |
| Old pages of the largest account | 21,200 | 0.24 (0.24-0.28) | |
| Tip | 59,900 | 0.85 (0.80-1.07) | |
| Block header | 79,400 | 0.80 (0.77-0.82) | |
| Transaction of any age | 61,700 | 0.69 (0.63-0.74) | |
| 20 balances, Zipf | 27,500 | 0.35 (0.20-0.44) | |
| Page of a block | 27,700 | 0.31 (0.28-0.32) | |
| Standard mix, Zipf | 55,400 | 0.63 (0.62-0.69) | |
| Standard mix, uniform | 55,700 | 0.59 (0.49-0.74) | |

| First 5 s of service after a restart with nothing in the page cache, uniform keys | Replica | PostgreSQL |
| --- | --- | --- |
| Balances/s | 31,300 | 14,600 |
| History pages/s | 13,100 | 3,200 |

A replica preloads its newest 1 GB of blocks while it warms up, and
they are nearly all of this history. Without that, in an earlier run, history pages ran at 3,900/s in the first 2 s and 8,900/s in the next 3.
While a tenth or more of the queries go to the disk, four reader threads take them off the event loop.

### Waits while importing

The standard mix from the open-loop client, with leases and forks. Every answer was checked against the model, and none was
wrong. One burst can decide a run. On the shared machine, one run each, where wrk's highest rate of the mix while importing was 66,600/s:

| Offered | Answered within 5 s | p50 | p99 | p99.9 | Queries' share of the core |
| --- | --- | --- | --- | --- | --- |
| 450/s | all | 0.3 ms | 0.9 ms | 2.0 ms | 4% |
| 10,000/s | all | 0.2 ms | 1.7 ms | 6.0 ms | 34% |
| 15,000/s | all | 0.2 ms | 2.5 ms | 27 ms | 42% |
| 20,000/s | all | 0.2 ms | 3.0 ms | 28 ms | 51% |

On the quiet machine, where that rate was 33,500 to 44,300/s, with `--parts WAITS --blocks 24` and 12 or 15 s at each rate:

| Offered | Runs | Answered within 5 s | p99 | p99.9 | Queries' share of the core |
| --- | --- | --- | --- | --- | --- |
| 450/s | 6 | all | **3.3 to 4.0 ms** | 4.8 to 6.9 ms | 4 to 5% |
| 15,000/s | 3 | all | 3.2, 3.3 and 6.0 ms | 5.0 to 11 ms | 48 to 52% |
| 20,000/s | 3 | all | 4.9, **41 and 481 ms** | 7.8 to 586 ms | 62 to 67% |

Forks aside, the tip lag stayed under 0.9 s in every row. The quiet machine's p99 at 450/s is about one tick of its kernel, which is built without
preemption, unlike the other's. That is the likely cause, and is not confirmed.

`tipfleet bench` is stricter, because its steps of 10 s meet forks and a fresh process's first merge. It finds
[a lower rate](#one-machine), and its step at 20,000/s fails, **so the target is missed**.

### Overload

| Offered three times wrk's highest rate while importing; three runs on each machine | Quiet | Shared, at a load of 15 to 30 |
| --- | --- | --- |
| Answers/s | 25,800; 28,200; 25,000 | 27,400; 34,000; 29,000 |
| Of wrk's rate just before and after | 96, 87, 87% | **74**, 102, 84% |
| The worst of a run's three turns of 8 s | 87, **69, 75%** | **64**, 91, **52%** |
| Longest tip lag | 2.9, 2.2, 0.5 s | 1.1, 0.6, 0.7 s |

That is `--parts WAITS,OVERLOAD --blocks 24`, with leases and up to 7,168 connections. No answer was wrong. wrk's own rate varied by half between
turns. Against its rate a minute earlier, with less history, the quiet runs kept 60 to 84%.

### Starting

| From the start of the process, on one core | Listening | Fully compiled |
| --- | --- | --- |
| As unpacked | 3.9 s | 16 s |
| After `tipfleet train` | 2.3 s | 13 s |

### Machines and data

- **Machines.** Unless it says otherwise, a figure is from the shared machine: a 32-core AMD EPYC virtual machine with Linux 7.3
  and JDK 25, at a load of about 30 to 65 from other work. nginx's own rate drifted from 69,000 to 100,000, so trust the ratios more
  than the rates. The quiet machine has 32 slower EPYC cores (2.4 GHz) and Linux 6.18, and ran nothing else. Memory was not capped.
- **Data.** 48 synthetic blocks of 25 MB, of which 36 end on the chain and touch 1.2 million of 50 million accounts. The
  waits last 20 s, from 36 blocks. Zipf is 0.99 over all accounts, ranked by
  activity. Uniform is over the accounts that were touched.

## The gateway

`bench/balancers DIR 0-4 5 6-8` puts each balancer on one core in front of five replicas, on a shared 32-core AMD EPYC virtual machine. Waits are
for 5,000 checked requests/s of the standard mix, with 1 MB blocks. For stalls, each replica is stopped for 30 ms about twice a second, as
a busy hypervisor does. Each cell has three runs, and no request failed.

| | Gateway | HAProxy 2.6 | nginx 1.22 |
| --- | --- | --- | --- |
| Stalling replicas: p99, ms | **1.6, 0.6, 1.9** | 27, 27, 27 | 27, 27, 28 |
| Stalling replicas: p99.9, ms | **4.4, 3.1, 9.1** | 32, 32, 32 | 32, 32, 33 |
| No stalls: p99, ms | 0.60, 0.51, 0.76 | 0.58, 0.44, 0.65 | 0.52, 0.48, 0.61 |
| Highest rate of `/v1/tip` over 64 connections, thousands a second | 38, 40, 31 | 31, 31, 29 | 40, 37, 31 |

## The coordinator alone

`ScaleBenchmark` runs three real coordinators against real replica sessions on loopback sockets, without TLS. The sessions
store nothing, and hold each block after up to 150 ms. A block comes every 2 s. The leader had two cores of an AMD EPYC host
whose other cores were saturated, the sessions shared three, and the logs were on a RAM disk. Each column is one run; the
steady state is 30 s, from 20 s after the join, so it includes some compiling.

| Replicas | 400 | 1,000 | 5,000 | 6,400 |
| --- | --- | --- | --- | --- |
| Leader's CPU, cores | 0.15 | 0.24 | 0.76 | 1.06 |
| From registering a block until all serve it, median | 235 ms | 295 ms | 683 ms | 852 ms |
| A replica's pause at each tip change, median and p99 | 1.5, 5.9 ms | 2.6, 8.2 ms | 7.7, 17 ms | 13, 30 ms |
| All join at once | 0.5 s | 1.1 s | 4.0 s; 769 pauses, of up to 0.8 s | 5.3 s; then pauses of up to 4.5 s |
| The leader is killed | unnoticed | unnoticed | unnoticed | 183 pause, for up to 39 ms |
| A third fall silent: until the next tip | 1.2 s | 1.2 s | 1.1 s | 1.3 s |

Two cores carry 5,000 replicas through a failover, and 6,400 with short pauses. Runs of that size vary widely, and thousands
that join in the same second make the fleet falter for some seconds; start them in batches.
