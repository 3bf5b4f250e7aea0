# One refusal of a shared turn became a call for every client

Found by a model that read the code.

**Cause.** Streams share one call. If that is refused as `overloaded`, its client's share may be the reason, so it was repeated in every other client's name. In a real overload all are refused.

**Fix.** It is repeated at most eight times. So if the first nine clients of a turn have all used up their shares, the others' streams end too.

**Test.** `SharedTurnsTest.aCrowdOfClientsMakesFewCallsInAnOverload`.
