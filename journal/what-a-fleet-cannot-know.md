# What a fleet cannot know about its ledger

These cases were examined with the other faults of forks, and stay as they are.

| Case | Why it stays |
| --- | --- |
| Two reports on the head with no `turn` swap on their way | The fleet sees the same bytes as if they had been sent in that order. A `turn` is the order, and our publishers send it. Requiring it would break programs that report once |
| The follower that reported a loss dies, and a standby's node is still on the head | The standby sees the same if its own node is the stuck one. Ending the state would serve a dead branch then. The next block ends it |
| `Ledger-Lost` is missing after the coordinators' disks are lost, until a follower repeats its report | The word was only on those disks. Keeping it would make each report wait for the archive, though a report matters most when things are failing. This one could be narrowed by writing a record at each report; that is not built |
| A block below a young fleet's first is posted without `current=true` | It may be an ancestor, and the fleet has no block to compare it with |
| After a rewind, the ledger returns to exactly the old tip | A block must have the same marks each time that it is the tip, and a rewind forgets the old tip's. The ledger is lost until that branch's next block, so no answer is wrong. Keeping those marks in `Rewound` would mend it; that is not built |
| A publisher in a burst turns to a feed that was cut off before its last 202 | The leader cannot tell that feed from one that is gone for good, which must hold nothing |
