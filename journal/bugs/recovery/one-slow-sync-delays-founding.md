# One slow sync kept the fleet down for 18 s more

Found by a model that tested the core. One node was dead, and another restarted on a disk whose first sync took 5 s. Both then sat idle on good disks.

**Cause.** The second that a founder waits for an absent peer was stretched by four times the slowest recent sync, and a waiting node makes no more syncs.

**Fix.** That wait is not stretched. It only spares a peer that is about to link a rejoin, and a founding that has begun has its own stretched waits.

**The same in the turns.** A node waited out the stretched turn of another that could not found, which took 28 s in simulation. The turn of a node that reaches no majority is no longer stretched (`RecoveryTest.norDoesItLengthenTheWaitForAnotherMembersTurn`).

**Test.** `RecoveryTest.oneSlowSyncDoesNotLengthenTheWaitForADeadMember`. `slowDisksFoundAGenerationInAFewDozenSyncs` still passes.
