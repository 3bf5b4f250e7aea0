# This release's import stopped the counts of a fleet that still ran 0.7.0

Found by a model that tested the fixes of queries, before any release had the bug.

**Cause.** The import cuts `TOTALS` and no longer `COUNTS`, which a fleet at feature level 1 reads.

**Fix.** An import below a fleet's first block is refused until the fleet is at level 2. Cutting both indexes would have made every later import pay for it.

**Test.** `ImportedPastTest.aFleetThatStillReadsTheOldCountsTakesNoImport`.
