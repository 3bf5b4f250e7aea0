# After `cluster` was restored from before a revocation, running nodes ignored every rotation

Found by a model that tested the operator's tools. Each command ended with 0, but the old token went on working and the new one got 401.

**Cause.** A node refused any folder that lacked a revocation that it knew, so that a half-copied folder could open nothing up. A restored folder lacks it for ever.

**Fix.** Such a folder is taken once it brings a new authority, and from then on. The node keeps its own revocations in force beside the folder's, and takes back no token that it has seen withdrawn.

**A restart still forgot it**, and a node that started after the revocation had never known the token. Now the list of revocations has tokens' digests too, and each node keeps it in its data folder (`ClusterFolderTest.itHoldsAtANodeThatRestartsToo`).

**Tokens that 0.7.0 had revoked came back**, as a model that read the fix saw. That release listed only the holder's certificates. The file `token-serials` now ties each token to one of them. It is a file of its own, since 0.7.0 would reject a longer line in `tokens`.

**A gateway has no data folder**, so it forgot once the restored folder was installed over its own. `scripts/install` now refuses a folder of the same cluster that lacks an installed revocation (`InstallIT.aFolderFromBeforeARevocationIsRefusedUntilItsClusterHasRevokedAgain`).
To merge the two lists would have kept that host safe from the certificate, but would bring back the leaked secret, and leave `cluster` wrong for the next host. A refusal makes the operator mend `cluster`.

**What is left, as a limit.** A new host remembers nothing, and nor does a gateway whose files are replaced by hand. Its credentials are then byte for byte those of a cluster that revoked nobody, so only another node could tell it, and the first that it dials may be the revoked one.
To pass the list on over links would shorten that, but would let any one node shut out the rest for good, since a revocation is never taken back. Gateways take no tokens, so there only a revoked node's certificate counts.
Folders that 0.7.0 wrote have no `token-serials` until the next `credentials` command.

**Test.** `ClusterFolderTest.aClusterThatWasRestoredFromBeforeARevocationStillRotatesAndTheRevocationHolds`.
