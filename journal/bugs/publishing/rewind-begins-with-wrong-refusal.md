# A rewind's first 2 s were refused as `coordinator_unreachable`

Found by a model that tested 0.7.0 on real processes.

**Cause.** A rewind ends the generation, and no node answers polls until the next is founded. Replicas and gateways had not heard why.

**Fix.** The leader pushes the frozen chain to the replicas first, and each node tells its gateways with the roster. A poll that fails is then refused as `rewinding`.

**Test.** The first part of `DeepForkIT.aReturnToExactlyTheOldTipEndsALostLedgerThatOutlastedARestore`.
