# A follower that saw only a stuck node took its dead branch for a fork

Left open by [the shared guard](stale-node-undoes-fork.md), and listed by the model that wrote it. After a start, or through a
balancer, a node on a block that had lost could take the tip back as soon as the ledger paused.

**Cause.** The guard asked only who had had the head. With one node in sight, nobody could object.

**Fix.** The branch must also be alive: its head has a later time than the fleet's, or it grows while the follower watches. A stuck node's does neither.
Meanwhile the tip stays, and [answers say `Ledger-Lost`](follower-fork-waits-without-alarm.md).

I had meant the rule for every node. But anvil 1.7.1 sets its clock back at `anvil_rollback` and `anvil_reorg`, so its true forks have older times. It has no peers and
cannot be stuck, so it is exempt. Asking whether the node knows the fleet's head by hash was no better: anvil forgets it, and a balancer may ask another node.

**Cost.** A true fork to an older block, as on the OP Stack, where a height fixes its time, is followed at that branch's next block.

**A dead block that is newer.** That first rule still believed a stuck node whose dead block was newer than the ledger's head, and I wrote that no rule could do better, since
its replies are those of a healthy node after a true fork. They are, but one can wait until they differ. A follower that has not seen the node move already waits three intervals, in which a
live branch grows. So there the later time no longer counts, and the head is in doubt until the branch grows. That delays only a true fork after which the ledger pauses.

**What remains, and why no rule removes it.** One URL had the head H, and then shows a newer rival X. Either its one node has forked to X, or a balancer has turned to a node that went from H to X
and then lost its peers, while the ledger stayed on H. The second node may hold the same bytes as the first, so no question tells them apart, not even for H by its hash. A rule must treat both alike until the ledger's next block.

| Rule | With the stuck node | At every ordinary fork that is no higher |
| --- | --- | --- |
| Follow X, as now | A dead block is served | Right |
| Wait for growth | Right | A dead block is served for an interval |
| Wait, with `Ledger-Lost` | A false alarm | A dead block is served with the alarm, which closes every subscription; and a fork to a lower head is not followed |

The third is what a follower does after a start, when it has not seen the node move. Once the balancer turns back, answers say `Ledger-Lost` until the next block. Nodes under URLs of their own are not affected.

`BranchChoiceTest.aBalancerThatTurnsToAStuckNodeWithANewerDeadBlockIsBelievedUntilItTurnsBack` shows it.

**Since 0.7.0** a lost ledger makes the fleet refuse, so [doubt raises only `publisher_stalled`](../../choice-of-branch.md). The balancer is a stated limit, and the tip now returns when it turns back.

**Tests.** `BranchChoiceTest`, `FollowerWaitingForkIT` and `FollowerLostLedgerIT`.
