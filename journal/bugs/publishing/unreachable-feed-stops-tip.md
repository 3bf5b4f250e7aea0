# The tip stood while no replica reached the feed in use

Found by a model that tested 0.7.0 on real processes. The feed reached the coordinator and the archive, so it went on giving 202s, and the other feed stayed idle.

**Cause.** A feed takes a block from the archive only if it is missing, which meant that no live feed had it.

**Fix.** When no replica has got the next block for 1.5 s, every block that no replica has counts as missing for the next 30 s, until all live feeds have it.

**Cost.** The tip pauses again twice a minute while the cut lasts. If all replicas stall, the other feeds fetch the backlog for nothing.

**Test.** `CoordinatorTest.aBlockAtAFeedThatNoReplicaReachesIsCalledMissing`.
