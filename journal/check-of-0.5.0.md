# The check of 0.5.0

A separate model found no wrong or older answer in 3.3 million, and no lost tip; but `tipfleet chaos` failed P3's promptness and `SERVICE` twice, after a power loss of every node on an overloaded machine.

## Method

The model that made this check wrote none of the product. It read [the promises](../docs/promises.md) and the manual, and wrote a Python client that
shares no code with the project and is not kept in it. The machine had 32 cores and was shared, with a load average of 20 to 130.

The client ran `tipfleet up --ledger none --replicas 8 --feeds 2` with a small `--disk-budget`, so that most history was evicted. It posted its own
ledger to either feed, at about seven blocks a second. That had transfers, finality marks, forks 1 to 6 deep (whole, and block by block), payments
on both branches, and returns to abandoned branches. It asked the gateway and every replica, over REST, JSON-RPC batches and both kinds of event
stream. Half of the blocks and transactions that it asked for were uniform over all history, and cursors were carried between servers.

| Promise | What was compared |
| --- | --- |
| P1 | Every answer with the client's own model, bytes with earlier answers to the same query at that block, and epochs with blocks. |
| P2 | Every request's start with all earlier ends, on one clock, by the order of publishing and by epoch. Stream events and `?wait=tip` count too. No inner block of a whole branch may be the tip. |
| P3 | The form of every refusal, any wait over 2 s at a running node, and any answer without a quorum. |
| P4 | The time from a fault to the first answer from a block that was posted after it. |
| P5 | P2's order across each loss, and then an export of the whole chain and of abandoned tips. |
| Streams | Each block is the child of the last, each fork names the true ancestor, and no mark runs ahead, across reconnections. |

To see that it could fail, one run posted a block with a transaction left out, and added one stale answer to the record. Both were reported.

## Counts

| Commit | Client | Budget | Episodes | Answers | Result |
| --- | --- | --- | --- | --- | --- |
| `c33a94e` | own | 20 MB | 27 | 322,128 | kept; finding 3 |
| `60b0246` | own | 20 MB | 18 | 284,000 | kept |
| `9d08e1d` | own | 200 MB | 4 | 72,108 | kept |
| `26841da` | own | 20 MB | 19 | 239,920 | kept |
| `c33a94e` | `chaos` | 20 MB | 41 | 1,169,176 | P3 and `SERVICE` broken |
| `26841da` | `chaos` | 20 MB | 44 | 1,238,365 | P3 and `SERVICE` broken |

The last commit has every fix named below. The own client's answers include stream events. Its runs had 8,640 blocks, 626 forks and 202,801 comparisons
of bytes. All four chains exported whole. All 1,326 abandoned tips had a file in the archive, and the 60 that were exported equalled what was posted.
Two more starts were mistakes in its setup: one never founded a fleet, and one was stopped at once. It also sent some queries to a stray feed and
coordinator, whose errors are not counted.

| Row of the promises' table | What was done | What clients saw |
| --- | --- | --- |
| Crashes, pauses and restarts | One or seven replicas, the leader with replicas, a quorum, the gateway, everything | With a quorum, a new block within 1.3 s, apart from finding 3. Without one, none of 3,078 attempts was answered, and none took over 0.71 s. |
| Empty or old disks on a minority, and on replicas and feeds | The leader with four replicas, each feed, every replica at once, and random mixtures | No step back. With every replica wiped, the tip moved again in 10 to 13 s. |
| Empty or old disks on most coordinator nodes | All three old, with old replicas or with the archive away; all three empty; every node empty | No step back. Empty disks took one `restore`. |
| The archive is away | For 14 to 60 s, alone and with kills, wipes and a restart of the coordinator | An alarm, and refusals of old history. The tip moved until the budget was full, and again within 2 s of the return. |
| Strays, and two replicas or feeds with one name | Folders of another fleet, also relabelled with our cluster's name; twins of a running and of a paused replica, and of a feed | Strays and twins of running nodes stayed out, and said why. The paused replica's twin took over, with right answers. |
| Two coordinators with one name | The paused leader was replaced, and then resumed | It stopped by itself, and said why. |

## Findings

**1. Open: refusals are late just after every node has lost power.** This command exited with 1 both before and after two fixes:

    ./tipfleet chaos --dir DIR --seed 90517 --replicas 8 --power-loss --replica-option=--disk-budget=20MB --duration 8m

