# After 64 foundings, a lost history passed for the fleet's own

Left open by [the stamps](../history/lost-history-put-back.md). A founding also waited for an operator if the record was over 64 foundings old and the archive lacked their claims.

**Cause.** A lineage dropped its oldest ordinary start. A stamp counts unless some start refutes it, so to forget was to believe.

**Fix.** At feature level 2 no start is dropped. Beyond 1,024, two old neighbours are joined into one, as if the generation between them had been lost. That refutes whatever either did.
It costs nothing if that generation settled nothing, since no stamp names it, so those go first. A node that keeps crashing therefore pushes nothing out.

**Rejected.** The whole lineage: a week of crashes would put megabytes into every record for ever. Calling every forgotten stamp lost: a quiet fleet would lose its own catalog after 64 restarts.

**What was checked.** `HistoriesModel` already runs with a whole memory and with a short one, and the founder's rule has not changed. The joining is tested on 3,000 foundings, and not modelled.

**Cost.** By arithmetic, up to about 80 KB in each record. After some 500 foundings that each settled blocks, objects that are stamped before them count as another history's, and are mended as after a put-back.

**What is left.** What a lineage had dropped before level 2 is gone. A founder sees at least the last 512 generations, so the wait for an operator has only moved there.
No bounded memory ends it: the founder must know whether the record's generation is one of its own ancestors, and `HistoriesModel` loses a tip if it trusts what it has forgotten. `RestoresTest.norOneThatIsOlderThanTheLogsRemember` is expected to fail.

**Tests.** `LogStampTest.aHistoryThatWasLostWithoutARestoreStaysLostForEver` and the test after it, and `RestoresTest.norDoesOneInAnArchiveThatLacksThoseClaims`.
