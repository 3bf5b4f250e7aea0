# `export` gave no way to print a former tip whose hash had two contents

Found by a model that listed the manual's promises: any former tip can be exported, and another page said that this one cannot.

**What happened.** A publisher gives one hash two contents, in two histories, and the settled log names neither. `export` said only that the blocks differ.

**Cause.** A hash is all that the command takes, and it must not guess between two blocks.

**Fix.** The error names both objects, and says how to print either. Each was then printed that way, with the real commands. An option for the digest would be a new feature for a case that needs a faulty publisher and a lost history.

**Test.** `BlockExportTest.ofTwoFilesWithOneHashTheOneThatWasServedIsPrinted`.
