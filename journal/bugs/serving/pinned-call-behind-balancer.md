# Behind a balancer, a pinned call still gave a lagging node's error

Listed by a model that read the journal, as what [an earlier fix](pinned-call-error-for-lag.md) had left.

**Cause.** Once a probe had found the block, the next error was taken for the call's own. But the probe and the call may reach different nodes.

**A fix that fell short** refused errors with EIP-1898's code or geth's words. A node that said it in some other way was still believed.

**A second** added the same method at a made-up block, as a sample of how the node says it. That [refused a method that the node lacks](pinned-call-of-missing-method.md) for ever.

**Fix.** After an error, one batch has the probe, the call, and the call at `latest`. A balancer gives that to one node, so the probe speaks for the call. Some providers split batches, or take none.
But no node lacks its own latest block, so an error that comes there too is not about a missing block, whatever its words. Near the tip, any other is refused.

**What no design can fix.** A provider may give our call to a node that lags, every time, and our other questions to the rest. Its replies are then those of one healthy node that will not run this call at this block,
as reth gives no proof below its head. One of the two must be served wrongly. Within 8 blocks of the tip we assume lag, so that the refusal ends by itself. Below that, the error is passed on, and names no block.

**Cost.** A call that the node will not run makes four calls there in two requests. It made three in three.

**Tests.** In `SplitRequestTest`, `norIsOneInUnfamiliarWords` and `norIsOneFromANodeOfAnotherKindThanTheRest`.
