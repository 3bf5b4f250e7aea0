# A fork that got a 409, or met a restart, raised no warning

Found by a model that tested forks on real processes. In one case the publisher had missed the fork's first block, and got `unknown_parent`. In the other it posted while most coordinator nodes restarted.

**Cause.** A feed passed an offer on only if the post would be retried, and `publish` reported no fork after any 409. And an offer named the head by its last move, which a new generation changes.

**Fix.** Every offer that is not accepted is passed on, unless the log has judged it too deep or late, or it lies below the first block. An offer names the head's hash too, and outlasts a new generation.
One that went to a leader in its last 0.9 s is told to the next as well. A post that fails during a rewind, or at a feed that is out of touch, is judged when the feed next knows the head.

The 30 s are counted on each coordinator node's own clock, so they begin again if the next leader has restarted. No time in the log could be trusted instead.

**Tests.** `FeedNodeTest.aForkThatIsRefusedForGoodIsOfferedButNoBlockThatMayOnlyBeAhead`, `RewindTest.anOfferOfAForkOutlastsANewGenerationButNoMoveOfTheHead` and `ArrivalsTest.theNextLeaderHearsOfAForkThatTheLastMayNotHaveLogged`.
