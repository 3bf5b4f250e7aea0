# A burst was split when its blocks shared requests

Found by a model that tested forks on real processes. A fork came in two requests of two blocks, with no parameters, and its first half was served at once.

**Cause.** The feed staged all but a request's last block as if by `head=false`, so the last seemed to end such a run.

**Fix.** If the request has no `head` and ends no higher than the head, each of its blocks is provisional.

**Test.** `FeedNodeTest.aBurstWhoseBlocksShareRequestsIsProvisionalUntilItOutgrowsTheHead`.
