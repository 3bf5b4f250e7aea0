# A follower that saw only a stuck node took its dead branch for a fork

Left open by [the shared guard](bug-ethereum-stale-node-undoes-fork.md), and listed by the model that wrote it. After a start, or through a
balancer, a node on a block that had lost could take the tip back as soon as the ledger paused.

**Cause.** The guard asked only who had had the head. With one node in sight, nobody could object.

**Fix.** The branch must also be alive: its head has a later time than the fleet's, or it grows while the follower watches. A stuck node's does neither.
If it stays so for three intervals, the follower [says that the head is in doubt](bug-ethereum-rollback-looks-like-lag.md), and the tip stays.

I had meant the rule for every node. But anvil 1.7.1 sets its clock back at `anvil_rollback` and `anvil_reorg`, so its true forks have older times. It has no peers and
cannot be stuck, so it is exempt. Asking whether the node knows the fleet's head by hash was no better: anvil forgets it, and a balancer may ask another node.

**Cost.** A true fork to an older block, as on the OP Stack, where a height fixes its time, is followed at that branch's next block.

**A dead block that is newer.** That first rule still believed a stuck node whose dead block was newer than the ledger's head, and I wrote that no rule could do better, since
its replies are those of a healthy node after a true fork. They are, but one can wait until they differ. A follower that has not seen the node move already waits three intervals, in which a
live branch grows. So there the later time no longer counts, and the head is in doubt until the branch grows. That delays only a true fork after which the ledger pauses.

**What remains.** One URL that had the head, and then leads to a stuck node with a newer dead block. That is, reply for reply, every ordinary fork of one block. Waiting for growth there would serve
each abandoned block for a whole interval more, which is the same wrong answer and far more often, or would raise `Ledger-Lost` at each fork. A node whose block is newer has most
likely seen the head too, so asking for it by hash tells nothing. Nodes under URLs of their own are not affected.

**Tests.** `ForkGuardTest`, and `FollowerFailoverIT.aFollowerThatStartsWithOnlyAStuckNodeKeepsTheHeadAndSaysThatItIsInDoubt`. What remains is
`ForkGuardTest.aBalancerThatTurnsToAStuckNodeWhoseDeadBlockIsNewerThanTheHeadUndoesNoFork`, which is expected to fail.
