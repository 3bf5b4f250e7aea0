# A request could wait for proofs of the tip past its deadline

Found by a model that read the code. It was not shown on real processes.

**Cause.** Inner calls inherit their request's deadline, but the wait for a proof ignored it. Each may take a second, and a request with `Ledger-After` can need three.

**Fix.** Gateways and replicas stop waiting at the deadline. A call that begins later than that still gets 200 ms.

**Tests.** `GatewayTest.answeredCallWaitsForItsProofOnlyUntilItsDeadline`, and `SnapshotBackendTest.aCallThatHasWaitedAlreadyIsRefusedAtItsDeadlineThoughTheGateHasNotDecided`.
