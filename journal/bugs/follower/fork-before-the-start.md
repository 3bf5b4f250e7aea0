# A fork from before the follower's start was followed only at its next block

Listed by the model that wrote the choice of branch. On a ledger that then paused, the dead branch was served, with only the alarm `publisher_stalled`.

**Cause.** A branch that does not grow won only if this process had seen the node move to it. A restart forgets that.

**Fix.** The node remembers, if it keeps the blocks that it has left, as geth does. One batch asks for its head, and for the fleet's head by hash. A node that gives both counts as seen to move, so the follower decides as it would have without the restart.
It still waits three intervals, and for all its other nodes to deny the head. An earlier try dropped this question since a "no" proves nothing; only the "yes" is used now.

**What no rule can fix.** In each row the follower gets the same bytes, to any question, until the ledger's next block. The fleet must keep its head in one case, and leave it in the other.

| The follower sees | The ledger has forked | It has not | We choose |
| --- | --- | --- | --- |
| A URL goes from the head H to a newer rival | Its node has followed | A balancer has turned to a node that did so just before it lost its peers, and H won | Follow. This is every ordinary fork |
| The same, to a rival that is no newer | Its node has followed | The balancer's other node has received H, and has stopped before it adopted H | Wait |
| At the start, a node is on a rival and lacks H | It drops the blocks that it leaves | It was stuck before H came | Wait |
| At the start, every node is on a newer rival, and stores H | They have left H | They received H, chose the rival, and are stuck | Follow, as we would have without the restart. A model that read the fix pointed this out |
| A node is on an ancestor of H | It was rolled back | It has lost its newest blocks in a crash, or lags | Wait |

A wait is not silent: the follower is unready, and `publisher_stalled` names both blocks. `Ledger-Lost` would close every subscription for a stuck node, which must raise only the alarm. These cases are now stated limits.

**The wait of three intervals** after a restart is a known issue. A node whose branch grows may be cut off with a minority, while the head's node is behind another follower that is starting too. Only that node's next block tells,
and no memory of the time before helps, since nobody could post meanwhile. Following at once would take payments off the chain in that case, and waiting only delays them in the other.

**Tests.** `BranchChoiceTest.afterARestartAForkThatDoesNotGrowIsFollowedIfTheNodeStillStoresTheHead`, and the like in `FollowerWaitingForkIT`. No real geth was tried.
