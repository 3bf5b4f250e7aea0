# Second processes of most names erased a tip that every live node had

Left open by [the fence of claims](old-hosts-outrank-live-fleet.md). The archive was late, so a tip started once all three nodes had it. Copies of two nodes booted behind a cut, and founded from the older record. The live nodes were outbid, took that generation's record, and lost the tip.

**Cause.** Two claims in one archive were taken to prove that the higher generation had every tip of the lower. That holds only for recorded tips.

**Fix.** No claim outranks a served tip that most logs have. If the newer state has chosen no tip of its own, the founder passes over it. Otherwise there are [two histories](two-histories.md), and it waits for the operator.

**The model came first.** `RivalsModel` has the fault `MOST_TWINS`, and holds in 822,078 states. It loses a tip without the rule, and also if most logs always win.

**What no design can do.** The copies may stay, and the cut heal. If one node or replica that knows the tip answers while they recover, they keep it. If none does, they lose it. Compare two runs:

1. The disks are copied at T0. The archive is away for the fleet, and every node has T1, so P4 makes it serve T1. The copies boot beside the archive and a replica that missed T1.
2. The fleet loses power at T0, and two nodes and that replica return.

The copies read the same bytes in both. They must serve in the second, and take a block T1' there, so they do in the first. Both tips have then been served, and one side's must go.
It is the promises' case of old disks on most nodes, whose tips are owed only if the archive or a replica that knows them answers. Replicas keep the lost blocks for `export`, and raise an alarm.

**A narrower rule, not built.** A founder could wait until some replica answers, which would save the tip where the copies reach none. But no coordinator could then start before its replicas, and one replica with an empty folder would end the wait.

**Cost.** The same disks and archive arise if every disk went back while the archive was late, the fleet served on, and the later disks were then put in again. That went on from the record, and now needs `tipfleet restore`.
`RecoveryTest.backupsOfAHistoryThatWasGivenUpNeverOutrankItsSuccessor` asks for the stop and the command, and then for all that it asked before. If the lost history served nothing, it asks for no command.
To go on from the record would lose the live nodes' tip whenever they restart before they have seen the copies' claim, since their disks are then the same in both cases.

**Tests.** `RivalsTest.norDoTheyCostOneThatEveryNodeHasWhileItsRecordIsLate`, `ifTheyHaveChosenNoTipTheFleetGoesOnByItself` and `ifTheyStayOneReplicaThatAnswersThemIsEnoughToKeepThatTip`. The test after that one shows the loss.
