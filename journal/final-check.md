# The final check, by a second model

This is model-checked work. A second model, which wrote none of the product, recorded what clients sent and got while nodes failed,
and held the record against each promise. The last code checked is `3a39e88`. Local runs had 6 or 7 cores of their own on a 32-core
machine whose disk and other cores were shared, so times are upper figures.

**On `3a39e88`, none of 10.4 million answers was wrong, older than an earlier one, or given by a cut-off replica. The check as a whole is not clean:**

| Finding | State |
| --- | --- |
| [A replica's memory](#memory-threads-and-descriptors) rose by about 4 MiB a minute to the end of all four soaks | **Open.** It may be a cache that is still filling: [a later run with no faults](level-memory.md#small-blocks) levelled off. |
| [The tip caught up 5.5 s after one fault](#the-one-alarm-for-p4) of the 170 timed in the soaks | **Stands.** It was waiting for a lower branch, as [P4](../docs/promises.md) allows here. |
| [A rolled-back volume snapshot](#restored-coordinator-disks) moves the tip back | **Open**, and stated in the promises, with two remedies that both worked. |
| Two other restores moved the tip back, and a third ended a healthy coordinator node | Fixed. The same scripts and seeds now pass. |
| Under 25% packet loss, five refusals by a gateway took 2.05 to 2.17 s | Fixed. With the same seeds, the slowest took 1.68 s. |

## What is promised

| | Promise | Stated in |
| --- | --- | --- |
| P1 | Every answer names its block, has the same bytes everywhere, and equals a model. Refusals and malformed requests name none. | [promises](../docs/promises.md) |
| P2 | No request gets an older block than one already answered, across REST, JSON-RPC, the stream and `?wait=tip`. | promises |
| P3 | A cut-off replica refuses, promptly and in the stated form: at once under `confirm`, within 2 s under leases. | promises |
| P4 | A failed replica stops holding the tip within 3 s, and the tip catches up within 5 s, even if the leader fails too. | promises |
| P5 | A tip is never lost or moved back, and an abandoned one can be exported. | promises |
| Service | With a quorum and half the replicas, the fleet is never silent for 3 s. Healed nodes return, and none ends by itself. | promises |
| Gateway | The promises hold through it, and it hides refusing, dead and paused replicas. | [gateway](../docs/gateway.md) |
| Pages | A cursor works on any replica with no gap or repeat, and gets 409 once its block is abandoned. | [API](../docs/api.md) |
| Stream | `tip` is the body of `/v1/tip`; `fork` precedes each switch and names the common ancestor; `Last-Event-ID` resumes. | API |
| Caching, overload | A 304 names the present tip. Overload ends in a refusal, never in a wrong answer. | API |
| JSON-RPC | A batch is answered from one tip. | [Ethereum](../docs/ethereum.md) |
| Feed | Posting a known block again never moves the head. A wiped feed carries on. | [publishing](../docs/publishing.md) |
| Restores | One old coordinator disk recovers by itself. If most are copies, the leader waits for the feed and every replica. | [coordinator](../docs/coordinator.md) |
| Upgrades | Release 0.1.0's data opens, and nodes can be upgraded and taken back one at a time. | [operations](../docs/operations.md) |

## Method

The publisher, recorder, model and checker are Python scripts that share nothing with the project, and are not kept in it. They post a
JSON block every 250 ms, most with about 60 transactions and a few with 2,400. About one in eleven forks 1 to 6 deep or returns to an
abandoned branch. Clients on one clock send some 2,400 requests a second, to each replica, ready or not, and through the gateways.
They also pipeline, follow cursors, resume streams and leave without their answers. At the end, the whole chain and a sample of
abandoned tips are exported and compared.

On one machine, each of 5 replicas, 3 coordinator nodes, the feed and 2 gateways has its own network namespace. Nodes use mutual TLS and
an ext4 volume each, and a power loss drops unsynced writes. P4's time runs from the fault until a client sees the first block
published after it, or a newer one.

Fourteen errors were planted in a clean record, one at a time, and each was reported. They include one added space, a stale tip 0.1 ms
after a newer one, a missing `fork` event, a slow refusal, answers while cut off, and a held tip.

No run that broke a promise was repeated to get a pass. Three runs were cut short by mistakes in the scripts. One rule was wrong: it forbade
events on an open stream while the gateway could hear replicas but not send to them, and so flagged nine events in the first two soaks.
It was narrowed to leave out that case alone. The same records then passed, and the planted errors were still caught.

## The runs on `3a39e88`

| Run | Mode, seed | Answers | P4: faults, median, worst | P3: last answered request, after the cut | Slowest refusal: replica, gateway | Alarms |
| --- | --- | --- | --- | --- | --- | --- |
| Soak, 31 min, 172 episodes | lease, 4471920 | 3,683,691 | 89, 1.17, 2.20 s | 1.15 s | 0.70, 1.39 s | [1](#the-one-alarm-for-p4) |
| Soak, 32 min, 157 episodes | confirm, 6018847 | 3,452,202 | 81, 0.61, 1.42 s | none | 0.72, 1.42 s | 0 |
| 13 machines | lease, 352816 | 370,037 | 6, 1.72, 2.17 s | 1.08 s | 0.21, 1.02 s | 0 |
| 13 machines | confirm, 806135 | 250,792 | 7, 0.94, 1.25 s | none | 0.71, 1.29 s | 0 |
| Storm | lease, 771203 | 611,195 | | 1.18 s | 0.90, 1.64 s | 0 |
| Storm | confirm, 150988 | 554,103 | | none | 0.79, 1.68 s | 0 |
| Twelve restores, in four runs | both | 534,978 | 1, 0.48 s | | 0.90, 1.11 s | 0 |
| From 0.1.0 node by node, back, and all at once | lease, 90417 | 608,391 | 3, 1.93, 1.94 s | | 1.00, 1.03 s | 0 |
| `up` on the folder of a killed 0.1.0 | lease, 43 | 73,286 | 2, 1.06, 1.09 s | | 0.31, 0.05 s | 0 |
| Floods of 200 to 9,000 connections, at a replica and a gateway on one core | lease, 36 | 299,402 | | | 1.37, 1.94 s | 0 |

- **A soak** kills, pauses and cuts off replicas, one way too, often with the leader. It takes the quorum away, cuts off gateways, and gives
  each role wiped and old disks. One replica, one coordinator node and one gateway never restart; the rest lose power together about every three minutes.
- **The 13 machines** were virtual: seven one-core replicas, three coordinator nodes, the feed, a gateway and a client. Each run had six or eight
  partitions, four of them one way, and two power losses of the fleet. After the second, the coordinator came back from backups, and the two replicas
  that knew best started 21 s late. The fleet served 7 to 22 s after its last node's start. Datagrams between the hosts showed when each fault
  really began, with clocks within 24 ms. All five runs on machines took 8 core-hours.
- **A storm** drops 5% and 25% of all packets. Then every node fails on a schedule of its own, and coordinator nodes come back from any earlier backup.

Earlier commits had two more soaks (`91cefb5`, 7.2 million answers), three runs on machines, and two runs of
`tipfleet chaos --power-loss --duration 6m` (`a36b2b6`, seeds 8830417 and 2219063, one in each mode, 2.3 million answers). None broke a promise.

Three things were slow, but within what is promised. A wiped replica took up to 81 s to return late in a soak, against a limit of 120 s. A
gateway refused for up to 2 s after its links to all replicas had healed. With 20 or 150 clients on a 26 MB page (`a36b2b6`), refusals
took up to 2.6 s, and a replica closed many connections in mid-answer.

### The one alarm for P4

The check demands that 5 s after a fault, clients see the newest block accepted within 4 s of it. Once they saw it after 5.50 s. A replica
and the leader had been paused. The tip had let go after 1.7 s and caught up. From 3.6 s the ledger forked three times, and its new branch
stayed lower than the tip until 5.3 s. The tip stood still for 2.0 s, though all live replicas held each block within 0.2 s.

So no fault held the tip, and the wait is the one for a lower branch that the promises describe. But it is a fourth reason to wait,
beside a lost quorum, too few copies and most replicas lacking the block. Who reads P4 with only those three must count it as broken here.

### Memory, threads and descriptors

These processes lived through the whole soak. Each cell is the highest sample in an eighth of it. Memory is anonymous and shared, in MiB.

| | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| **Replica: memory, lease** | 313 | 325 | 349 | 367 | 391 | 400 | 409 | 425 |
| **Replica: memory, confirm** | 318 | 335 | 360 | 371 | 378 | 392 | 417 | 437 |
| Replica: threads, lease | 53 | 53 | 61 | 61 | 61 | 65 | 64 | 64 |
| Replica: threads, confirm | 55 | 54 | 54 | 54 | 55 | 58 | 58 | 59 |
| Replica: descriptors, lease | 656 | 1,376 | 2,133 | 2,227 | 2,213 | 2,243 | 2,223 | 2,231 |
| Gateway: memory, lease | 632 | 633 | 640 | 640 | 640 | 641 | 641 | 641 |
| Gateway: memory, confirm | 627 | 636 | 636 | 636 | 637 | 637 | 637 | 637 |
| Gateway: descriptors, lease | 204 | 212 | 186 | 214 | 159 | 191 | 190 | 183 |
| Coordinator: memory, lease | 403 | 408 | 417 | 418 | 418 | 418 | 385 | 369 |
| Coordinator: memory, confirm | 651 | 657 | 664 | 666 | 667 | 668 | 669 | 669 |
| Feed: memory, lease | 545 | 579 | 582 | 593 | 589 | 589 | 594 | 594 |

The gateway had 30 or 31 threads, the coordinator 48 to 50, and the feed 42 to 44. The coordinator had 85 or 86 descriptors, and the feed 97 to 116. A replica's descriptors
rise until its cache of 2,048 block files is full.

**The replica's memory did not level off.** From the twelfth minute to the 29th its heap stayed at 180 MiB, while memory outside the heap and compiled code rose
from 130 to 201 MiB, and from 145 to 203. RocksDB's cache of 256 MiB could account for that: blocks this small fill it slowly, and
[with full-size blocks](level-memory.md) memory was level from the tenth minute. But the tables held under 40 MiB, so most of it would be from tables
that compaction has replaced, and no metric shows the cache's size. A soak of two hours would tell a cache from a leak.

## Restored coordinator disks

Unless a row says otherwise, two replicas carry the tip on alone, everything loses power, and the coordinator's disks go back. The replicas that
know nothing later start first, and the others at least 9 s after.

| Case | First result | Now |
| --- | --- | --- |
| `cp -a`, `cp -r`, `tar`, a copy over the folder, or `cp -p` of the log alone. Also with a lagging or wiped node, old replica disks, an election, a second power loss, or the same backup twice | Kept | Kept |
| Replicas are paused or cut off across the restore; or all keep running; or nodes are restored in turn | Kept (`66dce9b`) | Not repeated |
| The two were drained in the backup, and had returned to service since | **11,716 observations of an older tip** (`a36b2b6`) | Kept since `e25d362` |
| The fleet grew after the backup, and no older replica had heard of it | **14,983** (`a36b2b6`) | Kept since `ff12102`, if the feed has its folder |
| All are restored. Later one node gets a backup of the history that was given up | **One healthy node ended, and the other could not lead** (`ff12102`). A storm had found it. | Kept since `c221c56` |
| Each whole volume is rolled back | **1,716, and 22 epochs used twice** (`e25d362`). All 30 abandoned tips could be exported. In an earlier run, the one replica that was asked lacked two. | Open; not repeated |
| The same, after the documented `touch` | Kept | Kept |
| The same, with `--min-copies 3` of five | Kept (`66dce9b`) | Not repeated |

The promises had said that no protocol could close the two cases that they listed. That was too strong. The feed knew that the fleet had grown, and is now
asked. The rolled-back volume is a trade: the fleet could demand that most replicas hold every tip, and by default does not. What remains truly
cannot be seen: every node that answers agrees with the old log.

The new wait has a price. After a restore, reads now need the feed as well as every replica, which 0.1.0 did not.

## Changes to tests and checkers since 0.1.0

| Change | Verdict |
| --- | --- |
| The checker's rule for clock steps | As strict. It uses more of the replicas' logs, so it guesses less. For blocks that a log cannot vouch for it takes the earlier of the log's time and the assumed 2 s. |
| The simulation's `Promises` | **Laxer** for one block in `RestoreTrial` only: the last tip may return under another epoch and final height. The promises state it. A change of `finalized` at one block is an exception to P1. |
| `ReplicaRecoveryIT`, and the last tip in `OldDisksTest` | True to the new design. **Weaker** in that tips no longer have to come back while the feed is down. The feed has no bytes in either, so the replicas are still their only source. |
| `HeadroomTest` | **Laxer** as a number: 3.8 s for 7 blocks, where it was 2 s for 20. The old test's backlog never shrank, so it described no real transfer. |
| The load client keeps a replica that sent anything during a slow health check | No verdict's limit changed. But the share of replicas that it reports as serving can now be higher, so that figure does not compare with earlier ones. |
| `FrontDoorIT` | Stricter: the 429 must come at once. The check of `/metrics` moved to the two balancers' tests. |
| `WarmUpTest` | Stricter, and covers a failed warm-up again. Its other cases moved to `RehearsalTest`. |
| `OverloadTest`, `DroppedBlockTest`, `StoreDamageTest`, `RecoveryTest`, `WalletsIT`, the rest of `OldDisksTest` | Cases added. One in `OldDisksTest` has a new set-up and the same assertions. |
| Simulated writes of the chain file | They took up to 500 ms. They now take up to 30 ms, but for half of the seeds' hostile phases, so P4's trial does not meet a slow one. |

## What earlier checks taught

- The check of 0.1.0 found no violation in 5.6 million answers of its main runs. Its findings came from reading the roll call for cases that it
  would miss: old disks on every coordinator node moved the tip back in three ways. This time a random mix of backups found one that reading had not.
- One of its soaks kept ten requests waiting for over 2 s, just after restarts of the whole fleet, when replicas served while still cold. The warm-up was changed,
  and the same soak then passed once.
- That soak also raised seven false alarms for P4, because `tipfleet check` had set logs aside. The first fix was too lax, which planted errors showed.
- A soak that restarts every node hides slow leaks. No process in it had lived longer than 302 s.

## Not checked

- Full-size blocks, more than 7 replicas, 5 coordinator nodes, and every figure for speed.
- Damaged files, full disks, stalled imports and clock steps, but for the two runs of `tipfleet chaos` on `a36b2b6`. A restore under a wrong date.
- A grown fleet whose feed has lost its folder too, which the promises list as open.
- HAProxy, nginx, the gateway's `--urls-file` and `--share`, the Ethereum follower, `eth_getLogs` and the size limits.
- Drifting or frozen monotonic clocks, slow disks and torn sectors.
