# A replica never mended its file of an imported block

Found by a model that tested the store. Every query of the block got `damaged_data`, and the replica logged each time that it would fetch the file again.

**Cause.** To tell whether a file was its own, the store looked its hash up in the headers on its disk, from the fleet's own first height. It took a miss for "not stored", and dismissed the damage. It did the same when
the headers were on another disk, as they are at a history host.

**Fix.** The store asks its index of cached heights, which is always on the disk. The look-up by hash remains for files that release 0.6.0 cached, and begins at the lowest height.

**Test.** `ImportedPastTest.aDamagedFileOfThePastIsFoundAndFetchedAgain`.
