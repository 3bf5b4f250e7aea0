# A slow backup deleted what a later backup, or a restored fleet, needed

A model that reviewed 0.7.0 saw that two backups share one `hold`. A model that tested the operator's tools then showed three cases on real processes.

| How it showed | Cause |
| --- | --- |
| A slow backup ended after a later one, and deleted its catalog. | Nothing kept two apart, and the first to end also deleted the other's hold. |
| A site froze during a backup, and the fleet was restored on the copy. The backup resumed, and deleted that fleet's records and catalogs. | It looked for a fleet on the copy only at its start. |
| A copy was renewed while it was being backed up itself. The far copy lacked runs. | Pruning ignored the copy's own hold, and a backup committed a catalog whose new headers it lacked. |

**Fix.** The hold is now a lock with an owner. A running backup writes a heartbeat each second, and a second one that sees it change ends with 1. Otherwise it takes over. Before each deletion from the copy, and each write
that is not named by its content, a backup checks that the hold is its own and that the copy has no foreign claim. Pruning leaves the runs of a held copy. No restore point is replaced by one whose new headers are missing.

**Options that lost.** "The latest start wins" needs no heartbeat, but a scheduled backup that takes longer than its interval would never finish. A heartbeat in `hold` itself would let a paused backup take the hold back unawares.

**What is left.** The check and the write are two requests, so a process that is paused just between them still makes that one change. Stores offer no write that is conditional on another object.

**Cost.** A write each second, up to three more requests for each guarded change, and 5 s for the first backup after a `kill -9`.

**Tests.** In `RepeatedBackupTest`: `aSecondBackupGivesWay...`, both `oneThatWasPaused...`, `aCopyMayBeRenewed...` and `aNewRunOfHeaders...`.
