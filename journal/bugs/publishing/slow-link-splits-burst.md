# A feed with a slow link to the leader split a burst

Found by a model that tested forks on real processes. One feed's packets to the coordinator took 2.2 s, and a burst went to two feeds in turn. A payment on both branches got 404.

**Cause.** The leader took a heartbeat's word that no post was arriving as true when it came.

**Fix.** The leader stamps its answers. A feed gives back the last stamp plus the time since, and vouches only for that moment.

A second model killed a feed that was 40 ms away, just after another's 202. The leader had not heard it since the post, and so did not wait for it.
A provisional block's 202 now waits until the leader has heard every live feed. That costs a round trip to the furthest, or 0.4 s just after one has frozen.

A round trip of over 3 s also made every post fail with `coordinator_away`. A feed that still hears its leader now waits twice as long.

**Tests.** `CoordinatorTest.aFeedWhoseNewsIsLateVouchesOnlyForTheTimeAtWhichItSpoke` and `FeedNodeTest.aLeaderThatIsHeardMayTakeLongerOverAPostThanAnElectionDoes`.

**Closed in 0.9.0.** [No timer ends a fork](../../no-timer.md).
