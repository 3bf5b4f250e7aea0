# Streams ended because the client whose turn they shared was greedy

Found by a model that read the code.

**Cause.** A shared turn is made in its first client's name, and waits behind that client's other calls. It was repeated in another name only after `overloaded`, though such a wait can also end as `timeout`, `history_unavailable` or `no_replica`.

**Fix.** Those are repeated too, if the turn has another client, within the same limits of eight names and the call's deadline.

**Test.** `SharedTurnsTest.aTurnThatWaitedBehindItsFirstClientsOtherCallsIsAskedForInAnothersName`.
