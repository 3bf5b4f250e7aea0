# The fleet asked for the repeat that split a burst

Found by a model that tested forks on real processes. A feed was paused in mid-burst. The other listed the branch's blocks as `missing`, and the publisher posted them again, as the manual says. Half of the fork was served.

**Cause.** A repeat's 202 ends the wait for a feed.

**Fix.** Blocks of a provisional branch are not listed until it is the head. They have their second copies, and nothing needs them sooner.

**Test.** `FeedNodeTest.noPublisherIsAskedToRepeatABlockOfAProvisionalBranch`.
