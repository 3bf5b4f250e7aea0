# After a rewind of over 1,000 blocks, counts were refused until every block had been read

Listed by the model that built rewinds.

**Cause.** A subtotal cannot be truncated, so a rewind drops the run that spans its base. Old counts were all merged into one run, as soon as they were 1,024 blocks old.

**Fix.** No run of `TOTALS` is longer than the chain above it (`TotalsMerges`). So a rewind leaves fewer blocks to count again than it gave up, or about 256 if that is more. Runs are grouped by their heights, and not by how many there are,
so replicas that plan at different times never make two that overlap in part.

| Option | Why it lost |
| --- | --- |
| Subtract the given-up blocks | The whole run must be written again first, and each replica that holds the old one must know not to read it |
| Keep a count for each block | The index would never shrink |
| Truncate, and count an account's cut subtotal from its history | For a busy account, every count would read thousands of blocks |

**Cost.** Each doubling of the history adds two or three runs, which a count must search, and which the owners keep. By arithmetic, a year has about 40 where it had about 15. At feature level 1, `COUNTS` is merged as 0.7.0 does.

**Tests.** `TotalsMergesTest`, and `StoreRewindTest.anOperatorsDeepRewindLeavesFewerCountsToCutAgainThanItGaveUp`.
