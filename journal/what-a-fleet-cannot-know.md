# What a fleet cannot know about its ledger

These cases were examined with the other faults of forks, and stay as they are.

| Case | Why it stays |
| --- | --- |
| Two reports on the head with no `turn` swap on their way | The fleet sees the same bytes as if they had been sent in that order. A `turn` is the order, and our publishers send it. Requiring it would break programs that report once |
| The follower that reported a loss dies, and a standby's node is still on the head | The standby sees the same if its own node is the stuck one. Ending the state would serve a dead branch then. The next block ends it |
| A block below a young fleet's first is posted without `current=true` | It may be an ancestor, and the fleet has no block to compare it with |
| A publisher in a burst turns to a feed that was cut off before its last 202 | The leader cannot tell that feed from one that is gone for good, which must hold nothing |

Two cases once stood here, and were fixed: [`Ledger-Lost` after a recovery](bugs/publishing/recovery-forgets-ledger-lost.md), and a return to exactly the tip that a rewind left.
