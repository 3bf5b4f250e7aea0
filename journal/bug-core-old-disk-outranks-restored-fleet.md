# After a restore, one returning disk threw away every tip served since

Found by a model that tested the core. A fleet in generation 6 was restored from a backup that knew of generation 1, and served up to block 12 under a low number. The third host then returned with its
folder during a founding, and the tip fell to block 5.

**Cause.** A founder numbered its generation just above the claims that it could see, and the restore had taken those back.

**Fix.** A generation's number is at least the seconds since 2020. That applies to every founding, since disks and an archive can also go back together with no `restore`. [The rule, and its model](bug-excused-old-hosts-outrank-live-fleet.md) are with the first bug of this root.

**Cost.** The restoring node's date must be later than those that numbered the lost generations.

**Test.** `RivalsTest.aDiskOfAHistoryThatARestoreGaveUpNeverOutranksTheRestoredFleet`.
With a date that is behind, the loss remains, as `RivalsTest.norDoesItIfTheRestoringNodesDateIsBehind` shows. It is expected to fail.
