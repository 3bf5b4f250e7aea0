# After a deep rollback of anvil, the follower repeated `the node has no block`

A model that tested rewinds saw it once. Anvil had rolled back 400 of 1,000 blocks under faults, and the fleet still refused with `ledger_lost` 90 s later. That run's script and logs were not kept.

| Guess | Trial on real processes |
| --- | --- |
| Anvil forgets old blocks or states | Wrong. After rollbacks of 400 and 1,000, it gave every block and proof |
| The fleet has lost blocks that anvil then abandons | The follower logs those words, but follows the fork |
| The rollback comes while the follower catches up | The same |
| The new branch has only three blocks, or the follower, the feeds, a replica or a coordinator node is killed | The fork is followed |
| **Anvil rolls back while it mines** | The same words and the same refusal, for as long as the trial ran |

**Likely cause.** If anvil 1.7.1 rolls back while it mines a block, that block can keep its old height. The heights between then have no block, by number or by hash. Two of six rollbacks of 400 beside a busy miner left such a gap.
With a gap in the new branch, the follower rightly reports that the ledger has left the fleet's head, but it has no whole branch to send. Nothing proves that the first run had a gap.

**Fix.** No follower can cross it. The warning and the `publisher_stalled` alarm now name the gap and the remedy. Once anvil was rolled back below the gap, the fleet followed by itself.

**Test.** `FollowerRewindIT.aGapInAnvilsBranchIsNamedAndTheBranchIsFollowedOnceItIsWhole`.
