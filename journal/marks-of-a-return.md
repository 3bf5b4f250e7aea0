# A return gives its own marks

The settled log has no `safe` or `finalized`. When a rewind takes the fleet back to blocks that it once served, a new end without marks should inherit theirs.
Release 0.8.0 kept the last changes of marks in the chain, and older ones in the plans of the last 16 rewinds. [Some were still forgotten](bugs/publishing/return-finds-marks-forgotten.md), and the fleet then served lower marks than had been published, in silence.

| Option | Result |
| --- | --- |
| Remember more | Any bound leaves a case, and the fleet cannot tell a forgotten mark from none |
| Put the marks in the settled log | A new format for the log's pages and hash, and old entries would still lack them |
| Refuse unless the branch gives each mark that the tip has. Chosen | A return that 0.8.0 got right may now get 409 `marks_needed` |

`follow` always gave both marks. `publish` had no way to, so its input now takes `safe` and `finalized`. It posts each with its own block, and repeats the newest with a deep branch's end, since the fleet ignores marks on a settled block.
At first only a rewind that `publish` began itself did so. Under an operator's permit the branch looks like an ordinary fork, and a retry after `marks_needed` finds its lower blocks staged without marks. So every block of a fork repeats them.

The marks are asked for before the operator is. In the other order, `rewind` would succeed and the feed would then refuse the waiting branch where no publisher hears it.

**A wrong guess.** The trial deleted the chain's list of changes outright. But during an upgrade a feed of 0.8.0 reads that list from a new leader's chain, and would have taken the empty one for "no marks".
So the list is kept up at feature level 2, and dropped at level 3. The older marks in plans are no longer written or read.

**What stays.** The revived blocks below the end get the marks of the base. None of them can be the tip again, but a later fork from one that gives no marks inherits a lower `safe` than that block once had. `finalized` cannot fall.
