# The tip stood though a block had two copies

Found by models that read the code, in two forms.

**A feed that reaches only one replica.** [The earlier fix](unreachable-feed-stops-tip.md) applied only if no replica had the block. Now it also does when most lack it, and none has got it for 3 s.
Such a block has had its second copy and is not in the archive, so its feed now puts it there for the others.

**One replica, and no feed.** The leader did not count the archive's `pending/` copy, though P4 does. Feeds now tell every coordinator node of those copies, and they count while no feed is live.
A feed that finds a served block there takes it and uploads it as usual, before that copy is deleted.

**Tests.** `CoordinatorTest.aBlockThatStopsAtOneOfThreeReplicasIsCalledMissingToo` and `theArchivesCopyCarriesALoneReplicaOnWhenNoFeedIsLeft`, and `FeedNodeTest.aBlockThatWasServedWhileOnlyTheArchiveBackedItUpReachesItsLastingPlace`.
