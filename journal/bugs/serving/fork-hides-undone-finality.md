# One plain fork made a stream hide undone finality again

Found by a model that tested [the earlier fix](stream-hides-undone-finality.md). After the partial return, a plain fork took block 30. A client that resumed after block 60 got `fork`, though its finalized blocks 31 to 50 were still undone.

**Cause.** The check excused a whole branch if its oldest block had been left by a plain fork.

**Fix.** Each abandoned block at a height that was finalized needs that excuse for itself.

**Test.** `StreamTest.aPlainForkBelowThemDoesNotHideThat`.
