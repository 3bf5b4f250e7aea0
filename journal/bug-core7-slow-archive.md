# A slow archive held the tip while a node was down

Found by a model that tested the core. With a coordinator node down, [a tip needs its record](../docs/recovery.md#records), so every request to the archive is on its way. All requests succeeded in these runs.

| How it showed | Cause | Outcome |
| --- | --- | --- |
| The leader alone took 2 s for a request, and blocks waited 16 s for as long as that lasted | Only a failed call made the others try the archive | Fixed. Two slow records do too, and the leader hands over to a node whose try was quick. `FoundingTest.soDoesOneThatAloneRecordsSlowly`, and `butNotIfTheArchiveIsSlowForAll` |
| At 0.4 s a request, the tip took over 3 s to move after the leader's death | A new leader reads the newest record, and writes one of its own before the next tip's | Open |
| At 1.2 s a request, two nodes served 37 s after a restart | The founding and the first record take about 28 requests in a row | Open |

I did not build a fix for the open two. A new leader could skip its look at the newest record if a peer or the founder had made one. But that look is what ends a generation which a restore has left while its hosts were cut off, and
skipping it would only move the delay at which the limits are passed. `RecoveryLimitsTest` has a test for each, which is expected to fail.
