# A very slow replica's calls for old history took so long that clients asked twice

Found by a model that read the code. The limit on those calls was never under 32, so at 50 a second each took 640 ms. That limit is **replaced** by [suspended queries](../../suspended-queries.md), and its tests went with it. The one that remains, for rounds that a replica meets by itself, has a floor of 16.

**Cause.** The floor is there for machines whose calls are slow at any limit, [which a floor of 8 choked](../../admission.md#calls-for-old-history). One measurement cannot tell the two kinds apart.

**Fix.** A full machine with about 32 calls under way tries what it finishes in 220 ms. If that loses a fifth of its rate, it goes back to 32 for 10 s.

**Cost.** In the test's model, a full machine with a slow archive loses under a tenth of those answers to the trials. No real machine has run it.

**What stays.** A machine that slows while it is full takes that for a failed trial. In the test's model, one that falls from 150 calls a second to 50 has calls of 640 ms again for 11 s, and then of 220 ms.
Only another trial can tell that from a slow archive, and more frequent trials would cost the other kind of machine more answers.

**Tests.** `HistoryLimitTest`. `machineThatTurnsVerySlowEndsCallsBeforeClientsAskAgain` is expected to fail.
