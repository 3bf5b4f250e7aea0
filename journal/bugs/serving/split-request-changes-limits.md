# Splitting a request for the upstream node changed its limits, and hid errors of bad input

A model that tested the clients saw each of these once, at a gateway with an upstream node.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A batch got a result of 18 MB, where a replica gave -32003 in the same block's name | The replicas got only one of its calls, and a lone call has no limit | Such a batch gets a second, trivial call |
| A call nested 16 deep got "retry" | It is one level too deep in the replicas' batch, and their error was no list | That error is passed on |
| A call with a lone surrogate got "retry" | The node's error for a request that it cannot read has no id | It counts as the reply to a lone call |

**Cost.** A large result that shares a batch with only passed calls now gets -32003, as in any batch.

**Tests.** In `SplitRequestTest`, `theReplicasGetALoneCallOnlyIfTheClientSentOne`, `aCallThatIsTooDeepForTheReplicasBatchGetsTheirError` and `soDoesOneThatTheNodeCannotRead`.
