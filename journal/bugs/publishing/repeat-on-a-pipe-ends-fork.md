# A repeated line made `publish` serve half a fork

Found by a model that tested the running fleet. A pipe had sent two of a fork's three blocks, and then repeated a line, or sent a child of the old head.
The half fork became the head, so the tip fell and a payment on both branches got 404.

**Cause.** `publish` ended a held branch at any line that was no child of its newest block. Removing the timers had left this other guess at a branch's end in place.

**Fix.** Such a line leaves the branch staged, unless it has outgrown the head. A bare repeat of one of its blocks is skipped.
Holding that repeat as a new branch would have let the input's end serve the branch only up to there.

**Tests.** `FeedNodeTest.aLineThatIsNoChildOfHalfAForkDoesNotEndIt`, `aStreamThatEndsOnARepeatOfItsForkEndsThatAtItsNewestBlock` and `aRepeatDoesNotEndHalfADeepFork`.
