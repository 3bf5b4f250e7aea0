# The range that `eth_getLogs` told a client to try failed too

Found by a model that tested the API, in a search for a busy address's approvals.

**Cause.** The range was what the index had managed. But it was short, and a short search gives up the index after 2,000 misses, for a scan that read too much.

**Fix.** A short range is named only as far as the 2,000th miss.

**Test.** `LogsTest.theRangeThatAnErrorNamesEndsBeforeTheIndexWouldBeGivenUpForAScan`.
