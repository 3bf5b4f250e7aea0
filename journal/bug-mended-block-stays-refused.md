# A mended block was refused for another minute

Found by `tipfleet chaos --disasters --seed 2`. Three requests failed on every replica, up to 18 s after the archive's damage had been healed.

**Cause.** Replicas cache short ranges of the archive's block files for a minute, before anything has checked them, and kept the damaged ones.

**Fix.** A failed check drops that block's ranges.

**Test.** `ArchiveDamageTest.damagedBytesThatAQueryHasMetAreNotRememberedOnceTheBlockIsMended`.
