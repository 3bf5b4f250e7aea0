# An overload outlasted its surge

Found on 400 real machines, and then on one by a model that tested overload. With 90 links to each replica and costly packets, a load that had been carried calmly was not carried again after 5 s at three times as much.

**This is fixed only in part.** [The entry on lag](../../lag-on-links.md) has the runs, and what to try next.

**Cause.** A late call was followed by a ping, so it cost twice the packets of a prompt one. A replica sized its windows by the calls that it had read, and missed the queue in its kernel. So waits stayed over a client's 250 ms, and clients asked twice.

**Fix.** A gateway measures each link's lag. It pings only when a reply is twice as late as that, and shrinks the window.

**What stays.** A link always has room for one call. Where that alone is over 250 ms of a replica's work, a high load still does not recover.

**Tests.** In `SimulatedOverloadTest`, `aSmallHostLeavesItsOverloadThoughClientsAskAgain`, and `aBusierOneLeavesItToo`, which is expected to fail.
