# Behind a balancer, a pinned call still gave a lagging node's error

Listed by a model that read the journal, as what [an earlier fix](pinned-call-error-for-lag.md) had left.

**Cause.** Once a probe had found the block, the next error was taken for the call's own. But the probe and the call may reach different nodes.

**A fix that fell short** refused errors with EIP-1898's code or geth's words. A node that said it in some other way was still believed.

**A second** added the same method at a made-up block, as a sample of how the node says it. That [refused a method that the node lacks](pinned-call-of-missing-method.md) for ever.

**A third** dropped the sample and the words, and refused any error near the tip that the call did not also get at `latest`. A model that tested it found two false refusals. A call can fail at one block alone, in words that we do not know.
And geth aborts a heavy call after 5 s, so running it twice in one batch outlasted the wait. No single rule served both a lone node and a provider that splits batches.

**Fix.** After an error, one batch has the probe and the call. A balancer gives that to one node, so the probe speaks for the call. Some providers split batches, or take none. For those, the batch also has a trivial call of the same method
at a made-up block, which shows how the node says that a block is missing, and at `latest`, which shows an error that is not about the block. The usual words remain as a last net. An unknown error is passed on.

**What no design can fix.** A provider may deal each call to nodes of several kinds, and give ours to one that lags, every time, and our other questions to the rest. Its replies are then those of one healthy node at which the call fails. Such an error names no block.

**Cost.** A call that the node will not run is made twice there, beside three trivial ones.

**Tests.** In `SplitRequestTest`, `anUnfamiliarFailureIsPassedOnAfterTheCallHasRunTwice`, `norIsOneInUnfamiliarWords` and `norIsOneFromANodeOfAnotherKindThanTheRest`.
