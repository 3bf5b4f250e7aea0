# Behind a balancer, a pinned call still gave a lagging node's error

Listed by a model that read the journal, as what [an earlier fix](pinned-call-error-for-lag.md) had left.

**Cause.** Once a probe had found the block, the next error was taken for the call's own. But the probe and the call may reach different nodes.

**A fix that fell short** refused errors with EIP-1898's code or geth's words. A node that said it in some other way was still believed.

**Fix.** After an error, one batch has the probe, the call, and the same method at a made-up block. A balancer gives that to one node, so the probe speaks for the call. Some providers split batches, or take none.
There the third call shows how their nodes say that a block is missing, and an error of that form is refused. So is one that the provider gives for every call, such as an exhausted quota. The usual words remain only as a last net.

**What no design can fix.** A provider may deal each call to nodes of several kinds, and give ours to one that lags, every time, and our other questions to the rest. Its replies are then those of one healthy node at which the call fails. Such an error names no block.

**Cost.** A call that fails, other than by a revert, makes four calls at the node in two requests. It made three in three.

**Tests.** In `SplitRequestTest`, `norIsOneInUnfamiliarWords` and `norIsOneFromANodeOfAnotherKindThanTheRest`.
