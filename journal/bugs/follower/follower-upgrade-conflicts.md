# After an upgrade, an OP Stack block of 0.5.0 stopped the follower for good

Found by a model that read [the change to the fee members](follower-leads.md), and was in no release. The follower of 0.5.0 was stopped while it caught up, from a node that gives deposits fee members, and left 16 blocks staged.
The new follower got `conflicting_block` for the first of them in every round. So it did for three blocks whose only feed had lost its disk.

**Cause.** A known block must be posted with the content that it has, and the fee members now come from the block and not from the node.

**Fix.** On the OP Stack, the follower first posts a staged or lost block by itself, which moves nothing. If that conflicts, it reads the block again as 0.5.0 did, with all the same checks of roots and balances.

To post only the children of staged blocks would pass any content, but cannot restore a lost block, or make a staged one the head.

**Cost.** One more post for each such block.

**What remains.** A block to which 0.5.0 gave other accounts or transfers conflicts still, as after an edit on anvil or a SELFDESTRUCT that it dropped. To pass it, this release would have to keep those mistakes. The follower of 0.5.0 can post it.
Two other ways were weighed. Building on the staged content would serve balances that this follower knows to be wrong. Replacing it would give one hash two contents, while a replica that is away may still hold the first (P1).

**Tests.** `FollowerUpgradeIT`. Its `aStagedBlockThatLacksAnAccountIsPassed` is expected to fail.
