# In a fleet from 0.5.0, the first rewind stopped all backups to the existing copy

Found by a model that tested upgrades with rewinds.

**How it showed.** Every backup ended with 2, and spoke of a restore that had never happened.

**Cause.** A generation that 0.5.0 founded has no lineage, and without one no rewind was recognised, since that release could reuse a generation's number.

**Fix.** The backup compares the rewind's base with its copy's entry of that number, which needs no trust in the number. A replica's folder, which made the same judgement, now trusts a chain that has a log hash.

**Cost.** One read of the copy's log after a rewind.

**Test.** `RepeatedBackupTest.aFleetWithNoLineageRenewsItsCopyAfterARewind`.
