# Without a quorum, a WebSocket's call waited 0.7 s for each subscription

Found by a model that tested WebSockets. At a gateway that could not reach the coordinator, a call on a socket with 32 subscriptions was refused after 23 s.

**Cause.** Each second, every subscription queued its own question for the tip ahead of the call, and each waited for its own poll to fail.

**Fix.** A socket asks for the tip once, beside its other work. Messages and subscriptions take turns, so a call waits for one subscription at most.

**Test.** `SocketLimitsTest.aCallWaitsForOneSubscriptionsTurnAtMost`.
