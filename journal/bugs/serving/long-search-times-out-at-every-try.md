# A search that was too long for its time was called retryable

A known issue of 0.7.0, measured by the model that built the index. Over 6,000 scattered logs in an archive 25 ms away got `timeout` at every try.

**Cause.** The limits on reading are counts, so that replicas agree. Within them, a request could still need more round trips than fit in its 10 s.

**Fix.** A costly call that is still reading after 8 s, and has read or waited a great deal, gets an error that says what to ask, and names no block. `eth_getLogs` names a range that took a quarter to a half of the work.
A call that is late with little read is still refused, since its replica was busy.

**Rejected.** A lower count would be a fact of the tip. But it would have to suit the slowest archive, and so fail searches that work from a disk.

**Cost.** Such a call used to be answered if it took between 8 and 10 s.

**Test.** `OffloadTest.aCallWhoseReadsOfHistoryOutlastItsTimeIsToldToAskForLessInNoBlocksName`.
