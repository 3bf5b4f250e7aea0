# An overload outlasted its surge

Found on 400 real machines, and then on one by a model that tested overload. With 90 links to each replica and costly packets, a load that had been carried calmly was not carried again after 5 s at three times as much, or after most replicas had restarted.

**Causes.** Waits stayed over a client's 250 ms, so clients asked twice.

- Every link pinged after 5 ms and resent after 10, so a short stall brought enough packets for a longer one.
- A replica sized its windows by the calls that it had read, and missed the queue in its kernel. A window was never under one call.
- A link that opened to a cold or full replica took its first slow ping for distance, and widened its window by that much.
- The wait at the gateway came on top, and a thin queue never counted as overloaded.

**Fix.** [The entry on lag](../../lag-on-links.md) has the rules, the runs and the fixes that failed.

**Tests.** `SimulatedOverloadTest.aSmallHostLeavesItsOverloadThoughClientsAskAgain`, `SendQueueTest` and `LinkTimesTest`.
