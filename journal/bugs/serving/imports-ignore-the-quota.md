# Queries did not give way to imports under a quota, and gave way to a lost block for ever

The first was found by a model that tested overload, on replicas with a quarter of a core. A model that read the code found the second.

**Cause.** `ImportsFirst` kept queries to 40% of whole cores, which is more than such a quota. `Headroom` read the idle time of all of the machine's cores, also those that the process could not use. And the limit lasted as long as the head was lacking.

**Fix.** The shares are of what the process can get: its own use, divided by the busy part of its cores or quota. That also leaves out what its packets cost elsewhere. The limit ends after 30 s in which no block was stored.

**Wrong guess.** That 10 s would do. In a severe overload one block took longer, and the limit must not end just then.

**Tests.** `ImportsFirstTest.shareIsOfTheQuotaAndEndsWhileNoBlockCanBeHad`, and `ProcessorTimeTest.coresThatTheProcessMayNotUseDoNotCount`.
