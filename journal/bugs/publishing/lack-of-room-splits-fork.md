# A fork with no room to be staged was served in part

Found by a model that tested 0.7.0 on real processes. With the disks that the manual asks for, forks of 11 to 16 blocks were split. One drained replica with a small disk split every fork.

**Cause.** A staged run was limited to 32 blocks and a tenth of the smallest disk. Past that, the rules and our publishers made half of the branch the head.

**Fix.** From edition 3 of the rules, a fork is always staged up to the head's height. The limit on bytes predates offloading: a replica imports staged blocks only while it has room, and crosses through the archive. At lower feature levels, `publish` and `follow` rewind instead.
Hidden steps, as in a rewind, were the other option. They refuse every query meanwhile, where staging keeps the old tip served.

**During an upgrade** a plain burst was still split, since edition 2 must replay as it did. But its room is a logged parameter, and it asks for a retry when that is 0. So the leader gives a burst unlimited bytes, and none for a 33rd block.
That block waits for level 2. `PostCommandsTest.duringAnUpgradeNoLackOfRoomMakesHalfOfABurstTheHead` shows both.

**Cost.** Replicas that are too small for both branches need the archive to cross.

**Tests.** `ProvisionalPostsTest.lackOfRoomDoesNotEndIt`, and `PostRulesModel`, which fails under edition 2.
