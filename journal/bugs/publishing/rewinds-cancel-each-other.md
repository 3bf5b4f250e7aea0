# Two publishers cancelled each other's rewind

Found by a model that tested 0.7.0 on real processes. A follower with two nodes never got through a deep fork. In other runs the fleet rewound to a branch that the node had left during the check, and `publish` gave up at the first error after a long check.

**Cause.** Each differing end cancelled the running check, which forgot what it had read. A check that did finish committed by itself, however old its post. The publisher's patience ran on meanwhile.

**Fix.** Checks queue, and share what they have read. Only a waiting post commits, and `follow` looks at its node before each repeat. `checking_branch` renews the patience. A `publish` that loses the race goes on from the winner's end.

**Cost.** A publisher must repeat the end after `checking_branch`, as the message always asked.

**Test.** `PostsAtAnyDepthIT.rivalEndsAreBothCheckedAndNeitherCommitsWithoutAPost`, `CheckQueueTest`, and the last two of `FeedFailoverTest`.
