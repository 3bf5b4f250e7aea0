# A burst was split when its blocks shared requests

Found by a model that tested forks on real processes. A fork came in two requests of two blocks, with no parameters, and its first half was served at once.

**Cause.** The feed staged all but a request's last block as if by `head=false`, so the last seemed to end such a run.

**Fix.** If the request has no `head`, the log makes each of its blocks provisional that is no higher than the head. That needs feature level 2.

A first fix let the feed decide. A second model split a burst through a feed that was 200 ms behind, and found that such a request got false refusals at level 1.

**Test.** `FeedNodeTest.aBurstWhoseBlocksShareRequestsIsProvisionalUntilItOutgrowsTheHead`.
