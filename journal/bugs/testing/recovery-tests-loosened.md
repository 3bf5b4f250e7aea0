# Tests of recovery had been loosened to fit the rule of 0.5.0

Found by a model that compared the tests of 0.4.0 and 0.5.0. Each was held against the promise again.

| Test | Was looser in that | Now |
| --- | --- | --- |
| `RandomFaultsTest` | With old disks, only recorded commits were owed | That hid [a real loss](../recovery/one-old-disk-loses-tip.md). With a minority of bad disks it now owes every commit on which a tip may start |
| `RandomFaultsTest`, `FailoverTest` | Recovery may take 15 s and 4 s, where it had 3 s and 2 s | Tightened to 6 s and 3 s. The rest is the 2 s in which a founder hears the replicas, without which old disks would lose tips. In 320 storms nine in ten recovered within 2.8 s, and the slowest took 5.2 s |
| `BackupsIT` | It waits for the archive to have the blocks before the kill | Unchanged. Its scenes keep every other holder of those blocks down or old, and the promise needs one copy in reach |
| `RestoreTrial`, `QuorumTrial` | The feed's folder no longer goes back | Unchanged. The feed of 0.4.0 kept a memory of the tip, which could go back. It now keeps only block files, and `BackupsIT.theFeedIsFromTheSameBackup` puts those back |
| `NetworkTest` | A certificate suffices, without the secret | Unchanged, since that is the design |

The simulator's calendars were always right, so after generations came to be numbered by the date, the planted bug `GENERATION_NUMBER_USED_AGAIN` could no longer be caught. A third to a half of the simulated fleets now run with a date before 2020.

## The other tests that were loosened

A model that had written none of them held each against its promise.

| Test | Was looser in that | Now |
| --- | --- | --- |
| `FollowerIT` | It skipped a block's `size`, and `blobGasPrice` | Tightened. `size` must equal the length of the header and anvil's raw transactions. The price is skipped only where there are no blobs, and `BranchReaderTest` has it where there are |
| `tipfleet check`, P4 | Any delay counted as a lost node, and a stall of most replicas excused blocks that they already held | Tightened, with two cases in `HeldBlocksTest`. A delay of over 100 ms, or of unknown length, still excuses, since it may be as good as a cut |
| `tipfleet check`, P3; `ForksIT`; the simulator | Every front had 2 s after a cut, the test slept, and only one clock was wrong at a time | Already strict again: the grace and the one clock are only for fleets with tip leases, and the sleep is gone |
| `DiskBudgetIT` | It asked again after nearly any refusal | Already strict again: only after those of a replica that is late |
| `LimitsTest` | A snapshot's pins may reach zero later | Strict enough. The client reads nothing until they have, and must then still get every answer |
| `AlertsIT` | Two metrics are left out | Strict enough. `DeploymentIT` finds both in a real Prometheus |
| `NetworkTest` | A certificate needs no token | Strict enough. `ClusterFolderTest` refuses a token alone, another authority and a wrong role |
| `OwnersTest` | The busiest replica may be first owner of 31 shards, not 30, among 40 replicas, and of 4, not 3, among 400 | Strict enough. The placement changed, it is not random, and no promise sets that number |
| `LoadRunTest` | It does not hedge, and waits for a lie | Strict enough. It still fails if a refusal of old history takes a replica out, which I tried |
| `LostQuorumIT`, `FeedSinksIT`, `OwnerSearchesTest`, the wallets' test | Each waits longer in its set-up | Strict enough. No assertion is retried or changed |
| `GatewayTest` | It repeated a trial | Already undone |
| Model checks, random faults, power loss | Plain `scripts/test` leaves them out, and two need root | CI runs `--all`, as root |

A header with a true hash and a false Bloom filter is in `BranchReaderTest`.

## Testers' scripts that assumed an older rule

| Bug | The repository's test |
| --- | --- |
| [A long outage](../history/history-long-outage-forgets-order.md) | The wait and the pages had tests, but not the replica that reads them. `LogReaderTest` is new |
| [Twins](../recovery/twins-both-serve.md), [old hosts](../recovery/old-hosts-outrank-live-fleet.md) | No test gave `--force`. `CoordinatorFaultsIT.withTwoHostsLostOneReplacementByForceBringsTheQuorumBack` is new. The rivals themselves are simulated, in `RivalsTest` and `RandomRivalsTest` |
| [A dead branch](../follower/dead-branch-served.md) | The fork to a head 7 lower had only unit tests. `FollowerForksIT.aForkToAHeadSevenLowerIsFollowed` is new |
| [A copy without its tip](../backups/backup-copy-lacks-its-tip.md), [an interrupted one](../backups/backup-interrupted-copy-stays-cut.md) | As strict: `BackupCommandIT` sets up the files that the scripts reached by timing |
| [A false `abandoned`](../publishing/wait-tip-false-abandoned.md) | Stricter: `FeedNodeTest` demands `tip` |
| [Damage in the archive](../archive/backup-archive-damage-is-final.md) | As strict: `ArchiveDamageTest` asks for the count that raises the alarm |
| [A fork of a finalized block](../publishing/fork-replaces-finalized-block.md) | As strict: `PostHistoryTest` demands that no such block is registered, so the payment cannot go |
