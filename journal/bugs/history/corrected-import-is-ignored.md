# A corrected import below a fleet said "Imported", and changed nothing

Found by a model that tested imports in release 0.7.0.

**What happened.** The operator corrected the balances in a file that was imported already, and ran it again. It ended with 0, and the old balances were served.

**Cause.** `PastImport` compared only hashes with the earlier import.

**Fix.** It compares the content too, and ends with 2, naming the first block that differs. A past that was served cannot be replaced, since answers that name one block must stay the same.

**Cost.** None.

**Test.** `ImportedPastTest.otherContentUnderImportedHashesIsRefused`.
