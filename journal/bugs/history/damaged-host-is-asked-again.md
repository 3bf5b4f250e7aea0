# Replicas kept reading a history host's damaged block, and the host was never told

Found by a model that tested the store. A page with two transactions of that block was refused up to 13 times in a row.

**Cause.** Each failed check switched between the hosts and the archive, so two failures in one query switched back.

**Fix.** If hosts have sent any of the block's bytes, a failure distrusts them for a minute. The reader also tells each host, by asking it for no bytes, and the host's scrub verifies that file next.
A host of release 0.7.0 takes that for an empty read.

**Test.** `HostedHistoryTest.twoReadsThatFailTogetherLeaveTheHostDistrustedAndItChecksItsFile`.
