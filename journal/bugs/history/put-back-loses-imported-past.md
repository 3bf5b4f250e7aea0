# Putting back a backup from before an import lost the imported blocks, though every replica held them

Found by a model that tested the store. The replicas uploaded the imported runs and published the catalog, but no imported block, and then evicted their copies.

**Cause.** A shortfall owed only the heights above the backup's top, from the fleet's own first block on. History had since learned to grow downwards.

**Fix.** It also owes the heights below the archive's lowest. They are uploaded, kept from eviction until then, counted if they are lost, and given parity. Whatever keeps, checks or mends blocks now goes by
the catalog's lowest height. The fleet's own first height is left to what the starting state decides: balances, merges of counts, and what a tip may see.

**Cost.** Sealing waits for the survey of what is still lacking, and a past may be years. So the survey looks at no more than 1,024 imported heights, evenly spread, and its count of lost blocks is then too low. The scrub finds the rest.

**Test.** `ImportedPastTest.theReplicasUploadThePastIfTheArchiveIsPutBackToBeforeTheImport`.
