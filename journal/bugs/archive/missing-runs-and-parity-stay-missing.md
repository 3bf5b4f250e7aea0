# Runs and parity that release 0.7.0 had deleted stayed missing, and runs of headers for good

This follows from [the scrub's](scrub-mends-half-a-stripe.md) and the imports' wrong deletions, which models found. The blocks remained, but a pass of the scrub takes up to 30 days, and a run of headers
that had lost its spare too could not be made again.

**Fix.** Each pass begins by listing the runs, which finds missing parts without reading any. Runs of headers are cut again from the log's pages. At feature level 2 the replicas go through all heights once more, an
imported past too, and write the parity that no object names. A replica reports each of these as its trouble while it works.

The headers of an imported past, and those that release 0.5.0 sealed, have no pages. They still rest on their two copies.

**Cost.** One listing for each run in a pass. Once, one listing and a read or two for each 32 blocks.

**Tests.** `ArchiveUpkeepTest.allRunsAreBuiltAgainFromTheBlocksAndTheLogWithAnAlarmMeanwhile`, and `ParityBackfillTest.parityThatTheLastReleaseDeletedIsWrittenAgainWithAnAlarmMeanwhile`.
