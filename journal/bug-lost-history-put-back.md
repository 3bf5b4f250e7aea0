# A backup of a lost history, put in the archive's place, gives wrong answers

Suspected by a model that tested backups, and shown with a unit test. The fleet was restored from an older backup and took other blocks. Then a later backup of its first life
took the archive's place. Replicas joined that backup's catalog to their own and published the mix, so that a wiped replica did not find blocks of the final chain.

**Cause.** Any two catalogs of one fleet were taken to be of one history.

**Fix, in part.** A replica passes over a catalog whose last entry its own log contradicts. The usual repair of [an archive that was put back](bug-backup-archive-put-back-loses-blocks.md)
follows, and that catalog is deleted before the next is published.

**Still open.** A replica that has not settled that entry cannot tell, and nor can any if the histories differ only in the content of earlier blocks. The backup's pages of the settled
log stay too. To close it, catalogs and pages must name the generation that wrote them, so that the chain's lineage can judge them. That needs new formats, and was not built.

**Tests.** `PutBackTest.aBackupOfALostHistoryThatIsPutBackLendsRunningReplicasNoRun`, and `aBackupOfALostHistoryThatIsPutBackMisleadsNoNewReplica`, which is expected to fail.
