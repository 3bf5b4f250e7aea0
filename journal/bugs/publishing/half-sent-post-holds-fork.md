# A post that was cut off in mid-body held a fork for 19 s or more

Found by a model that tested forks on real processes. The publisher had gone to another feed, and got its 202 there.

**Cause.** An unread post was overtaken only if it was stuck already at that 202. Its later failure then counted as new trouble.

**Fix.** It is overtaken as soon as it has been stuck for 5 s, unless it has moved since.

**Test.** `ArrivalsTest.aBodyThatStoppedJustBeforeItWasOvertakenIsNoTroubleOnceItIsStuck`.
