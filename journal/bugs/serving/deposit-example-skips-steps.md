# The example of the deposit recipe left out two of its steps

Found by a model that tested the clients, by reading.

**How it showed.** `deposits.ts` waited for ever on a stream that had fallen silent. It also retried when a stream was refused with `ledger_lost`, where the manual says to stop and call someone. It credited nothing wrongly.

**Cause.** It did not listen for `unavailable`, and `EventSource` hides the comments that show a stream to be alive.

**Fix.** It handles that event, and times the response's bytes.

**That fix worked only until a garbage collection.** Its timer aborted a signal from `AbortSignal.any`, and on Node 20 that no longer reached the response after a collection. The test failed once for that, on a busy machine.
With a collection forced every 0.2 s, the example made one connection to a silent server in 12 s. The timer now ends the stream itself, and it makes four.

**Test.** `ClientsIT.aWatcherLeavesASilentStreamAndStopsAtALostLedger`, which fails without the fix.
