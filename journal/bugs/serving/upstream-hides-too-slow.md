# A gateway with an upstream node turned "send fewer calls" into "retry"

Found by a model that tested the clients. A batch of 1,000 old transactions by hash got `no_replica` after 8 s, at every try. The replica had said to send fewer calls.

**Cause.** That error names no block, and the gateway took any such answer from the replicas for a failure.

**Fix.** If all of their replies are errors, each goes to its call, and the response names no block. Passed calls run as usual.

**Test.** `SplitRequestTest.theReplicasAdviceToAskForLessIsPassedOnInNoBlocksName`.
