# A replica that paused during a rewind reported a lost tip until it was restarted

Found by a model that tested the store under random faults. The block that it named was the fork's base, which was on the chain and served.

**Cause.** A replica that gets a whole copy of the chain looks for its last tip among the recent entries. As a crossing begins, the chain's tip is the base, which settled long ago.

**Fix.** It makes no such test against a chain that was crossing. Nobody serves those tips, so no client can have seen one go back.

**Test.** `ReplicaSessionTest.theLongSettledBaseOfARewindIsNoLostTip`.
