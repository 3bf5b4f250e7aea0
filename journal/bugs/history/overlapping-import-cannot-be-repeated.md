# An older import that overlapped an earlier one could not be repeated

Found by a model that tested the manifest, before any release had it.

**What happened.** It had published its catalog, and failed to tell the coordinator. The same command then ended with 2, saying that the earlier import's first block differed.

**Cause.** The new comparison of content excused a starting state only at the lowest height of the catalog, which the failed attempt had lowered. My next version excused every block below the served past, and so ignored a correction there.

**Fix.** A block is excused where the past records a state, or where a run begins and the stored block only lists more accounts.

The same tester saw, by reading, that a share with no files could report the last import's success after one kill. A share now looks back to its last process that met the others.

**Cost.** None.

**Test.** `ImportedPastTest.anOlderImportThatOverlapsAStartingStateCanBeRepeatedButNotCorrected`, and `ImportFaultsTest.aMachineThatMissedTheEndFinishesAlone`.
