# Forks posted in a burst, and returns to a rival

Three plain uses gave wrong answers. A fork posted block by block [made a payment vanish](bugs/publishing/payment-vanishes.md). A ledger that went from A to B and back
[left B served](bugs/publishing/return-not-served.md). And [the 258th block at one height](bugs/publishing/rivals-at-one-height.md) needed a new fleet.
Queries are now refused on a lost ledger, so a false alarm is an outage too. Edition 2 of the rules mends these.

## A fork in a burst

"A lower fork, and then silence" and "the start of a longer fork" look the same until the next post, so no rule hides a fork at every pace.

| Option | Outcome |
| --- | --- |
| Refuse a fork that has no `head` parameter | Breaks every publisher that follows the old manual |
| Make the block the head, and hold the tip back | [Tried before](tip-order.md), and it broke P4 |
| Stage it, with the timer at the feed | A feed that dies leaves the dead branch served |
| Stage it, with the timer at the leader alone | The leader cannot see a 202, nor a large block that is still arriving |
| **Stage it; the leader times it, and a live feed may prolong that** | Chosen. A fork that ends no higher is served 1.5 to 1.8 s later, unless it says `head=true` |

A fork used to stop the tip on the old branch at once. A provisional one does not, so a tip that lags could make the fork point final and drop a block that had its 202. The leader passes over such a choice.

## A return

The old argument, that a return cannot be told from an older answer, was wrong: epochs tell tips apart. The block gets a new order. The post names the head's order, since after A, B, A, B a late "A after B" matches by hash.

- **Moving the block to the end of the tree** would put it after its unserved descendants. Dropping those, or staging them again, lets a late repeat move the head. They stay, as skipped blocks, and the head is found by its order.
- **A return to the tip itself** keeps its order. With a new one, every replica would seem to lack the tip until its next report.
- **The marks of the first time** are kept with the block, and cleared when a descendant is served. One comparison then guards both P1 and P2, even after that descendant has settled.

## What the checks found

`PostRulesModel` runs the real `ReplicatedState` through every order of four moves of the ledger, late repeats, timers and tips: 617,913 states. The simulation runs 1,000 seeds under faults, with the level rising among them.

1. The model found that a timer ended a *later* word that the ledger was lost, and left a dead branch served with no alarm. Any such word now cancels the timer.
2. The simulation then found the reverse: a late repeat of an *earlier* word cancelled a true fork. The model had missed it, because its publisher stopped at the first alarm. The order that publishers see now
   rises with a provisional block too, and when a lost ledger is found again. The model's publisher goes on.

## Words with no turn or order

Two such reports that swap places on the way equal two that were sent in that order, so nothing can tell which is late. Requiring a turn would break documented programs. They count as they come, but cannot undo a report that had a turn.

## A stalled publisher

The time since the last block says nothing, since a ledger may be quiet. So publishers report on themselves. The log holds one bit, that reports are expected, so an election or a restart does not forget a dead follower.
A list of names was rejected: each renamed host would be an alarm until somebody cleared it.

## On real processes

In one run, two replicas shared four busy cores with the other nodes. A lone provisional block was served 1.64, 1.77 and 1.79 s after its 202. The fleet served 2,600 rivals at one height, took a wiped
replica back, and then grew and sealed as usual. Such rivals stay unsealed until final blocks follow them, since a segment ends with one.

## Catching up from the archive

A replica that lacks over 100 MB asks the archive before its peers. In [a trial](zone-loss-on-machines.md) with other changes, returning replicas took 6 to 16 s in place of 30.
That version waited again for each block at an archive that failed slowly. Now one slow download leaves all blocks to the peers for 30 s. This version has not been timed.
