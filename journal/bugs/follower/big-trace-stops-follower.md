# One cheap transaction stopped the follower for good

Found by a model that tested the Ethereum follower against anvil. A transaction of 224,759 gas made 1,100 calls with the same 128 KiB of
input. Its trace had 275 MiB, over the follower's limit.

**Cause.** The call tracer prints every input, and the follower had no other way to learn of payments.

**Fix.** `Tracers` asks in ever smaller pieces: the block alone, each transaction, and at last a JavaScript tracer that gives only the payments. It
remembers where the usual tracer failed, since that may have taken the node down. A reply that is too large is not asked for again, and
the limit follows the heap.

That still stopped at a node without scripts. So a transaction's own trace is now read as a stream, and its inputs are dropped as they arrive (`MemberFilter`). This moves the limit to the node,
and a full block of such calls has a trace of over 100 GB, so the script stays as the last resort.

I had planned a script of `enter` and `exit` hooks alone. The source of revm-inspectors 0.39.0, which anvil and reth use, shows that its hooks never
report a failed CREATE, and give a SELFDESTRUCT as a repeat of the running call. The script reads both from the steps.

**Cost.** The script is slow, since it sees every step. It has run on anvil, and was only read against geth's `eth/tracers/js/goja.go`.

**What remains.** The script, being the last resort, had 120 s like the rest, and now has an hour (`CallPatienceTest`). A node that gives neither trace in its time stops the follower, which logs the transaction and how each tracer failed. Nothing else lists a transaction's payments: the prestate differences give only net
changes, so `transfers` could be wrong, and the opcode logger prints the whole stack at every step.

**Tests.** `LyingNodeIT.aTransactionWhoseCallTraceIsTooLargeToTakeIsReadWithItsPaymentsByEitherTracer` and `theScriptForLargeTracesGivesTheSameBlocksAsTheCallTracer`, and
`NodeClientTest.membersThatAreNotReadDoNotCountAgainstTheLimitAndAllOthersDo`. `LyingNodeIT.aTransactionThatTheNodeCanTraceInNoWayIsPassed` is expected to fail.
