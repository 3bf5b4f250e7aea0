# Old hosts that founded without the archive outranked the restored fleet

Found by a model that tested the coordinator's fixes. A fleet was restored on new hosts. The three old hosts booted, and reached the archive only after they had founded a generation without it. They wrote one record, and the live fleet's next restart fell from block 10 to 2.

**Cause.** Such a generation stores no claim, so it fences nobody, and [my numbering by the date](bug-core-old-disk-outranks-restored-fleet.md) put it above the live one. `RivalsModel` has no founding without the archive, so it could not show this.

**Fix.** A founder first claims one above what it knows. Only when the archive has taken that claim does it claim again by the date. So a generation that was founded without the archive ranks below any later restore, and is itself fenced when it reaches the archive.
Checking the archive before such a generation's first record was the finder's idea, but its logs would still have won its own next founding. This rule is tested in the simulator, and is not modelled.

**Cost.** One more claim, and one more sync on each node, for each founding. If the archive goes away in the milliseconds between the two claims, the second number is dated and unclaimed.

**Test.** `RivalsTest.oldHostsThatFoundWithoutTheArchiveNeverOutrankTheRestoredFleet`.
