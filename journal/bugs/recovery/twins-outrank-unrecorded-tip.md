# Second processes of most names erased a tip that every live node had

Left open by [the fence of claims](old-hosts-outrank-live-fleet.md). The archive was late, so a tip started once all three nodes had it. Copies of two nodes booted behind a cut, and founded from the older record. The live nodes were outbid, took that generation's record, and lost the tip.

**Cause.** Two claims in one archive were taken to prove that the higher generation had every tip of the lower. That holds only for recorded tips.

**Fix.** No claim outranks a served tip that most logs have. If the newer state has chosen no tip of its own, the founder passes over it. Otherwise there are [two histories](two-histories.md), and it waits for the operator.

**The model came first.** `RivalsModel` has the fault `MOST_TWINS`, and holds in 822,078 states. It loses a tip without the rule, and also if most logs always win.

**What no design can do.** The copies see old disks on most nodes and an archive that never heard, so they must serve. If they stay, and the cut heals, they are the fleet. That is the first of [the limits](../../../docs/promises.md#limits).

**Cost.** The same disks and archive arise if every disk went back while the archive was late, the fleet served on, and the later disks were then put in again. That went on from the record, and now needs `tipfleet restore`.
`RecoveryTest.backupsOfAHistoryThatWasGivenUpNeverOutrankItsSuccessor` asks for the stop and the command, and then for all that it asked before.

**Tests.** `RivalsTest.norDoTheyCostOneThatEveryNodeHasWhileItsRecordIsLate` and `ifTheyHaveChosenNoTipTheFleetGoesOnByItself`.
