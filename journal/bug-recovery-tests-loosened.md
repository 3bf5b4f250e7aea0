# Tests of recovery had been loosened to fit the rule of 0.5.0

Found by a model that compared the tests of 0.4.0 and 0.5.0. Each was held against the promise again.

| Test | Was looser in that | Now |
| --- | --- | --- |
| `RandomFaultsTest` | With old disks, only recorded commits were owed | That hid [a real loss](bug-excused-k11-one-old-disk-loses-tip.md). With a minority of bad disks it now owes every commit on which a tip may start |
| `RandomFaultsTest`, `FailoverTest` | Recovery may take 15 s and 4 s, where it had 3 s and 2 s | Unchanged. A founder waits 2 s for the replicas by design, and the promise is 30 s |
| `BackupsIT` | It waits for the archive to have the blocks before the kill | Unchanged. Its scenes keep every other holder of those blocks down or old, and the promise needs one copy in reach |
| `RestoreTrial`, `QuorumTrial` | The feed's folder no longer goes back | Unchanged. The feed of 0.4.0 kept a memory of the tip, which could go back. It now keeps only block files, and `BackupsIT.theFeedIsFromTheSameBackup` puts those back |
| `NetworkTest` | A certificate suffices, without the secret | Unchanged, since that is the design |

The simulator's calendars were always right, so after generations came to be numbered by the date, the planted bug `GENERATION_NUMBER_USED_AGAIN` could no longer be caught. A third to a half of the simulated fleets now run with a date before 2020.
