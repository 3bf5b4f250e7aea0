# A narrower repeat of an unfinished import gave wrong counts

Found by reading the code, before any release had it.

**What happened.** An import below a running fleet died after it had published its catalog, and before it had told the coordinator. It was repeated with only its newer files.
The fleet's history then began in the middle of a run, and an account's count of transactions was too low. Its list of tokens could lack one, too.

**Cause.** `PastImport` saw that the runs were there, and marked the past that its inputs had. But a run of `COUNTS` or `ASSETS` has one entry for all of an account's heights, at the lowest. It cannot be read from a height in its middle.

**Fix.** Such a repeat is refused, and the message names the block to begin at.

**Test.** `ImportedPastTest.anImportThatDiedBeforeItsMarkMustBeRepeatedWithAllItsBlocks`.
