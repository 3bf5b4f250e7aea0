# A catalog that landed just after a put-back hid it

Found by `ToolFaultsIT`, on its first run. A backup took the archive's place just after an import into a young fleet. The catalog then named the past, but its runs and blocks were gone. No replica raised an alarm, and later imports ended with 1.

**Cause.** Replicas noticed a put-back only by comparing catalogs. A publisher lists them and then writes its own, which names all that it knows. If the swap falls between the two, the new archive gets a catalog that says nothing is missing.
Any sealing can do that. Here it was likely, because a catalog with only a past never counted as having a log hash, so one replica published it again every second.

**Fix.** That loop is gone. And no catalog is taken on trust: in `RunAudit`, two replicas list the lowest and highest block records, every new run and four others, every 10 s. This replaces the listing at the start of a scrub, which came once in 30 days.
One that finds a run incomplete lists them all, and writes their names to `missing/1/runs`. Every replica reads that object, stops evicting what it concerns, and uploads its copies of the parts and blocks. `replica_trouble` names the
missing parts, the usual repair cuts the rest again, and the scrub then takes those heights first and reports any block that nobody had.

An import can meet the same race, before any replica has its runs. So it looks for its block records after it has published, and a repeat cuts them again if they are gone.

**Options that lost.** Mending without a report destroys the evidence before the replica that has the only copy of a block has seen it. Deleting the false catalog would show the usual shortfall, but is wrong when a run was lost in another way.
A receipt that is written before the listing, and that readers require, closes this race alone.

**Cost.** One read for each replica every 20 s, and about 1.5 listings a second for the fleet. Blocks that are evicted in the 30 s before a replica reads the report are not held back. Below feature level 2 there is no report, so only the two auditors upload.

**Tests.** `PutBackTest.aCatalogThatLandsJustAfterTheSwapHidesNothingEvenFromTheOnlyReplicaThatHasABlock`, and in `ImportedPastTest`, `theReplicasUploadThePastIfTheArchiveIsPutBackToBeforeTheImport`, `aRepeatMakesAgainTheRunsThatAPutBackTookBeforeAnyReplicaHadThem` and `aPastBelowAFleetThatHasSealedNothingIsNotPublishedOverAndOver`.
