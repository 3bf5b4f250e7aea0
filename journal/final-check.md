# The final check, by a second model

A second model, which wrote none of the product, recorded what clients sent and got while nodes failed, and held the
record against each promise. Local runs were pinned to cores of their own on a 32-core machine whose disk and other cores
were shared, so times are upper figures. The last fleet checked is `ffd703e`, and the last checker `7d69c97`.

**Its eleven main runs, on one machine and on 13, broke no promise in 5.6 million answers. The check as a whole is not clean:**

| Finding | State |
| --- | --- |
| [Old disks on every coordinator node](#old-disks) moved the tip back, in three ways | One is fixed. Two remain, and break P2 and P5 as they are worded. [The promises](../docs/promises.md) now state them. |
| [The soak](#the-soak) broke P3's 2 s and `SERVICE` just after two restarts of the whole fleet | The warm-up was changed, and [the same soak](#the-soak-again) then passed, in its one run. |
| The soak's seven P4 alarms were [false](#false-alarms-for-p4) | A defect of `tipfleet check`, fixed. The first fix was too lax in one case, which is fixed too. |

## What is promised

| | Promise | Stated in |
| --- | --- | --- |
| P1 | Every answer names its block, has the same bytes everywhere, and equals a model. Refusals and malformed requests name none. | [promises](../docs/promises.md) |
| P2 | No request gets an older block than one already answered, across REST, JSON-RPC, the stream and `?wait=tip`. | promises |
| P3 | A cut-off replica refuses, promptly and in the stated form: at once under `confirm`, within 2 s under leases. | promises |
| P4 | A failed replica stops holding the tip within 3 s, and the tip catches up within 5 s, even if the leader fails too. | promises |
| P5 | A tip is never lost or moved back, and an abandoned one can be exported. | promises |
| Service | With a quorum and half the replicas, the fleet is never silent for 3 s. Healed nodes return, and none ends by itself. | promises |
| Pages | A cursor works on any replica with no gap or repeat, and gets 409 once its block is abandoned. | [API](../docs/api.md) |
| Stream | `tip` is the body of `/v1/tip`; `fork` precedes each switch and names the common ancestor; `Last-Event-ID` resumes. | API |
| Overload, damage | Both end in a refusal, never in a wrong answer. | API |
| JSON-RPC | A batch is answered from one tip, with the documented error codes. | [Ethereum](../docs/ethereum.md) |
| Feed | Posting a known block again is 202 and never moves the head. A wiped feed carries on. | [publishing](../docs/publishing.md) |
| Coordinator | A leader steps aside for a full disk or a lost feed. | [coordinator](../docs/coordinator.md) |
| Restarts | A node's `command` starts it on its own, an empty or an old folder. | [operations](../docs/operations.md) |

## Method

The recorder and checker are Python scripts that share nothing with the project, and are not kept in it. They post a JSON
block of up to 9,000 transactions every 250 ms. Some blocks fork 1 to 6 deep or return to an abandoned branch, and
abandoned transactions come back in other blocks. Three clients and one stream read from each replica, ready or not, on
one clock. At the end, the whole chain and every abandoned tip are exported and compared.

Limits and seeds were fixed before each run, and no failed run was repeated on the same code. A trial of five episodes
had no violation. Nine errors were then planted in its record: a balance, a JSON-RPC result, one byte, a stale tip, a
missing `fork` event, a malformed refusal, a slow refusal, an answer while cut off, and a held tip. All were reported,
once the held tip no longer erased the planted answer.

P4's time runs from the fault until a client sees the first block published after it, or a newer one.

## One machine

Each run has 5 replicas, 3 coordinator nodes and the same 34 episodes, in the seed's order:

- 12 kill, pause or cut off replicas, one way too; 7 of them fail the leader as well, up to 1.05 s later.
- 8 give two or three coordinator nodes old disks, some with a lagging third node, a restart of everything, and old or
  wiped replica disks.
- 14 take the quorum away, part the leader from the feed or two replicas, fill one or two coordinator disks, wipe a node
  of each role, damage files that a wiped replica then copies, corrupt block packets, flood a replica, stop nodes,
  or kill everything.

| | A | B | C | D | E | F | G | H |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Commit | `5173290` | `1b98777` | `dc38ced` | `dc38ced` | `c05c37c` | `c05c37c` | `ffd703e` | `ffd703e` |
| Mode | lease | confirm | lease | confirm | lease | confirm | lease | confirm |
| Seed | 61873 | 29054 | 947201 | 355108 | 118342 | 664019 | 402917 | 783560 |
| Cores | 4 | 5 | 5 | 4 | 5 | 8 | 6 | 6 |
| Answers equal to the model | 630,320 | 455,931 | 631,240 | 326,063 | 612,253 | 496,689 | 597,994 | 473,029 |
| Tips, branch switches | 1,556, 131 | 1,564, 116 | 1,670, 119 | 1,827, 127 | 1,476, 96 | 1,491, 96 | 1,499, 114 | 1,603, 125 |
| P3: last answered request, after the cut | 1.17 s | none | 1.15 s | none | 1.15 s | none | 1.14 s | none |
| Slowest reply of a running replica | 1.18 s | 0.79 s | 0.95 s | 1.34 s | 0.81 s | 0.97 s | 0.94 s | 0.73 s |
| P4: median and worst of 12 | 1.17, 1.82 s | 0.56, 1.26 s | 1.18, 1.81 s | 0.70, 1.94 s | 1.17, 1.75 s | 0.60, 1.32 s | 1.19, 1.86 s | 0.61, 1.20 s |
| Abandoned tips exported, all intact | 395 | 365 | 338 | 367 | 298 | 290 | 323 | 397 |
| Violations | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |

## Thirteen machines

Eight one-core replicas, three coordinator nodes, the feed and a client each had a virtual machine, with mutual TLS, for
about 11 core-hours. Partitions dropped packets between machines, and power loss dropped unsynced writes. Datagrams sent
every 50 ms between the hosts showed when each fault really began.

| | M1 | M2 | M3 |
| --- | --- | --- | --- |
| Commit, mode, seed | `5173290`, lease, 730211 | `1b98777`, confirm, 190557 | `dc38ced`, lease, 86413 |
| Partitions (one-way), power losses (of everything) | 7 (4), 3 (2) | 5 (3), 3 (2) | 4 (2), 2 (2) |
| Answers equal to the model | 957,853 | 200,611 | 263,368 |
| P3: last answered request, after the cut | 1.10 s | none | 1.27 s |
| P4: faults timed, worst | 7, 1.78 s | 5, 1.42 s | 3, 2.03 s |
| Every replica back after a power loss of everything | 11.6 s; **never** | 8.8 s; 11.0 s | 8.5 s; 8.6 s |
| Abandoned tips exported, all intact | 344 | 160 | 136 |

The last power loss of each run brought all three coordinator nodes back with disks 10 s old. In M1 the check had not
synced its backups, so all three logs came back empty, and the fleet refused as documented. M2 and M3 took their tips back
from the replicas. Nothing else was reported.

## Old disks

These six runs came from reading `RollCall` for cases that it would miss. In each, everything is killed, all three
coordinator disks go back, and the replicas that know better start late. There are five replicas, under leases.

| Commit | The replicas that start first | The rest follow after | Result |
| --- | --- | --- | --- |
| `5173290` | 2 with old disks | 12 s | **2,181 observations of a tip 33 blocks back.** The roll call gave up after 4 s. |
| `5173290` | 3 with old disks | 2 s | Kept, though nothing in the code ensures it |
| `dc38ced` | 2 with old disks | 12 s | Kept: the roll call no longer gives up |
| `dc38ced` | 3 with **good** disks, cut off for the last 6 s | 15 s | **6,984 observations of older tips.** Epochs were used twice, and a tip served meanwhile could no longer be exported once the newer chain was adopted. |
| `dc38ced` | 1 with a disk older than the backup, made while 2 were present | 15 s | Kept: it served nothing |
| `dc38ced` | The same, with a disk as new as the backup | 15 s | **3,279 observations of a tip 127 blocks back** |

The roll call takes every tip to have reached half of the fleet that the old log knew. But once replicas are gone, a tip
needs only `--min-copies`, and the fleet may have grown since. No running node knows better in those cases. Only waiting
for nearly all replicas would close the first, at a cost after every outage. So after restoring coordinator disks, start
every replica before the coordinator nodes.

## The soak

`tipfleet chaos --power-loss --seed 5820417 --duration 31m` ran `1b98777` on 8 cores, under leases: 181 episodes and
5,611,234 answers. P1, P2 and P5 were kept. **P3, P4 and `SERVICE` were reported broken.**

After two of seven power losses of all or nearly all nodes, replicas kept ten requests waiting for 2.0 to 2.7 s, and
11,218 requests failed despite retries while the fleet should have served. Nine cold JVMs shared the cores, and the
replicas were serving while their warm-up, which took 19 to 33 s, still ran.

To see whether that was new, a fresh fleet lost power eight times in a row, on each of two sets of 8 cores:

| | `72ca673` | `c05c37c` |
| --- | --- | --- |
| Serving after the last node's start | 9.6 to 14.3 s | 5.2 to 8.7 s |
| Slowest refusal | 0.98 s | 1.47 s |
| Refusals as `overloaded` | 0 | 1,843 |
| Violations in 16 restarts | 0 | 0 |

So replicas now return sooner and colder, but this did not reproduce the failure. The soak's two bad restarts were also
its slowest, so other work on the machine may have had a part; that was not measured. On real machines, with a core for
each replica and a lighter load, no reply took a second.

### False alarms for P4

All seven lay in an outage of the feed, and by the replicas' logs none held the block until the feed was back. The checker
had set aside three of the five logs for the whole run, as it does when a clock step is followed by any later restart. It
then assumed that those three held each block after 2 s. Given the same record without the clock steps, in none of which
a replica started, it uses all five logs and finds P4 kept. Over 69 faults, a replica let go after 0.98 s at the median and
1.67 s at worst.

Since `c1ca68e`, the assumed 2 s begin only after a time in which the tip may wait. That checker finds P4 kept in the same
record, and reports P3 and `SERVICE` as before. To see whether it had become lax, six held tips were planted in made-up
records, each with all five logs and with only two:

| The tip is held | `c05c37c` | `c1ca68e` | `7d69c97` |
| --- | --- | --- | --- |
| 6 s, with no fault | caught | caught | caught |
| 6 s, from 3 s after an outage of the feed, or from its end | caught | caught | caught |
| 6 s, from the return of a quorum | caught | caught | caught |
| 10 s, and the feed dies after 3 s | caught | caught | caught |
| 10 s, and the feed dies after 1.5 s | caught | **missed with two logs** | caught |

`7d69c97` ends the excuse once any replica's log shows the block. The first soak's record was gone by then. With logs set
aside, the checker still guesses 2 s for an import; with all of them, neither change has any effect.

### Memory, threads and descriptors

Each cell is the highest sample of any node in that role, in each sixth of the soak.

| | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| Replica: anonymous MiB | 312 | 329 | 326 | 322 | 329 | 354 |
| Replica: threads | 57 | 59 | 62 | 63 | 62 | 60 |
| Replica: descriptors | 1,837 | 2,826 | 3,200 | 3,219 | 3,225 | 3,227 |
| Coordinator: anonymous MiB | 199 | 196 | 196 | 192 | 222 | 187 |
| Coordinator: threads | 44 | 46 | 45 | 44 | 46 | 44 |
| Coordinator: descriptors | 85 | 84 | 84 | 83 | 85 | 84 |
| Feed: anonymous MiB | 306 | 456 | 319 | 442 | 454 | 450 |
| Feed: threads | 47 | 48 | 47 | 47 | 47 | 47 |
| Feed: descriptors | 105 | 106 | 106 | 107 | 106 | 103 |

A replica's descriptors rise until its cache of 2,048 block files is full. No process lived longer than 302 s, so this
shows that little grows across restarts, and would miss a slow leak.

## The soak again

Since `ffd703e`, a replica joins after 2,000 rounds of its warm-up or 9 s, where it waited 5 s. The rule only delays a
replica's first report, so it cannot change an answer. No test covers it, and a starved replica still joins cold after 9 s.

The same command ran `ffd703e` once, on 8 cores, while other work kept the whole machine 6 to 93% busy.
**It kept every promise**, by its own checker and by that of `7d69c97`.

| | `1b98777` | `ffd703e` |
| --- | --- | --- |
| Episodes, answers | 181, 5,611,234 | 195, 5,813,099 |
| P3: requests kept waiting for over 2 s | 10 | 0 |
| Requests that failed while the fleet should have served | 11,218 | 0 |
| Refusals as `overloaded` | 17,507 | 769 |
| Serving after seven power losses of all or nearly all nodes | 6.5 to 14.5 s | 6.0 to 9.5 s |
| Longest warm-up | 33 s | 22 s |
| P4: faults timed, median and worst | 69, 0.98 and 1.67 s | 83, 0.98 and 1.63 s |

One pass does not prove the cure: the failure had not shown in 16 restarts before the change either, and the machine's other
load differed. Again only two of the five replicas' logs were used.

## Changes to tests and checkers since `72ca673`

| Change | Verdict |
| --- | --- |
| P4 by the replicas' logs | True to P4, which lets the tip wait while most replicas lack a block. Stricter for quick fleets and slow ledgers. **Laxer** for slow imports: 15 s, where it was 5 s. It also excuses the wait for a lower branch, which is not one of P4's three reasons. A pass is therefore not comparable with an earlier failure. It raised the false alarms above. |
| `ReplicaRecoveryIT` | Stricter on the log, and true to P5 in expecting the tips back. **Weaker** in that no real process is now seen to refuse with `epoch_regressed`; only `ReplicaSessionTest` covers that. |
| `StoreDamageTest`, the digest case removed | Fair. The relay is the only way in for received bytes, and `RelayTest` covers a corrupt chunk. Runs A to H corrupted real packets and got no wrong answer. |
| `StoreDamageTest`, the bit flipped at a half | As strict: it must still see a refusal, one report and a rebuild. |
| `WarmUpTest` | **Weaker**: nothing now checks that a failed warm-up ends quietly. |
| `OldDisksTest`, the lone replica | Stricter for P5. The fleet now refuses where it once served, which `SERVICE` allows below half. |
| `OverloadTest`, `FeedNodeTest`, `FrontDoorIT`, `CoordinatorFaultsIT`, `UpFleet`, `LoadIT` | The same assertions, with an injected clock, waits for conditions, or the quick compiler. |
| Both read modes, the simulation, Raft's random faults, `StoreModelTest` | Stricter. A new kind of fault changes what each of Raft's seeds plays. |

## What the earlier check taught

It found no violation in seven runs on one machine, up to `b524cf6`, and its soak on 8 cores passed six restarts of
everything. It never gave more than one coordinator node an old disk, and its own recorder had no partitions. It showed
that a soak which restarts nodes hides slow leaks: in 7 minutes without restarts, a replica grew from 333 to 391 MiB. It
also saw a coordinator node end on a full disk, which is mended.

## Not checked

- Full-size blocks, more than 8 replicas, 5 coordinator nodes, and every figure for speed.
- `ffd703e` on real machines, and a soak under `confirm`. The six runs with old disks were not repeated; the roll call has not changed since.
- The balancers, the Ethereum follower, `eth_getLogs`, caching and the size limits.
- Drifting or frozen monotonic clocks, slow disks and torn sectors.
