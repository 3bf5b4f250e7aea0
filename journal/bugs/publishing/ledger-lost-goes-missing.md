# `Ledger-Lost` went missing in four ways while the head was still dead

Found by a model that followed up a doubt: does the alarm outlast restarts? It is in the coordinator's log, so no restart of a feed or a leader drops it there.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A replica or gateway that had just started answered without the header for up to a second. By reading, so did a gateway whose replicas had all been unready for a moment. | The port copied the flag once a second, and a gateway with no ready replica called it false. | Each answer reads the flag. A gateway keeps its last value while no replica is ready. |
| A staged block ended the alarm, though the dead head stayed the tip. | Any registration ended it. | Only a new head does. Posts that 0.5.0 logged replay as before. |
| A follower that restarted ended a true alarm, if the node that had raised it was away and another was stuck on the dead head. | A node that had not answered counted as not being on another branch. | Every node must have answered. |
| A new head ended the header while the dead branch was still the tip: for a moment as a rule, and for as long as a block of the new branch was missing. A model found this later, on a fleet that was given a slow branch. | The header followed the head, and answers come from the tip. | It stays until the started tip and the chosen one are both on the head's branch. |

**Cost.** If one of a restarted follower's nodes is away, a false alarm lasts until the next block. The first answers from a new tip may still have the header, until every replica has heard of its start.

**What stays.** An alarm outlasts the follower that raised it, until the next block or a report that the head is good. A standby whose node is on the head does not end it. It cannot tell
whether the dead follower's node or its own was the stuck one, and a false alarm costs less than a missing one. So that is among the limits of the promises. The alarm now also [outlasts a restore](recovery-forgets-ledger-lost.md).

**Tests.** `ThroughGatewayTest.theVeryFirstAnswersOfAReplicaAndOfANewGatewaySayThatTheLedgerIsLost`, `PostHistoryTest.theAlarmOutlastsStagedBlocksAndEndsWithANewHead`,
`theLedgerStaysLostUntilTheDeadBranchIsNoLongerServed` and the two after it, `BranchChoiceTest.afterARestartAnAlarmStandsUntilEveryNodeHasAnsweredAndNoneIsElsewhere` and `FeedIT.aReportedAlarmOutlastsItsPublisherAndEveryProcessOfTheFleet`.
