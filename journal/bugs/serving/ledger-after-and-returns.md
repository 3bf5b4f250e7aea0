# Ledger-After could give a rival or a dead branch

Found by the model checker, when returns and rewinds were added to `RegionsModel`. [A token](../../ledger-token.md) has since replaced the first rule below, and closed both issues that this entry leaves open.

**Cause.** The header names only a block. With heads A, B, A, a fleet at B took a client of A's second turn for one of its first. On a ledger with no marks, it also took a block of another fleet's rewind for an old fork that it had missed.

**A first attempt** answered only if the block is on the tip's chain, or finalized. With no marks, that refuses a client for ever after any fork. It also failed when the model's ledger stepped back to an ancestor, but no fleet serves such a step.

**Fix.** A block off the tip's chain counts only once the ledger cannot have it as its head.

| The block | It counts |
| --- | --- |
| Was served here, and abandoned by a fork or a rewind | When its height is final here, since only a rewind returns deeper |
| Any other | When its height is finalized, or with no marks, is below the 1,000 blocks that a rewind may replace by itself |

In the model, no answer is then from an earlier turn, with shallow returns and rewinds mixed. Fleets also need no longer hear of two rivals in the same order.

**Still open: a return by a rewind.** The first row trusts that none ends on a block that this fleet has abandoned. The model had passed only because its returns were kept shallow, which a model that reviewed the change noticed.
We then dropped that row, and the model held with returns as deep as any rewind. But every ordinary fork then locked its clients out until the height was decided: 13 minutes on Ethereum, and 1,000 blocks with no marks.
No retry lasts so long, so the row came back. No rule between the two is safe, by the argument under "Cost".

My first version forgot that fronts remember what has passed: a client of A's first turn would have let in one of its second. A verdict on a block that is not final now holds only for its tip.
So most requests with a recent block make one more call.

That check was made on the tip that the response names, so a batch with a passed call, which names none, skipped it. A model that read the fix found that. The gateway now checks the replicas' tip before it asks the upstream node, so no transaction is sent twice.

The parent of the fleet's first block counts as an ancestor. Of older blocks the fleet knows nothing, and they may be a deep fork's.

**Cost, which stays a known issue.** After any fork, a client that names an abandoned block is refused for about 16 blocks, even at the fleet that served it. It was answered at once. No safe rule can do better with this header: the fleet at B has the same state,
and gets the same request, whether or not another fleet has served a return to A. A header that also named the fleet would spare clients that have not moved; they can leave it out instead.

**The two runs.** West serves block A, and a client gets it. The ledger forks to B, and West serves B's branch until A's height is final there.

1. In one run, nothing more happens. The client sends A to West, and the right answer is from B's branch.
2. In the other, the ledger returns to A, and West has yet to hear. East serves A to the client, which sends A to West. An answer from B's branch is now wrong.

West has the same state and the same request in both, and no clock bounds how late it hears. So it answers both, or refuses both until A's height is decided.
Nor can East hold A back or mark it. If it lagged and missed B, then A is a plain next block to it.
Only more than a block's name in the header, or a link between the fleets, could tell the runs apart.

**What no rule can fix.** Suppose that a fleet answers a client whose block X is off its chain. Nothing in that fleet differs if, a moment earlier, another was rewound to a branch that ends at X. So a rule either refuses such a client for ever,
or trusts some bound on rewinds. An operator can pass any bound, so that is a stated limit. `REWINDS_OF_ANY_DEPTH` shows it in the model.

**Tests.** `RegionsModelTest`, where both old rules are planted flaws, the deep return is expected to fail, and `aFleetCannotTellAClientOfAnOldForkFromOneOfADeepReturn` replays the two runs; `LedgerAfterTest`; `PassedBlocksTest`; `RegionsIT`.
