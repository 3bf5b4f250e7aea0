# A late report of a fork could undo the word that the ledger was found

Found by a model that read the code. No release had it. A copy of `POST /v1/ledger/fork` that waited at a paused feed would raise the warning after a later `"lost": false`.

**Cause.** The report said nothing of when it was made.

**Fix.** It takes a turn, as a report on the head does, and `publish` gives one. The feed asks the leader for the present turn first.

**Test.** `FeedNodeTest.aStreamReportsAForkThatGetsNoSecondCopyButAReportOfAnEarlierTurnIsRefused`.
