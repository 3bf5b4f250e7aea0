# After a rewind into a segment that only a dead replica had sealed, sealing stood still

Found by a model that read the code, and shown by another. The survivor wrote three catalogs a second, and sealed nothing.

**Cause.** A job kept the catalog from its start. That lacked the rewind's tombstone, so each publication dropped the job's own run of counts, and the job never ended. A merge that was planned again from
a newer catalog kept its old one in the same way.

**Fix.** A job publishes on the last catalog that has called for it. A segment's job leaves out the runs that the tombstone covers, and the backfill cuts those.

Publishing that run on the newest catalog was rejected. The backfill may cut the same heights at other borders, and two sealed runs of counts that overlap are refused for good.

**Test.** `StoreRewindTest.sealingGoesOnAfterARewindIntoASegmentThatOnlyADeadReplicaHadSealed`.
