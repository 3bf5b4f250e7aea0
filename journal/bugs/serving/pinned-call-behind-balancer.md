# Behind a balancer, a pinned call still gave a lagging node's error

Listed by a model that read the journal, as what [an earlier fix](pinned-call-error-for-lag.md) had left.

**Cause.** Once a probe had found the block, the next error was taken for the call's own. But the probe and the call may reach different nodes.

**Fix.** That error is a refusal if it says that the block is missing: by EIP-1898's code, by geth's words and ones like them, or by a null result. A node that says it in some other way is still believed.

**Rejected.** One batch of the probe and the call would reach one node, but some providers take no batches, and some split them.

**Tests.** In `SplitRequestTest`, `behindABalancerALaggingNodesErrorIsNotPassedOn`, and `norIsOneInUnfamiliarWords`, which is expected to fail.
