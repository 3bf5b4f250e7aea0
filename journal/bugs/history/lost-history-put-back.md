# A backup of a lost history, put in the archive's place, gave wrong answers

Suspected by a model that tested backups, and shown with a unit test. The fleet was restored from an older backup and took other blocks. Then a later backup of its first life
took the archive's place. Replicas joined that backup's catalog to their own and published the mix, so that a wiped replica did not find blocks of the final chain.

**Cause.** Any two catalogs of one fleet were taken to be of one history, and so were any two pages of its settled log.

**A first fix, in part.** A replica passes over a catalog whose last entry its own log contradicts. A replica that had not settled that entry could not tell, nor could any if the histories differed
only in the content of earlier blocks. The backup's pages stayed too.

**Fix.** Each catalog and page has a `LogStamp`: a generation that had its entries, and their number. As with a term and an index in Raft, that names one log. A reader asks its chain's lineage
whether it has left that log, and if so treats the object as absent. The usual repair of [an archive that was put back](backup-archive-put-back-loses-blocks.md) follows.
A catalog's stamp is in its name, which release 0.5.0 reads only the start of. A lineage now forgets ordinary foundings before restores, or 64 restarts of a single coordinator would have hidden one.

**Rejected.** Trusting nothing while the archive's newest record is of a lost history: the leader writes a new record with the next tip, and a copying tool writes catalogs before records. Naming the last restore in the
marker: the very backup that was restored could then never be put back, and release 0.5.0 reads no other marker.

**Cost.** Each publishing lists the catalogs once more. Catalogs of release 0.5.0 have no stamp, so after a restore by this release those beyond its seed count as lost, even if replicas of 0.5.0 have written them since.
The first replica that is upgraded with its folder publishes them again. Until then a new replica of this release starts from an older catalog, or waits.

**Still open.** A restore by release 0.5.0 left nothing in the chain, so its backups need [other means](history-that-050-ended.md). A history that was lost without a restore was [forgotten after 64 foundings](../recovery/lineage-forgets-lost-history.md).

**Tests.** `LogStampTest`, which checks random trees of histories; `ArchivedLogTest.aLostHistorysPagesCountAsAbsentAndAreReplaced`; `DisasterSimulation`; and the cases `aBackupOfALostHistory...` of `PutBackTest`.
