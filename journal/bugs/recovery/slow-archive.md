# A slow archive held the tip while a node was down

Found by a model that tested the core. With a coordinator node down, [a tip needs its record](../../../docs/recovery.md#records), so every request to the archive is on its way. All requests succeeded in these runs.

| How it showed | Cause | Outcome |
| --- | --- | --- |
| The leader alone took 2 s for a request, and blocks waited 16 s for as long as that lasted | Only a failed call made the others try the archive | Fixed. Two slow records do too, and the leader hands over to a node whose try was quick. `FoundingTest.soDoesOneThatAloneRecordsSlowly`, and `nobodyHandsOverIfTheArchiveIsSlowForAll` |
| At 0.4 s a request, the tip took over 3 s to move after the leader's death | A new leader reads the newest record, and writes one of its own before the next tip's | Open, though a new leader now makes three requests fewer |
| At 1.2 s a request, two nodes served 37 s after a restart | The founding and the first record take about 28 requests in a row | Fixed. They served after 23 s. `FoundingTest.onAVerySlowArchiveTwoNodesRecordWithin30SecondsOfARestart` |

**Fewer requests.** A leader's check before its first record repeated what the founder or the last leader had done. The seed and a leader's hello now say whether that check stands, and a new leader takes their word. It is then in the same state as a leader that had simply gone on,
and a failed record still brings a new check. `RestoresModel` holds with the founder's word. `FoundingTest.aNewLeaderRecordsAtOnceIfTheLastOneCould` shows it.

**That did not meet the 3 s.** At 0.4 s a request the tip took 4.3 s on a busy machine, where it had taken 4.0 to 5.6 s. The new leader's own record, its log pages and the next tip's record are ten requests in a row. By arithmetic, two records side by side would still take about 3 s after the
dead replica is left out, so I did not build that. Nor did I let the first choice share the leader's first record: that saves one only if a block is already waiting, and puts off the look for a rival. No design meets a fixed time on every archive: with a node down a tip must be in the archive before it starts, or one old disk could lose it. `RecoveryLimitsTest` has a test that is expected to fail.