In the first seconds of serving after three of its four such power losses, refusals and time-outs took 2.0 to 3.2 s, where the limit is 2 s. There were 65 in
the first run and about 600 in the second. In those seconds 2,380 requests of the second run failed despite retries, and about 1,600 of the first.
Thirteen cold JVMs then meet a backlog of retries and reads of the archive. The first run led to two real fixes: a call's deadline now counts from
its arrival, and the gateway looks at it in time. They did not cure this. The load average was 75 to 110 at the second run's failure, and 62 at its
clean restart, so starvation is a likely cause. That is not proved, and needs a run on a quiet machine.

**2. Open: `tipfleet check` raises a false alarm when the archive is away and history is evicted.** It counted about 850 failed requests in each run
against `SERVICE`, amid `history_unavailable` refusals that the promises allow. [The manual](../docs/fault-testing.md) now says so. Through a
gateway, that refusal arrives as `no_replica`, which hides its cause.

**3. Fixed: eviction was late.** With seven replicas killed, the survivor refused the next block for 2.1 s for lack of room, though most of its disk
was cache. The tip took 2.86 s of P4's 3 s. Since `5d70885` such a block evicts at once. The last run had no such refusal, and took 0.9 s.

**4. A known limit: a reused hash can be accepted.** With the archive away and every replica paused, block 401 with the hash of block 5 got 202, and became the
tip. After that, look-ups and `export` by that hash gave only the new block. Release 0.4.0 answered 503. It stays because that refusal could
hold the tip under faults that P4 covers, and [the manual](../docs/publishing.md) gives the consequence.

**5. Open, and small:** after a restart of the whole fleet, replicas refuse for about a second with `name_in_use`, though they have no twin.

## The tests that were changed

| Tests | As strict as before? |
| --- | --- |
| The `check` package | Stricter: it holds P4 and service down to one replica, drops the excuse for a lower branch, and catches half a branch. One excuse is new, and too wide: with the archive away and any replica impaired, any read may fail. |
| `FailoverTest`, `SimulatedCluster` | No. Recovery may take 4 s where it had 2 s, and the first start 3.5 s. The founder's wait of 2 s explains both. |
| `RandomFaultsTest` | Mixed. It has more runs, faults and planted bugs. But calm lasts 10 s instead of 3 s, and with old disks only recorded commits are owed. |
| `BackupsIT` | Stricter, in that it demands the last tip where it took a refusal. Looser, in that it waits for the archive to have the blocks before the kill. |
| `CoordinatorFaultsIT`, `ReplicaRecoveryIT` | Stricter: no operator may help. The case of tips known only to replicas moved to `BackupsIT`. |
| `RestoreTrial`, `QuorumTrial` | Mixed. One replica may carry the tip, but the feed's folder no longer goes back, and a second passes before the restore. |
| `FeedNodeTest` | No for the reused hash, as finding 4 says. Yes for the coordinator that went back. |
| `FeedIT`, `ContractIT`, `FleetStoriesTest`, `ImportPlanTest`, `GateTest`, `StreamTest`, `EnvelopeTest`, `LogsTest`, `MethodsTest`, `Replies`, `upstream.ts` | Yes, for the new behaviour. |
| `StoreModelTest`, `StoreDamageTest`, `RecoveryTest`, `BranchReaderTest` | Their subjects changed, and each has counterparts. These were mostly judged by the cases' names. |
| `FollowerIT` | Slightly looser. It skips `size`, which a unit test has, and `blobGasPrice`, in every receipt. Its workload is harder. |
| `LimitsTest`, `AlertsIT` | Slightly looser: pins may reach zero later, and two metrics are left to another test. |
| `NetworkTest` | Looser by design: a certificate now suffices. Another authority is still refused. |
| `ForwardingTest`, `GatewayTest` | Mostly. No successor was found for a stream's subscriber that never reads. |

The other deleted tests went with their subjects, such as the handover, the roll call, RocksDB and the feed's memory.

## Not checked

- Real machines, more than eight replicas, full-size blocks, S3, TLS, and any speed target.
- Runs long enough for replaced runs to be deleted from the archive, or for the deeper merges.
- WebSocket subscriptions, logs, the Ethereum follower, the upstream node, and the upgrade from 0.4.0.
- Partitions, power loss, damaged or full disks and stepped clocks were checked only by the project's own `chaos`. Clock rates and a slow archive were not checked.
- The budget was sampled after each episode, and not all the time. It was never passed.
