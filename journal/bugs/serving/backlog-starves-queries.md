# Replicas that caught up with a backlog refused most calls until it had ended

Found by a model that read and measured [the pause for imports](surge-holds-the-tip.md), which had caused it. Three one-core replicas with packets of 250 µs were stopped for 40 s, while blocks of 25 MB came every 2 s. Then they got 600 requests a second, which they had carried before. The rule is since [replaced](../../blocks-go-first.md), which ended what stays below.

**Cause.** A replica that lacked over eight blocks counted as late, in case the ledger was faster than it. So did one that had stored nothing for a second, though a backlog's blocks are stored two at a time.

**Fix.** A backlog that has shrunk from its peak by two blocks, and by one more for each 5 s since, makes a replica late only after 3 s in which it stored nothing. Lagging links and a chosen block that it lacks count as before.

| The next 30 s, one run each | Links | Failed | Blocks behind at the end, from 21 |
| --- | --- | --- | --- |
| Release 0.7.0 | 3 | none | 6 |
| Before | 3 | 48% | none after 24 s |
| No pause for 16 links or fewer, unless they lag | 3 | none | 6 |
| The same, which leaves 90 links as before | 90 | 64% | 5 |
| **As built** | 3 | 11% | 10 |
| **As built** | 90 | 2.7% | 8 |

In the run that failed 11%, the cores of the gateways and clients were nearly full, and in the first they were half idle. Why is not known. It answered almost nothing for its first 4 s. Later its backlog stood at 16 for 6 s, and it refused again.

**Failed fix.** Sparing few links broke `SimulatedOverloadTest.aSurgeLeavesImportsTheirTime`. The query threads' sleep alone is not enough for imports that need 65% of the core.

**Cost.** A busy fleet catches up more slowly, and its answers are older meanwhile.

**What stays.** Until it has gained two blocks, a replica cannot tell a backlog from a ledger that outruns it, and gives imports the core. If it waited to see, a surge would hold the tip for that much longer.

A model that read the fix found that the peak is forgotten only when nothing is missing. So a backlog that grows again pauses no link until it is back at the peak, less two blocks and one for each 5 s since. Lagging links and a stall of 3 s still do. No run has shown that.

**Tests.** `ImportStateTest`. `replicaIsNotLateAsItBeginsToGain` and `replicaIsLateOnceItsBacklogGrowsAgain` are expected to fail.
