# The example of the deposit recipe left out two of its steps

Found by a model that tested the clients, by reading.

**How it showed.** `deposits.ts` waited for ever on a stream that had fallen silent. It also retried when a stream was refused with `ledger_lost`, where the manual says to stop and call someone. It credited nothing wrongly.

**Cause.** It did not listen for `unavailable`, and `EventSource` hides the comments that show a stream to be alive.

**Fix.** It handles that event, and times the response's bytes.

**Test.** `ClientsIT.aWatcherLeavesASilentStreamAndStopsAtALostLedger`, which fails without the fix.
