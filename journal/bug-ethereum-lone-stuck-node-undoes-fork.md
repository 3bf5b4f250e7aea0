# A follower that saw only a stuck node took its dead branch for a fork

Left open by [the shared guard](bug-ethereum-stale-node-undoes-fork.md), and listed by the model that wrote it. After a start, or through a
balancer, a node on a block that had lost could take the tip back as soon as the ledger paused.

**Cause.** The guard asked only who had had the head. With one node in sight, nobody could object.

**Fix.** The branch must also be alive: its head has a later time than the fleet's, or it grows while the follower watches. A stuck node's does neither.
If it stays so for three intervals, the follower [says that the head is in doubt](bug-ethereum-rollback-looks-like-lag.md), and the tip stays.

I had meant the rule for every node. But anvil 1.7.1 sets its clock back at `anvil_rollback` and `anvil_reorg`, so its true forks have older times. It has no peers and
cannot be stuck, so it is exempt. Asking whether the node knows the fleet's head by hash was no better: anvil forgets it, and a balancer may ask another node.

**Cost.** A true fork to an older block, as on the OP Stack, where a height fixes its time, is followed at that branch's next block.

**What remains.** A stuck node whose dead block is newer than the ledger's head. Its replies are, byte for byte, those of a healthy node after a
true fork, which must be followed, so no rule can be right for both. The ledger's next block ends it.

**Tests.** `ForkGuardTest`, and `FollowerFailoverIT.aFollowerThatStartsWithOnlyAStuckNodeKeepsTheHeadAndSaysThatItIsInDoubt`. What remains is
`ForkGuardTest.aStuckNodeWhoseDeadBlockIsNewerThanTheHeadUndoesNoFork`, which is expected to fail.
