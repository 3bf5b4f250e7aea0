# A return to a branch that was left long ago lowered the marks

Left open by [an earlier fix](return-lowers-marks.md), and shown by a test on real processes. A rewind left a branch, and the marks then changed 66 times. After an operator's rewind back, `safe` was the fork point.

**Cause.** The chain keeps only the last 64 changes of marks at heights that need an operator.

**Fix, in part.** A rewind's plan, which stays in the archive, has the changes that were known of the blocks that it gives up. The chain names the last 16 plans, and a feed reads them when a branch has served blocks. The first version passed over a plan that had only its spare left, as another model showed.

**Still open.** A change that was forgotten before its branch was left is in no plan. Nor is one on a branch that lost a shallow fork, and backups have no plans. The marks are then too low, never too high, until the next post that gives them. We weighed three ways to close that, and built none.

| Way | Why not |
| --- | --- |
| Keep every change in the chain | Each record would grow for ever, by 50 bytes a block on some ledgers |
| Write a mark under `staged/1/` for each served change | It can double the archive's objects, and `export` takes such a block for one that was never served if a recovery has cut the log |
| Refuse the branch's end unless it gives both marks | `publish` cannot give them, so the fleet would stay on a dead branch |

Pages of changes beside the settled log would do. Backups, restores and repair would all have to know them.

**Cost.** Up to 16 digests in each record, on a fleet that has marks and has rewound. Such a return reads those plans once.

**Tests.** `DeepForkIT.aBranchThatARewindLeftKeepsItsMarksHoweverOftenTheyHaveChangedSince`, and the expected failure after it.

**Closed in 0.9.0.** [A return gives its own marks](../../marks-of-a-return.md).
