# With a silent upstream node, look-ups of transactions held up a WebSocket

Found by a model that tested the clients. Each `eth_getTransactionByHash` that the tip lacked held the socket for 1 s, subscriptions included. It came with [the lane for upstream calls](bug-clients4-node-lane.md), and was in no release.

**Cause.** Look-ups were kept out of that lane so that they would not wait behind sends, and so ran in the socket's main queue. Every request waited afresh for a node that was known to be silent.

**Fix.** Look-ups have a lane of their own. After one has waited in vain with no response from the node at all, later ones get the replicas' answer at once, and one at a time is still sent, to notice the node's return.

**Cost.** The first look-up after a silence may miss a pooled transaction.

**Tests.** `SocketLimitsTest.lookUpsThatWaitForThePoolHoldUpNoOtherCall` and `SplitRequestTest.laterLookUpsDoNotWaitForASilentNodeUntilItSpeaksAgain`.
