# The final check, by a second model

This is model-checked work. A second model, which wrote none of the product, recorded what clients sent and got while nodes failed,
and held the record against each promise. The last code checked is `24d1ef5`. The check began on 0.3.0 and led to changes, so runs were on these commits:

| Commit | Differs from the one before by |
| --- | --- |
| `804e7ef` | Release 0.3.0 |
| `1ce3db0` | Half of the replicas must know of each tip; `--fleet-size`; less garbage from old block files |
| `18074e4` | A hole in that rule closed; one `malloc` arena |
| `f58098a` | Two classes of the benchmark. The jars are otherwise equal, by checksum |
| `24d1ef5` | The answer cache shrinks; one arena only for `tipfleet replica` on several cores; alarms; `up` drains what it drops |

**On `24d1ef5`, none of 20.3 million answers was wrong, older than an earlier one, or given by a cut-off replica. That leaves out six restores and rollbacks that were aimed at known gaps. Each moved the tip back.**

| Finding | State |
| --- | --- |
| [Three rollbacks](#restored-and-rolled-back-disks) moved the tip back in 0.3.0, and were said to be unavoidable | They were violations, and avoidable. One is fixed, and two are fixed where `--fleet-size` is right, as `up` sets it. |
| Plain copies did too, in a grown fleet with a wiped feed | Fixed, unless `--fleet-size` is set too low. |
| The first fix let drained replicas stand in for those that knew better | Fixed in `18074e4`. |
| The coordinator and the feed go back, and so does a replica that knew better; or the others were drained since; or the fleet's size is missing or stale | **The tip still goes back**, which P2 and P5 forbid as written. |
| [The fixes cost service](#what-the-fixes-cost) | **Stands**, and is stated. The tip now waits while most replicas are dead. After some restarts the fleet refuses, for a reason that P4 does not list. |
| [Memory, threads and descriptors](#memory-threads-and-descriptors), with both of a replica's caches full | Level in seven of eight cases, after a fix to the replica's answer cache. **The coordinator under `confirm` missed the limit**: its resident memory rose by 0.29 MiB a minute, against 0.25. |

## What is promised

| | Promise | Stated in |
| --- | --- | --- |
| P1 | Every answer names its block, has the same bytes everywhere, and equals a model. Refusals and malformed requests name none. | [promises](../docs/promises.md) |
| P2 | No request gets an older block than one already answered, across REST, JSON-RPC, the stream and `?wait=tip`. | promises |
| P3 | A cut-off replica refuses, promptly and in the stated form: at once under `confirm`, within 2 s under leases. | promises |
| P4 | A failed or stuck replica stops holding the tip within 3 s, and the tip catches up within 5 s, even if the leader fails too. | promises |
| P5 | A tip is never lost or moved back, and an abandoned one can be exported. | promises |
| Service | With a quorum and half the replicas, the fleet is never silent for 3 s. Healed nodes return, and none ends by itself. | promises |
| Resources | Memory, threads and descriptors are bounded. | [storage](../docs/storage.md#bounds) |
| Gateway | The promises hold through it, and it hides refusing, dead and paused replicas. | [gateway](../docs/gateway.md) |
| Pages | A cursor works on any replica with no gap or repeat, and gets 409 once its block is abandoned. | [API](../docs/api.md) |
| Stream, caching | `fork` precedes each switch and names the common ancestor; `Last-Event-ID` resumes. A 304 names the present tip. | API |
| JSON-RPC | A batch is answered from one tip. | [Ethereum](../docs/ethereum.md) |
| Feed | Posting a known block again never moves the head. A wiped feed carries on. | [publishing](../docs/publishing.md) |
| Restores | One old coordinator disk recovers by itself. If most are copies, the leader waits for the feed and every replica. If most nodes have restarted, it waits for most replicas and a witness. | [a quorum of replicas](quorum-of-replicas.md) |
| Upgrades | The data of 0.1.0, 0.2.0 and 0.3.0 opens, and nodes can be upgraded and taken back one at a time. | [operations](../docs/operations.md) |

## Method

The publisher, recorder, model and checker are Python scripts that share nothing with the project, and are not kept in it. They post a
JSON block every 250 ms, most with about 60 transactions. About one in eleven forks 1 to 6 deep or returns to an
abandoned branch. Clients on one clock send some 2,400 requests a second, to each replica, ready or not, and through the gateways.
They also pipeline, follow cursors, resume streams and leave without their answers. At the end, the whole chain and a sample of
abandoned tips are exported and compared. No run lost one.

On one machine, each of 5 replicas, 3 coordinator nodes, the feed and 2 gateways has its own network namespace. Nodes use mutual TLS and
an ext4 volume each, and a power loss drops unsynced writes. A run had 8 cores of a virtual machine, often with a shared disk, so times are upper figures.

P4 has two rules. Clients must see the first block published after a fault within 3 s of the fault. And by 5 s they must see the newest
block that the feed accepted within 4 s. Neither is applied while most replicas are dead or the feed is down.

Fourteen errors were planted in a clean record of `24d1ef5`, one at a time, and each was reported. They include one added space, a stale tip 0.1 ms
after a newer one, a missing `fork` event, a slow refusal, answers while cut off, and a held tip.

### Mistakes in the check

| Mistake | What was done |
| --- | --- |
| The grown fleet's script could stall before its restore. | The newcomers now copy history while the ledger is quiet. Every restore also reports how many tips it put at risk. |
| `up` of 0.1.0 first ran on a machine without HAProxy, so its balancer's port was closed and 3,430 refused connections were flagged. | The same seed and rule ran where HAProxy is installed, with no alarm. |
| At minute 29 of a soak, 0.3.0's replica was called not level. | That was before the rule allows a verdict. At minute 46 it passed. |

## The runs

On `24d1ef5`:

| Run | Mode, seed | Answers | P4: faults, worst by each rule | P3: last answered request, after the cut | Slowest refusal: replica, gateway | Alarms |
| --- | --- | --- | --- | --- | --- | --- |
| Soak, 54 min, 315 episodes | lease, 5127740 | 6,261,725 | 170, 2.36, 4.28 s | 1.16 s | 0.72, 1.29 s | 0 |
| Soak, 50 min, 287 episodes | confirm, 4409186 | 5,421,455 | 156, 1.65, 4.25 s |  | 1.02, 1.42 s | 0 |
| 13 machines | lease, 3370912 | 494,156 | 8, 1.62, 4.22 s | 1.12 s | 0.73, 1.02 s | 0 |
| 13 machines | confirm, 3485560 | 423,063 | 8, 1.28, 4.37 s |  | 0.73, 1.22 s | 0 |
| Lower forks | lease, 7188264 | 731,934 | 24, 1.86, 4.08 s | 1.16 s | 0.70, 1.44 s | 0 |
| Lower forks | confirm, 6203918 | 682,034 | 24, 1.38, 4.05 s |  | 0.71, 0.45 s | 0 |
| Storm | lease, 6190455 | 538,471 |  | 1.15 s | 0.84, 1.62 s | 0 |
| Storm | confirm, 6214772 | 400,931 |  |  | 1.08, 1.76 s | 0 |
| 27 rollbacks of volumes | both | 1,189,323 |  |  | 0.88, 1.63 s | 0 |
| 11 restores from copies | both | 419,924 |  |  | 0.81, 1.02 s | 0 |
| 17 outages, and restarts without the feed or replicas | lease, 61010 | 620,227 |  | 0.08 s | 0.73, 1.02 s | 0 |
| Most replicas dead, rebuilding or new | both | 358,282 | 12, 2.52, 4.30 s | 1.06 s | 0.99, 1.19 s | 0 |
| Hung, full and damaged disks | confirm, 61013 | 339,806 | 7, 1.29, 4.04 s |  | 0.77, 0.73 s | 0 |
| Five coordinator nodes | lease, 61017 | 363,598 | 9, 2.53, 4.11 s | 1.09 s | 0.86, 1.02 s | 0 |
| Four replicas | confirm, 71012 | 173,459 | 2, 1.23, 4.04 s |  | 0.70, 1.24 s | 0 |
| Two replicas | lease, 71005 | 55,870 |  |  | 0.40, 1.01 s | 1 |
| From 0.3.0 node by node, back, and all at once | confirm, 71004 | 585,835 | 3, 1.30, 3.96 s |  | 0.70, 1.01 s | 0 |
| The same from 0.2.0 | lease, 61009 | 603,245 | 3, 2.07, 4.05 s |  | 0.57, 1.35 s | 0 |
| The same from 0.1.0 | confirm, 61014 | 518,831 | 3, 1.30, 4.00 s |  | 0.59, 1.01 s | 0 |
| `up` on the folder of a killed 0.1.0 | lease, 71011 | 78,579 | 2, 1.04, 3.86 s |  | 0.37, 0.03 s | 0 |

The one alarm is the [fleet of two](#what-the-fixes-cost). Earlier commits raised none in four more soaks: 46 and 29 minutes on `804e7ef`, and 52 and 36 on `18074e4`, with
18.1 million answers. Nor did `f58098a` on 13 machines.

- **A soak** kills, pauses and cuts off replicas, one way too, often with the leader. It takes the quorum away, cuts off gateways, and gives
  nodes wiped and old disks. One replica, one coordinator node, one gateway and the feed never restart. The rest lose power together about every three minutes.
  Replicas get wiped and old disks only in the first 15 minutes, since a rebuild takes longer as history grows.
- **The 13 machines** were virtual: seven one-core replicas, three coordinator nodes, the feed, a gateway and a client. Each run had nine
  partitions, three of them one way, with lower forks during the first seven. One replica lost power, and then the whole fleet did, twice. After the second time, the coordinator's files went back
  without a trace, and the four replicas that knew best started 29 s late. Datagrams between the hosts showed when each fault began.
- **Lower forks** come from 1 s before to 3.9 s after a fault, and the ledger stays below the tip until 5.6 s. It creeps up, steps down, flips between siblings or stops.
- **A storm** drops 5% and 25% of all packets. Then every node fails on a schedule of its own, and coordinator nodes come back from any earlier backup.
- **Bad disks** hang or are full for 6 or 7 s, under a replica, the leader, a follower or the feed. Bits are flipped in one replica's block files, tables, settled log and chain.

All runs on other machines took 25 core-hours.

## Restored and rolled-back disks

Some replicas carry the tip on alone, everything loses power, and the coordinator's disks go back. The replicas that know nothing later start first.
A count is of observations of an older tip.

| Case | Before | On `24d1ef5` |
| --- | --- | --- |
| Copies made with `cp -a`, `cp -r` or `tar`; with a lagging or wiped node, old replica disks, an election, a second power loss or a grown fleet | Kept | Kept |
| Volumes are rolled back, and the feed is on its own folder, late, last, wiped, older or newer | Kept | Kept, also with `--min-share 0` |
| The feed goes back to the same moment; three of five were away | **6,469** on `9d03457` | Kept: the other two make no tip |
| The same, but two were away; with an election, a second restart, a wiped replica, or a drain that was undone since | | Kept |
| The same; two were drained before the snapshot, and a third died after it | **11,671** on `1ce3db0` | Kept |
| Two replicas joined after the snapshot, the others' disks go back too, and the feed is late | **11,419** on `9d03457` | Kept with `--fleet-size`. **12,521** without |
| The same, and the feed is wiped | **16,958** on `9d03457` | Kept with it. **14,718** without |
| Three joined a fleet of two, and the feed goes back to the same moment | **13,297** on `804e7ef` | Kept with it. **12,083** without |
| Three joined a fleet of two; the coordinator comes from plain copies, and the feed is wiped | **10,453** on `804e7ef` | Without it, the fleet refuses until it is given. **11,960** if it still says 2 |
| The feed goes back to the same moment; three were drained after the snapshot | | **6,401** |
| The feed goes back to the same moment, and so does one of the three that carried on | | **3,818** |

In the last two the ledger went on meanwhile, so blocks got second epochs and epochs second blocks. No body differed from the model. After the drains, the two replicas that knew better stayed out, as the
operations page then said. In every case the chain and the sampled abandoned tips could still be exported from some replica.

### Are they violations?

Yes, all six. P5 says that wiped and old disks never move the tip back, and sets no limit on how many. No design can meet that without a limit, since every disk may go back at once. What matters is which cases a design could avoid.

| Case | Could a design keep P2, P4 and P5? | Evidence |
| --- | --- | --- |
| The feed goes back too, and a minority made the tips | Yes. P4 lets the tip wait while most replicas lack a block. | Measured: 0.3.0 kept the tip with `--min-copies 3`, and `24d1ef5` does by default. |
| The fleet has grown | Yes, with its size kept outside the volumes. But `--fleet-size` is optional, and a stale one is worse than none. | Measured, above. |
| Drains after the snapshot | Yes, with the replicas' names kept outside the volumes, or with no drain below a majority. A count is not enough. | Argued. The running nodes' disks are those of a power loss in which two replicas died. |
| A replica that knew better goes back too | Not while two dead replicas of five may stop neither the tip nor a restart. Three make a tip and three restart the fleet, and they may share only the one that went back. | Argued. A larger quorum only moves the limit, and lets fewer dead replicas stop the fleet. |

### What the fixes cost

No disk goes back here.

| Event | Result |
| --- | --- |
| The feed, one coordinator node and two replicas of five lose power, are paused or are cut off together | No gap |
| Coordinator nodes restart in turn, with the feed and two replicas down | No gap |
| Three of five replicas are wiped and can fetch nothing; or four empty ones join three | The tip moves on |
| Three of five are dead, paused or cut off | Reads go on, but **the tip waits** until one returns or is drained. In 0.3.0 it moved on |
| Most coordinator nodes restart; the feed is up and two replicas of five are dead, or the feed is down or wiped and one is | Serves |
| The same, with the feed down or wiped and two of five dead | **Refuses** until the feed is back on its folder, or a fourth replica is |
| The same, with the feed up and two of four dead | **Refuses** until a third is back |
| One of two replicas is dead, a block waits for it, and the coordinator restarts | **Refuses** until the dead one is drained |

Each refusal had the alarm `replicas_unheard`, and ended within 1.3 s once the node listened or the drain was made. The waiting tip is within P4's words, if dead replicas count among
"most replicas". The refusals are safe, but dead replicas there stop a fleet that has a quorum and the tip's copies. That keeps P4 only if a restarted coordinator counts as not caught up.

## Memory, threads and descriptors

A replica's memory cannot be judged until its 256 MiB block cache and its 2,048 open block files are full. So the soaks' first 1,400 heights add 2,400 new accounts each, and later ones 400. Their blocks have 2.5 times the usual transactions.
One replica gets up to 2,500 more look-ups a second, unrecorded, spread evenly over all history. Both caches were full by minute 11 under leases, and by minute 13 under `confirm`.

The rule was written down before any result. Its window starts 5 minutes after both are full, and must last 30 minutes. A node is level if all four hold:

| | Limit |
| --- | --- |
| Resident memory, anonymous and shared | 0.25 MiB a minute: the Theil–Sen slope of each minute's median, over the last 30 |
| What `malloc` has handed out | 0.10 MiB a minute, likewise |
| Threads | The highest in the window's last third is at most 2 above the highest before |
| Descriptors | The last third's median is at most 10, or 2%, above the first's |

On `24d1ef5`, with the median resident MiB of each ten minutes. Threads are each ten minutes' highest and descriptors their median, from minute 20.

| Node | 10 | 20 | 30 | 40 | 50 | Slope | Slope of `malloc` | Threads | Descriptors | Level |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Replica, lease | 502 | 565 | 569 | 569 | 570 | 0.03 | 0.02 | 65 to 66 | 2,201 to 2,205 | Yes |
| Coordinator, lease | 498 | 506 | 476 | 415 | 445 | -0.27 | 0.03 | 50 | 89 | Yes |
| Feed, lease | 573 | 591 | 597 | 597 | 597 | 0.00 | 0.05 | 45 | 96 to 97 | Yes |
| Gateway, lease | 648 | 650 | 651 | 652 | 652 | 0.00 | 0.02 | 32 | 131 to 140 | Yes |
| Replica, confirm | 386 | 554 | 558 | 562 | 561 | 0.10 | 0.09 | 64 to 65 | 2,218 to 2,223 | Yes |
| Coordinator, confirm | 720 | 733 | 736 | 738 | 744 | 0.29 | 0.07 | 49 to 50 | 89 | **No**: resident |
| Feed, confirm | 572 | 592 | 599 | 600 | 601 | 0.09 | 0.05 | 44 to 45 | 97 | Yes |
| Gateway, confirm | 655 | 663 | 664 | 665 | 665 | 0.04 | 0.04 | 32 | 176 to 181 | Yes |

The coordinator under `confirm` went from 735 to 746 MiB in its last 25 minutes. Its heap stayed at 485 MiB, and `malloc` had 36 to 38 in use and some 230 free. The rise was outside the heap, so we take it for free memory
that `malloc` keeps, but did not prove that. The run was not repeated. Under leases the coordinator's slope is negative because its heap shrank.

Earlier commits:

| Commit | The replica under leases | Cause |
| --- | --- | --- |
| `804e7ef` | Level by the rule, but it swung between 613 and 692 MiB. | Each query thread's `malloc` arena kept room for the whole block cache. With one arena, free space fell from 690 to about 30 MiB. |
| `18074e4` | **Not level**: 0.66 MiB a minute, from 569 to 605. | A heap dump showed each query thread's answer cache at 8 to 12 MiB, nearly empty. It grew whenever a fault held the tip, and never shrank. |

Two things are not shown. The replica's old generation still gathers about 1 MiB of garbage a minute, inside 80 MiB that are resident from the start, and the soaks ended before its first full collection.
And only `tipfleet replica` on several cores gets one arena, so replicas under `up` should swing as 0.3.0's did.

## Changes to tests and checkers since 0.3.0

`tipfleet check` and the simulation's `Promises` are unchanged.

| Change | Verdict |
| --- | --- |
| `BackupsIT`: its five cases first restart the coordinator with `--min-share=0` | The same assertions. Their two replicas could not carry on by default, so they now test a setting. Four new cases use the defaults. |
| `OldDisksTest`, `RestoreTrial`: no quorum, and a fleet size of 1 | The same workloads and assertions, but **no longer the defaults**. By default, a restore with a wiped feed and no size refuses, where these require service. `RestoreTrial.AsDeployed` and `QuorumTest` cover the defaults. |
| `BlockStoreTest`: open descriptors | **Laxer** in place: from 1 to the limit, where it was exact. A new case has the exact count, and says which files stay open. |
| `PlantedBug` | Three more. One moved with the line that it changes. |
| `QuorumTrial` | Added. It first had no drains, and so missed the hole in `1ce3db0`. It has no drains after the snapshot and no old replica disks, which are the cases that fail. |
| `QuorumTest`, `AnswerCacheTest`, a case in `MemoryFileTest` | Added. |
| `RollCallTest`, `FetcherTest`, `SimulationTest`, `StragglerStudy` and the tests' helpers | New arguments or moved code, and the same assertions or more. |

## What earlier checks taught

- The check of 0.1.0 found no violation in 5.6 million answers of its main runs. Its findings came from reading the roll call for cases that it
  would miss: old disks on every coordinator node moved the tip back in three ways. So did most findings since.
- One of its soaks kept ten requests waiting for over 2 s, just after restarts of the whole fleet, when replicas served while still cold. The warm-up was changed,
  and the same soak then passed once. That soak also raised seven false alarms for P4, and the first fix was too lax, which planted errors showed.
- The check of 0.2.0 had no wrong answer in 10.4 million. Restores of drained and grown fleets moved the tip back, a random mix of backups ended a healthy
  node, and a gateway refused slowly under packet loss. All were fixed.
- The check of 0.3.0 had none in 12.5 million, on `a5b495f`. Lower forks had made 0.2.0 late after 12 of 24 faults, and rolled-back volumes moved its tip back; the feed became a witness, at the third attempt.
  After a rollback the last tip could return under a later epoch, which the promises still allow.
- It also saw a replica grow by 4 MiB a minute, which was the block cache filling. Behind that, closed block files filled the old generation, which `9d03457` collects.
  A soak that restarts every node hides slow leaks, and one rise can hide another.
- Twice, the promises said that no node could see a case, and one could. Then they said that three cases could not be closed, and they could. That two states look alike proves little if a design can avoid reaching one of them.
- Fleets that shared their cores took up to 103 s to serve and 3.0 s to refuse. P3 and P4 assume processor time.

## Not checked

- Full-size blocks, more than 7 replicas, floods of connections, and every figure for speed.
- Memory beyond 54 minutes, on one core, or under `up`.
- Replicas that retire after 1,000 tips, and `up` with another number of replicas. Only the project's own tests cover them.
- These cases of the last check were not repeated: snapshots with blocks that are not yet the tip, backups of a history that was given up outside the storms, and restores while replicas keep running.
- Clock steps, drifting or frozen clocks, torn sectors, and a machine that is resumed with its memory.
- HAProxy, nginx, the gateway's `--urls-file` and `--share`, the Ethereum follower, `eth_getLogs` and the size limits.
