# A repeat made up for a refused block, and split its burst

Found by a model that tested the fixes of forks before their release. The fleet refused a burst's next block. The publisher repeated the last one, and waited over 1.5 s to retry. A payment on both branches got 404.
A publisher that turned to a cut-off feed had the same result, since that feed kept its post for 3 s.

**Cause.** Any 202 ended all earlier trouble, whichever block had been refused.

**Fix.** For 10 s a feed tells the leader of the highest refused block that may follow the branch, and the branch waits until it has that height. A body that was refused unread may be any block.
The model then found a second way: one publisher's repeat of an earlier block ended the wait for a feed that had died with another's post. So only the newest block's 202 ends trouble.
If a post's parent is unknown or provisional, the feed asks the leader at once, and refuses if it has been out of touch for 0.9 s. A first version did so only for plain posts with unknown parents, and a second model split bursts in four other ways. And the leader no longer tells a feed of 0.7.0 that a provisional block is missing, which would ask for a repeat.

**Cost.** A shorter fork waits up to 10 s after any `feed_busy`. In an election, a post of a burst, or one that is ahead of its parent, gets 503, where it used to wait.

**Tests.** `BurstModel`, `ArrivalsTest`, `CoordinatorTest.noRepeatAnswersTheRefusalOfAHigherBlockThoughItsFeedHasDied` and `FeedNodeTest.aFeedThatHasMissedABurstSendsItsPublisherOnWithinThePause`.
