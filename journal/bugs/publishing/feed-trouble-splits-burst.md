# One feed's trouble served half of a burst

Found by a model that tested 0.7.0 on real processes. One of two feeds lost its link to the leader, or refused posts for 2.5 s, in the middle of a fork. A payment on both branches got 404. In the other direction, one post stuck on a feed's hung disk held every later fork for good.

**Cause.** The leader took the absence of a feed's objection for the publisher's silence, and obeyed any open post, however old. The simulation's checker excused whatever the timer ended.

**Fix.** [The feeds must vouch for the silence](../../end-of-a-burst.md). A post that was already stuck when the branch went on elsewhere holds nothing.

**Cost.** A finished burst that meets a fault waits 10 s more. If its feed never returns, it waits for the next post.

**Tests.** `CoordinatorTest.aProvisionalBranchWaitsUntilItsFeedHasBeenWellForTenSeconds` and the three after it, `ArrivalsTest`, `BurstModel`, and the simulation, whose checker now excuses nothing.
