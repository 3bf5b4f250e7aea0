# After the archive went back, a returning disk or old hosts erased served tips

Found by `RandomRivalsTest`, and by reading the limits of [the ids of restores](bug-core3-outbid-forgets-accepted-block.md). It showed in three ways:

1. Disks and the archive went back together, and the nodes founded under a date that was behind. A disk or replica of the lost history returned, and its higher generation became the seed.
2. The archive was put back to before a restore. Old hosts booted, founded and recorded. The restored fleet was outbid, and founded from their record.
3. Old hosts on release 0.5.0 did the same with no archive put back, since they ignore the ids.

**Cause.** The founder took the highest generation for the latest. That holds only if each founder could see the generations below its own.

**No rule can choose.** In the first case the founder hears one disk of generation 9, and most logs and the record of 4. It hears the same if 4 is the lost history, and those went back to a copy of it. In the second, the old hosts see what they would see after a power loss, so they must serve.
Either way both sides may have served tips that the other lacks.

**Fix.** The founder stops and names both histories, and `tipfleet restore` or the removal of one side settles it. [recovery.md](../docs/recovery.md#two-histories) has the rule. It uses the chain's lineage and the claims, so no format changes.

**The model came first.** `HistoriesModel` has three disks, old hosts and an archive, which go back to copies. It checks that no seed lacks the last tip, and that one bad disk never stops a founding. The rule holds in a million states with three foundings.

| Rule | Outcome |
| --- | --- |
| Ignore a log that has no claim and does not descend from the record, and go on | Loses a tip in five steps. That log may be of a generation that was founded without the archive |
| Stop whenever the seed has passed over the record or most logs | Stops a fleet with one bad disk, in six steps. My first draft did so for most logs |
| Ask only for the higher generation's claim, or only for the lower's | Each loses a tip |
| Go on if most logs have a restore that the record lacks | Loses a tip in nine steps, so I took this exception out |
| Compare no restores | Old hosts of 0.5.0 erase a tip, since they keep no lineage |

**Cost.** Such a fleet refuses all queries until an operator acts. A founding asks for two more listings only if its seed has passed over the record or most logs.

**What is left.**

- The old hosts of cases 2 and 3 still serve their history to fronts that have their addresses. Nothing in the archive can tell them, or 0.5.0 does not read it.
- The model trusts the date in one place: a founding without the archive takes a number above the archive's claims. Without that, and with most disks old, a later disk wins although both claims are there.
- A lineage has 64 generations, and 0.5.0 keeps none.
- Hosts that part within one generation, with no restore, look like nodes with old disks. They count as a wrong `--force`.

**Tests.** Seven in `RestoresTest` fail without the rule, from `oldHostsThatFoundOnAnArchiveThatWasPutBackCostTheRestoredFleetNoCommit` on. That one and `norDoesItIfDisksWentBackWithTheArchiveSoThatNobodyRestored` were expected to fail, and asked
for progress with no operator. They now ask for the stop, its message, and every commit after the remedy. `RandomRivalsTest` now also leaves a disk in place under wrong dates, and fails without the rule.
`ModelCheckTest.twoHistoriesOfOneFleet` runs the model. `oldHostsOfAnOlderReleaseFoundNoGeneration` is expected to fail.
