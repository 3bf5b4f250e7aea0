# A shared import took the notes of another attempt, import or machine for its own

Found by a model that tested imports in release 0.7.0.

**What happened.** Machine 1 published the blocks that machine 2 had loaded before its correction. A second import reported a gap, naming a file of the first. Two machines' differing files of one name were taken for one, and once ended in a stack trace.

**Cause.** Notes were named by the share, or by a file's path and first block, and were overwritten in place.

**Fix.** What an import relies on is stored under its digest, and reached from a [manifest](../../import-manifest.md). Another machine's manifest counts only if it has changed since this process began.

**Cost.** A note is written twice. A share that has succeeded, and is run again alone, waits for the others.

**Test.** `ImportFaultsTest.aRepeatWaitsForTheOtherMachinesCorrection` and `twoMachinesFilesOfOneNameAreCompared`, and `ImportedPastTest.twoMachinesImportOnePastAfterAnother`.
