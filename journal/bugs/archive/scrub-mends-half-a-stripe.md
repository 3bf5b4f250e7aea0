# The scrub protected only half of a damaged stripe again

Found by a model that tested the archive's upkeep. The parity of 59 imported blocks was damaged. The scrub logged it as mended, and a later bad object lost block 32.

**Cause.** The scrub checks 32 heights at a time, and the next 32 are another replica's. It deleted the whole stripe, and protected only its own heights.

**Fix.** A check that finds any block bare, or any object damaged, protects everything that may have shared the stripe: the heights in the key, 64 on both sides, the abandoned tips among them, and
whatever a readable header names. That also covers a stripe that is simply gone, which has no key to go by.

**Cost.** Such a check reads the parity of up to 128 more blocks, and their run of headers.

**Test.** `ArchiveDamageTest.theScrubProtectsAllOfABadStripeAtOnce`.
