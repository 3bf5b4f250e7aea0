# A feed with a slow link to the leader split a burst

Found by a model that tested forks on real processes. One feed's packets to the coordinator took 2.2 s, and a burst went to two feeds in turn. A payment on both branches got 404.

**Cause.** The leader took a heartbeat's word that no post was arriving as true when it came.

**Fix.** The leader stamps its answers. A feed gives back the last stamp plus the time since, and vouches only for that moment.

A round trip of over 3 s also made every post fail with `coordinator_away`. A feed that still hears its leader now waits twice as long.

**Tests.** `CoordinatorTest.aFeedWhoseNewsIsLateVouchesOnlyForTheTimeAtWhichItSpoke` and `FeedNodeTest.aLeaderThatIsHeardMayTakeLongerOverAPostThanAnElectionDoes`.
