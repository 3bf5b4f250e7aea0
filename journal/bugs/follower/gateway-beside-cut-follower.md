# A gateway that reached two nodes of three refused everything

Found by a model that tested the core. A gateway and a follower shared a place that lost its path to the leader alone. That follower heard no commits, so the two nodes that the gateway reached never named one tip.

**Cause.** Leadership went to the node that reached most replicas and feeds, and the nodes' own links did not count.

**Fix.** A leader hands over to a node that has had answers from more peers for 2 s. No hand-over for a slow disk or the archive goes to a node with fewer, so the lead cannot go round.

**That took 4 s**, since a pause must not move the lead. Now each node's hello names the followers that have told it that they hear no leader. If the leader has lost one of those, it hands over at once. The follower has commits again within a second (`FailoverTest.thatFollowerHearsOfCommitsAgainWithinASecond`).

**Test.** `FailoverTest.aLeaderThatIsCutFromOneFollowerHandsOverToTheOtherAndStaysOut`.
