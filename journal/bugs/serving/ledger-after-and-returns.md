# Ledger-After could give a rival or a dead branch

Found by the model checker, when returns and rewinds were added to `RegionsModel`.

**Cause.** The header names only a block. With heads A, B, A, a fleet at B took a client of A's second turn for one of its first. On a ledger with no marks, it also took a block of another fleet's rewind for an old fork that it had missed.

**A first attempt** answered only if the block is on the tip's chain, or finalized. With no marks, that refuses a client for ever after any fork. It also failed when the model's ledger stepped back to an ancestor, but no fleet serves such a step.

**Fix.** A block off the tip's chain counts only once the ledger cannot have it as its head.

| The block | It counts |
| --- | --- |
| Was served here, and abandoned by a fork or a rewind | When its height is final here, since a return goes no deeper |
| Any other | When its height is finalized, or with no marks, is below the 1,000 blocks that a rewind may replace by itself |

In the model, no answer is then from an earlier turn, with returns and rewinds mixed. Fleets also need no longer hear of two rivals in the same order.

My first version forgot that fronts remember what has passed: a client of A's first turn would have let in one of its second. A verdict on a block that is not final now holds only for its tip.
So most requests with a recent block make one more call.

The first row also shortens a refusal that a model found while testing forks. After a rewind, a fleet refused its own last tip until that height was finalized, since it looked only among unsettled blocks.

**Cost.** After any fork, a client that names an abandoned block is refused for about 16 blocks, even at the fleet that served it. It was answered at once. No rule can do better with this header: the fleet at B has the same state,
and gets the same request, whether or not another fleet has served the return. A header that also named the fleet would spare clients that have not moved; they can leave it out instead.

**What no rule can fix.** Suppose that a fleet answers a client whose block X is off its chain. Nothing in that fleet differs if, a moment earlier, another was rewound to a branch that ends at X. So a rule either refuses such a client for ever,
or trusts some bound on rewinds. An operator can pass any bound, so that is a stated limit. `REWINDS_OF_ANY_DEPTH` shows it in the model.

**Tests.** `RegionsModelTest`, where both old rules are now planted flaws; `PassedBlocksTest`; `RegionsIT`.
