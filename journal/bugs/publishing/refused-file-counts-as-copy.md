# A refused file counted as a 202's second copy

Found by a model that tested 0.7.0 on real processes. One feed refused a post and deleted its file. The retry at another feed got its 202 with one copy.

**Cause.** The leader counted a file from the moment that its feed asked to register it.

**Fix.** Heartbeats say which files the feed has not yet seen in the chain, and those are no second copies. A file that has been seen there is never deleted for a refusal.

**Test.** `CoordinatorTest.aFileThatAnotherFeedMayDeleteIsNoSecondCopy`.
