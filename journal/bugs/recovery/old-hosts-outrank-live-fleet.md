# Two replaced coordinator hosts booted for ten seconds, and the next restart lost every tip since

Found by a model that tested the cases which the promises excused. B and C were replaced. Their old hosts later got power while A was down, founded generation 3 from the archive, and
wrote one record. Generation 2 served on with no alarm. At its next restart the founder took that record, and the tip fell from block 8 to 3.

**Cause.** The newest state is the one of the highest generation. That is sound only if a founding stops the generation before it, and if the archive's claims never go back. Replaced hosts
break the first and a restore breaks the second. The models had neither fault. Six other bugs have the same root.

**The model came first.** `RivalsModel` makes each generation an actor that runs for as long as it likes and meets the others only in the archive. That covers any number of twins.

| Candidate | Outcome |
| --- | --- |
| The leader lists the claims after each record, and starts no tip under a higher one | Holds, with any twins if each tip is recorded, and with a minority of twins if tips may start on every node's sync |
| It lists them before the record | Loses a tip in seven steps |
| It looks for a later generation's record, and not its claim | Loses a tip in seven steps |
| After a restore, number the generation above the copy's claims, as before | A lost disk outranks the restored fleet |
| Number every generation by the date | Holds |
| A lineage id for each restore | [Built later](outbid-forgets-accepted-block.md). It needs no clock, but logs, records and replicas' chains must all carry it. It also misses disks and an archive that go back together with no `restore` |
| Never take a seed that lacks a served tip, and stop | Not built. With the first rule no such seed arises, and an operator could do nothing with the stop |

The first run of the model with unrecorded tips failed. That was the model's mistake: it let a node that had answered claim 4 take part in generation 2.

**Fix.**

1. A record counts only if the archive has no higher claim. An outbid leader founds anew above it, and its followers obey its claim. It writes no page of the settled log either.
2. A founder stores its claim only once a majority has stopped. Before, any lone claim reached the archive, and would now have ended a healthy generation.
3. Moves are stored in the archive, and a founder reads them before it claims. So replaced hosts do not found at all. This part is tested, not modelled.
4. Generations are numbered by the date.
5. `members replace` needs a leader and the archive, or `--force`.

A first design had the outbid leader merely leave. By reading, the next leader could then let it rejoin before leaving in turn, for ever. Having leaders list the claims on a timer was dropped too: it would
shorten a rival's older answers, but two idle rivals would outbid each other without end.

**Cost.** Each tip takes one more listing, and a read of the marker. An archive of 0.5.0 may hold a failed claim above the running generation, which costs one founding of about 3 s after the upgrade.
Generation numbers have nine digits.

**What is left.** If most seats have two live processes, one side's archive is late, and the other founds just then, an unrecorded tip could be lost. That was [fixed later](twins-outrank-unrecorded-tip.md).

**Tests.** `RivalsTest`, `RandomRivalsTest`, which also plants both mistakes, `MovesTest`, `ArchiveRecordsTest.aLeaderLearnsOfAHigherClaimWithItsRecord`, and `ModelCheckTest.generationsThatRunSideBySideAndRestores`.

**The finder's script** replaces two dead nodes of three, which now needs `--force`. Its copy adds that option to `members replace`, and differs in nothing else. The tip was block 8 before the restart and after it.
