# After `cluster` was restored from before a revocation, running nodes ignored every rotation

Found by a model that tested the operator's tools. Each command ended with 0, but the old token went on working and the new one got 401.

**Cause.** A node refused any folder that lacked a revocation that it knew, so that a half-copied folder could open nothing up. A restored folder lacks it for ever.

**Fix.** Such a folder is taken once it brings a new authority, and from then on. The node keeps its own revocations in force beside the folder's, and takes back no token that it has seen withdrawn.

**A restart still forgot it**, and a node that started after the revocation had never known the token. Now the list of revocations has tokens' digests too, and each node keeps it in its data folder (`ClusterFolderTest.itHoldsAtANodeThatRestartsToo`).

**What is left.** A gateway has no folder, and an emptied one remembers nothing. They could learn the list only from other nodes, which would let any one node shut out the rest. Tokens that 0.7.0 revoked are not listed.

**Test.** `ClusterFolderTest.aClusterThatWasRestoredFromBeforeARevocationStillRotatesAndTheRevocationHolds`.
