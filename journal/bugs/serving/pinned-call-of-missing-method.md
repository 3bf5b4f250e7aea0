# A pinned call of a method that the node lacks was refused for ever

Found by a model that tested [an earlier fix](pinned-call-behind-balancer.md). With a provider that offers no `eth_getProof`, every such call got 429.

**Cause.** An error counted as "block missing" if it matched the same method's error at a made-up block, or a list of words. An error that does not depend on the block always matched.
A provider that rejects a batch with an error for each call also looked like one that lacks the block.

**Fix.** The method is also tried at `latest`, which no node lacks, and an error that comes there too is passed on. A batch counts only if the call's own reply in it is a result or the same error as before.

**Test.** `SplitRequestTest.aMethodThatTheNodeLacksGetsItsErrorAndNoAdviceToRetry`.
