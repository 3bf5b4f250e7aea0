# The final check, by a second model

This is model-checked work. A second model, which wrote none of the product, recorded what clients sent and got while nodes failed,
and held the record against each promise. The last code checked is `a5b495f`. The check led to three changes, so runs were on these commits:

| Commit | Differs from the one before by |
| --- | --- |
| `b084097` | The feed as a witness, and the shorter wait for a lower branch |
| `9d03457` | A replica collects its heap when it has grown |
| `a5b495f` | A feed that does not remember the tip's block is no witness: one expression |

**On `a5b495f`, none of 12.5 million answers was wrong, older than an earlier one, or given by a cut-off replica. That leaves out three rollbacks that are known to fail.**

| Finding | State |
| --- | --- |
| [The tip caught up late](#lower-forks-after-a-fault) when a lower branch came after a fault | Fixed. Aimed forks made 0.2.0 late after 12 of 24 faults, and now after none. |
| [Rolled-back coordinator volumes](#restored-and-rolled-back-disks) moved the tip back | Fixed where some node that must be heard knows better. That took three attempts. |
| The same, when the feed goes back to the same moment, or the fleet has grown and the feed cannot tell | **The tip still goes back**, which P2 and P5 forbid as written. No running node can see it, and the [promises](../docs/promises.md) say so. |
| [The witness costs service](#what-the-witness-costs) | **Stands**, and is stated. After five kinds of restart that 0.2.0 allowed for, the fleet now refuses until a node returns or is drained. |
| After a rollback, the last tip can return under a later epoch | Stands, and is stated. The bodies were equal. |
| [A replica's memory](#memory-threads-and-descriptors) rose by 4 MiB a minute | It was the block cache. Behind it the heap began to grow, which is fixed, at the price of a pause of 0.1 to 0.2 s. |
| Memory once the cache is full | **Nearly level.** What is allocated stood still, but resident memory rose by 15 MiB in the last half hour measured. |

## What is promised

| | Promise | Stated in |
| --- | --- | --- |
| P1 | Every answer names its block, has the same bytes everywhere, and equals a model. Refusals and malformed requests name none. | [promises](../docs/promises.md) |
| P2 | No request gets an older block than one already answered, across REST, JSON-RPC, the stream and `?wait=tip`. | promises |
| P3 | A cut-off replica refuses, promptly and in the stated form: at once under `confirm`, within 2 s under leases. | promises |
| P4 | A failed or stuck replica stops holding the tip within 3 s, and the tip catches up within 5 s, even if the leader fails too. | promises |
| P5 | A tip is never lost or moved back, and an abandoned one can be exported. | promises |
| Service | With a quorum and half the replicas, the fleet is never silent for 3 s. Healed nodes return, and none ends by itself. | promises |
| Gateway | The promises hold through it, and it hides refusing, dead and paused replicas. | [gateway](../docs/gateway.md) |
| Pages | A cursor works on any replica with no gap or repeat, and gets 409 once its block is abandoned. | [API](../docs/api.md) |
| Stream, caching | `fork` precedes each switch and names the common ancestor; `Last-Event-ID` resumes. A 304 names the present tip. | API |
| JSON-RPC | A batch is answered from one tip. | [Ethereum](../docs/ethereum.md) |
| Feed | Posting a known block again never moves the head. A wiped feed carries on. | [publishing](../docs/publishing.md) |
| Restores | One old coordinator disk recovers by itself. If most are copies, the leader waits for the feed and every replica. If most nodes have restarted, it waits for a witness. | [protocol](../docs/protocol.md#a-log-that-has-lost-commits) |
| Upgrades | The data of 0.1.0 and 0.2.0 opens, and nodes can be upgraded and taken back one at a time. | [operations](../docs/operations.md) |

## Method

The publisher, recorder, model and checker are Python scripts that share nothing with the project, and are not kept in it. They post a
JSON block every 250 ms, most with about 60 transactions. About one in eleven forks 1 to 6 deep or returns to an
abandoned branch. Clients on one clock send some 2,400 requests a second, to each replica, ready or not, and through the gateways.
They also pipeline, follow cursors, resume streams and leave without their answers. At the end, the whole chain and a sample of
abandoned tips are exported and compared. Two soaks exported all of theirs, over 1,500 each.

On one machine, each of 5 replicas, 3 coordinator nodes, the feed and 2 gateways has its own network namespace. Nodes use mutual TLS and
an ext4 volume each, and a power loss drops unsynced writes. A run had 5 to 7 cores of an AMD EPYC virtual machine whose disk was shared, so times are upper figures.

P4 has two rules. Clients must see the first block published after a fault within 3 s of the fault. And by 5 s they must see the newest
block that the feed accepted within 4 s.

Fourteen errors were planted in a clean record, one at a time, and each was reported. They include one added space, a stale tip 0.1 ms
after a newer one, a missing `fork` event, a slow refusal, answers while cut off, and a held tip.

### Mistakes in the check

| Mistake | What was done |
| --- | --- |
| On separate machines, a replica counted as down for 8 s after its start or its pause. Three one-core replicas took up to 9.2 s to listen, so 47 refused connections were flagged. | The 43 of `9d03457` were all sent before that process's first reply; the other four came before its first line of log. The rule is now that of one machine: down until the first reply, and for 30 s at most. That is stricter after a pause or a quick start. |
| Two runs shared their cores with another fleet, and one had only three. Nodes took up to 103 s to serve, and in one run 23 refusals took up to 3.0 s. | P3 and P4 assume processor time. Their plans were repeated on cores of their own, and raised no alarm. |
| On slow machines, some restores started the best replicas before a leader was elected, and so proved nothing. | They now wait for a leader. |
| One episode published no block for 5 s after its fault, and another did not undo a drain that the rollback had brought back. | The scripts were mended, and the rules left alone. |

## The runs

On `a5b495f`:

| Run | Mode, seed | Answers | P4: faults, worst by each rule | P3: last answered request, after the cut | Slowest refusal: replica, gateway | Alarms |
| --- | --- | --- | --- | --- | --- | --- |
| Soak, 30 min, 153 episodes | lease, 4471920 | 3,364,389 | 79, 2.25, 4.42 s | 1.16 s | 1.62, 1.37 s | 0 |
| Soak, 30 min, 135 episodes | confirm, 6018847 | 2,517,009 | 70, 1.45, 4.29 s |  | 1.28, 1.60 s | 0 |
| 13 machines | lease, 4410937 | 524,653 | 8, 1.78, 4.23 s | 1.15 s | 0.71, 1.01 s | 0 |
| 13 machines | confirm, 7730418 | 465,777 | 8, 1.51, 4.06 s |  | 0.74, 1.23 s | 0 |
| Lower forks | lease, 5550123 | 715,174 | 24, 1.80, 4.13 s | 1.17 s | 0.78, 0.64 s | 0 |
| Lower forks | confirm, 8120377 | 633,353 | 24, 1.29, 4.01 s |  | 1.20, 1.69 s | 0 |
| Storm | lease, 771203 | 552,380 |  | 1.18 s | 0.77, 1.02 s | 0 |
| Storm | confirm, 2904417 | 428,305 |  |  | 0.72, 1.61 s | 0 |
| 22 rollbacks of volumes | both | 849,515 |  |  | 1.65, 1.82 s | 1 |
| 21 restores from copies | both | 709,567 |  | 1.12 s | 1.53, 1.88 s | 2 |
| 18 outages and restarts without the feed or replicas | lease | 662,546 |  | 1.15 s | 0.86, 1.85 s | 0 |
| From 0.2.0 node by node, back, and all at once | lease, 90417 | 641,733 | 3, 1.93, 4.17 s |  | 0.85, 1.02 s | 0 |
| The same from 0.1.0 | confirm, 90418 | 407,755 | 3, 1.72, 4.07 s |  | 0.83, 1.05 s | 0 |

The rollbacks' alarm is a last tip under a later epoch. The restores' two are one run of the grown fleet, which never reached its restore. Its script kills the only two replicas and then starts three empty ones, which works only while the feed still has every file, for 20 s. This start was slower, so the tip waited for copies, as P4 allows. It was not repeated.

On the two commits before, with no alarm:

| Run | Mode, seed | Answers | P4: faults, worst by each rule | P3: last answered request, after the cut | Slowest refusal: replica, gateway | Alarms |
| --- | --- | --- | --- | --- | --- | --- |
| `9d03457`: soak, 31 min | lease, 4471920 | 3,675,084 | 90, 2.25, 4.17 s | 1.16 s | 0.72, 1.28 s | 0 |
| `9d03457`: heavy soak, 41 min | confirm, 6018847 | 4,340,831 | 117, 1.73, 4.11 s |  | 0.82, 1.47 s | 0 |
| `b084097`: soak, 31 min | lease, 4471920 | 3,800,080 | 93, 2.00, 4.15 s | 1.16 s | 1.19, 1.60 s | 0 |
| `b084097`: heavy soak, 47 min | confirm, 6018847 | 5,131,388 | 136, 1.45, 4.11 s |  | 0.79, 1.44 s | 0 |

The other plans ran on both too, with no further finding, as did `up` on the folder of a killed 0.1.0. That, the fleet of two and the three rollbacks that nobody can see were not repeated on `a5b495f`.

- **A soak** kills, pauses and cuts off replicas, one way too, often with the leader. It takes the quorum away, cuts off gateways, and gives
  nodes wiped and old disks. One replica, one coordinator node and one gateway never restart, nor does the feed under leases. The rest lose power together about every three minutes.
- **The heavy soak** has blocks 11 or 15 times as large, and up to 2,000 more look-ups a second, unrecorded, over all of one replica's history.
- **The 13 machines** were virtual: seven one-core replicas, three coordinator nodes, the feed, a gateway and a client. Each run had eight
  partitions, three of them one way, with lower forks during the first seven, and two power losses of the fleet. After the second, the coordinator's files went back without a trace, and the two replicas
  that knew best started 34 s late. Datagrams between the hosts showed when each fault began.
- **A storm** drops 5% and 25% of all packets. Then every node fails on a schedule of its own, and coordinator nodes come back from any earlier backup.

All runs on other machines took 55 core-hours.

## Lower forks after a fault

The ledger forks below the tip, from 1 s before to 3.9 s after a fault, and stays lower until 5.6 s. It creeps up, steps down, flips between
siblings or stops. The 24 faults include a replica that renews but can fetch nothing, one that is back at once, and a leader that fails before or after the replica.

| | Late at 5 s | The block of 4 s was seen by |
| --- | --- | --- |
| 0.2.0, lease | 12 of 24 | 6.10 s |
| `b084097` and `9d03457`, both modes | 0 of 96 | 4.13 s |
| `a5b495f`, both modes | 0 of 48 | 4.13 s |

The soak that raised the alarm in 0.2.0 was repeated on each commit, with its plan, seed and rule.

One wait is left: the tip passes over a lower block while replicas import later ones that are registered. They then do lack a block, which is one of P4's three reasons,
but the tip is behind a block that all hold. Small blocks import in milliseconds, so these runs hardly meet that wait. Only the simulation tests it.

## Restored and rolled-back disks

Two replicas of five carry the tip on alone, everything loses power, and the coordinator's disks go back. The replicas that know nothing later start first.
A count is of observations of an older tip.

| Case | Result |
| --- | --- |
| Copies made with `cp -a`, `cp -r` or `tar`; with a lagging, wiped or drained node, old replica disks, an election, a second power loss, a grown fleet, replicas that keep running, or a backup of a history that was given up | Kept |
| Whole volumes are rolled back | **1,131** in 0.2.0. Kept |
| The same, and the feed is late, last, wiped, 5 s older or 3 s newer than the snapshot, or dies after speaking | Kept |
| The same, with drains, old or empty replica disks, a lagging node, an election, a second power loss, or a grown fleet | Kept |
| The same, with one block after the snapshot and a slow disk at the feed | Kept. Reading the first attempt had shown a gap here, and in the next case. |
| The snapshot has 1 or 12 blocks that are not yet the tip, and the feed misses their becoming it | Kept, but the last tip may have a later epoch. |
| The same, with slow replica disks and power lost 50 ms into that tip; every node returns | **4,472** on `d4dc0bc`. Kept since `b084097` |
| The feed goes back to one block before the snapshot | **11,722** on `9d03457`. Kept since `a5b495f` |
| The feed goes back to the same moment | **6,469** on `9d03457` |
| The two joined after the snapshot, the others' disks go back too, and the feed is late | **11,419** on `9d03457` |
| The same, and the feed is wiped | **16,958** on `9d03457`. Three replicas had merged the other history, and stayed out as the [operations page](../docs/operations.md#a-coordinator-is-lost) says. |

The last three cannot be closed without breaking another promise. In the first, every running node has the disk that a power loss at the snapshot would have left it, and P4
forbids waiting for two dead replicas. In the other two, every replica that the log knows is back and agrees with it, and P5 requires service with the ledger unreachable. The promises state both truthfully.
In each, the chain and 30 abandoned tips could still be exported from some replica.

### What the witness costs

No disk goes back here.

| Event | 0.2.0 | Now |
| --- | --- | --- |
| The feed, one coordinator node and two replicas lose power, are paused or are cut off together | No gap | No gap |
| Coordinator nodes restart in turn, with the feed and two replicas down | No gap | No gap |
| Most coordinator nodes restart; the feed is up and two replicas are dead, or the feed is down or wiped and one is | Serves | Serves |
| All three, the leader and another, or both followers restart; the feed is down and two replicas are dead | Serves | **Refuses** until the feed is back |
| Everything restarts; the feed is wiped and two replicas are dead | Serves | **Refuses** until a fourth replica is back |
| One of two replicas is dead, a block waits for it, and the coordinator restarts | Not run; its rules serve | **Refuses** until the dead one is drained |

Each refusal had the alarm `replicas_unheard`, and ended within a second once the node listened or the drain was made.

## Memory, threads and descriptors

A soak of 105 minutes and 582 episodes, on `988e340`, sampled the block cache's size. It broke no promise in 12.3 million answers. These are one replica's means, in anonymous MiB.

| Ten minutes to | 10 | 20 | 30 | 40 | 50 | 60 | 70 | 80 | 90 | 100 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Block cache | 13 | 49 | 84 | 132 | 170 | 210 | 248 | 256 | 256 | 256 |
| The rest, outside the heap and compiled code | 95 | 101 | 101 | 104 | 106 | 107 | 107 | 112 | 119 | 124 |
| Heap | 181 | 181 | 181 | 181 | 181 | 181 | 181 | 188 | 191 | 191 |

So the rise was the cache. It now drops deleted tables, and holds 30 MiB after 31 minutes of this load. The rest crept on, to 126 in the last five minutes. But over the last 13,
`malloc` had 298.7 and then 299.4 MiB in use, so we take that for free memory that it keeps.

**The heap's rise was new.** It came from files that the cache of 2,048 descriptors had closed after they were promoted. A forced collection, in minute 78, left 22 MB of 91 and ended the rise in the table.
With 8,000 to 23,000 requests/s, 8% of them spread over all blocks, the old generation of `b084097` grew from 80 to 221 MiB in seven minutes. That of `9d03457` ended at 80, with a pause of
99 to 148 ms every 90 s. A soak had one of 193 ms.

Below, each cell is the highest sample in an eighth of a soak, and memory includes shared pages.

| `a5b495f` | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Replica: memory, lease | 315 | 328 | 331 | 339 | 345 | 349 | 351 | 352 |
| Replica: memory, confirm | 314 | 322 | 336 | 329 | 329 | 344 | 336 | 352 |
| Replica: memory, heavy, on `9d03457` | 357 | 392 | 457 | 454 | 532 | 587 | 626 | 638 |
| Replica: threads, lease | 56 | 66 | 66 | 66 | 66 | 72 | 72 | 73 |
| Replica: threads, confirm | 61 | 61 | 61 | 61 | 64 | 67 | 68 | 67 |
| Replica: descriptors, lease | 702 | 1,286 | 2,008 | 2,239 | 2,211 | 2,227 | 2,240 | 2,202 |
| Gateway: memory, lease | 630 | 631 | 634 | 635 | 635 | 635 | 635 | 635 |
| Coordinator: memory, lease | 473 | 475 | 483 | 484 | 484 | 460 | 416 | 412 |
| Coordinator: memory, confirm | 632 | 651 | 661 | 662 | 664 | 664 | 666 | 667 |
| Feed: memory, lease | 557 | 586 | 582 | 588 | 586 | 590 | 590 | 592 |

Under leases the gateway had 30 to 31 threads, the coordinator 48 to 49 and the feed 43 to 46. They had 175 to 236, 85 to 86 and 97 to 109 descriptors.

The heavy soak's cache was full from minute 35, and memory outside the heap stayed between 408 and 414 MiB from minute 38 to the end, at 42. That is too short to call level. A replica's
descriptors rise until its cache of block files is full. Its threads stayed at 69 or 70 for the last 90 minutes of the longest soak. A wiped replica took 206 s to rebuild 26,000 blocks.

## Changes to tests and checkers since 0.2.0

`tipfleet check` and the simulation's `Promises` are unchanged.

| Change | Verdict |
| --- | --- |
| `OldDisksTest`: an outage after all have been heard | **Laxer.** After a restart with no feed, three replicas of five had to serve, and now four. That is the witness's price. A new case keeps three where the coordinator ran on. |
| `FleetStoriesTest`: a branch that is still arriving | **Laxer**, by design. The tip must now pass over a lower block only while later ones are registered. Two new cases forbid even that after a fault or an election. |
| `FleetStoriesTest`: a shorter fork | Stricter: 400 ms where it was 1 s, with imports fixed at 50 ms. |
| `OldDisksTest`: its restores roll the feed back too | As strict. Otherwise the feed would hide whether replicas alone can tell. |
| `ForkTrial` | The same limits. It begins just after an election, when the leader is no longer patient, so `AfterCalm` is needed and was added. Seed 22,050, which failed, is now a test. |
| `PlantedBug` | Two more. The one about a fork restarting the wait is now caught by a trial made for it, with the same 3 s. |
| `RestoreTrial` | Unchanged for copies. The new rollbacks never snapshot a block that is not yet the tip, and the simulated feed stores at once. So only `OldDisksTest` and `MemoryFileTest` cover those cases. |
| `HollowFleet`, `Ledger`, `RaftModel` | They model the feed's memory and restarts. No assertion changed. The tests that use `HollowFleet` no longer meet a feed that knows nothing. |
| `FeedNodeTest` | Stricter: it checks the chain's version too, and the file of 0.2.0. |
| `RollCallTest`, `DiskLogFileTest`, `ForgottenVoteTest` and the tests' helpers | New arguments, and the same assertions or more. |
| `BackupsIT`, `RecoveryTest`, `RelayTest`, `SimulationTest`, `MemoryFileTest`, `CachedBytesTest`, `PeerApiTest`, `HeapKeeperTest`, the rest of `OldDisksTest` | Added. |

## What earlier checks taught

- The check of 0.1.0 found no violation in 5.6 million answers of its main runs. Its findings came from reading the roll call for cases that it
  would miss: old disks on every coordinator node moved the tip back in three ways. So did this check's.
- One of its soaks kept ten requests waiting for over 2 s, just after restarts of the whole fleet, when replicas served while still cold. The warm-up was changed,
  and the same soak then passed once. That soak also raised seven false alarms for P4, and the first fix was too lax, which planted errors showed.
- The check of 0.2.0 had no wrong answer in 10.4 million. Restores of drained and grown fleets moved the tip back, a random mix of backups ended a healthy
  node, and a gateway refused slowly under packet loss. All were fixed.
- A soak that restarts every node hides slow leaks, and one rise can hide another.
- Twice, the promises said that no node could see a case, and one could.

## Not checked

- Full-size blocks, more than 7 replicas, 5 coordinator nodes, floods of connections, and every figure for speed.
- Damaged files, full disks, clock steps, drifting or frozen clocks, and torn sectors.
- A machine that is resumed with its memory. By reading, no witness is asked for.
- HAProxy, nginx, the gateway's `--urls-file` and `--share`, the Ethereum follower, `eth_getLogs` and the size limits.
