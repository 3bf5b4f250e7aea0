# A pause of the coordinator served half of a burst

Found by a model that tested 0.7.0 before its release. A publisher posted a fork of six blocks with no pause of its own. After the second, every coordinator node was paused or cut off for 3 s. A payment on both branches then got 404.

**Cause.** The leader ends [a provisional branch](../../bursts-and-returns.md) after 1.5 s, unless a live feed says that a post is arriving. A leader that had heard nobody took the feeds for dead.
The simulation missed it, because its checker excuses any half that the timer ended.

**Fix.** The leader ends a branch only on a message from a replica or a feed. After 0.6 s with none, the wait starts again. A feed starts its own again whenever it finds a leader.
`PostRulesModel` lets the timer fire at any time, so it already covers a later one.

**What is left.** If every feed dies or is cut off while the replicas are heard, the half is still served. The leader hears the same if the fork ended there, and its only feed then died.
Waiting for a feed would leave the dead branch served in that case, after a 202 for the new one.

**Tests.** `CoordinatorTest.aLeaderThatHasHeardNobodyGivesAProvisionalBranchAWholePauseAgain` and `ArrivalsTest.aRetryHoldsItAfterALongTimeWithNoLeader`.
