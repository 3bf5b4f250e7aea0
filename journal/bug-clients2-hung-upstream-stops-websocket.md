# A silent upstream node stopped a WebSocket's subscriptions and other calls

Found by a model that tested the clients. Three calls of `eth_gasPrice` held up `eth_blockNumber` and every head for 30 s.

**Cause.** A socket had one queue for calls and subscriptions' turns.

**Fix.** Calls that may need the node have a lane of their own, eight at once. One that sends a transaction runs alone in it, so the
node still gets a client's sends in order. With 64 waiting there the socket is not read, but its subscriptions go on.

**Cost.** On a gateway with `--upstream`, a socket's replies may come in another order than its calls, as JSON-RPC allows.

**Test.** `SocketLimitsTest.callsThatWaitForTheNodeHoldUpNoOthersAndItsSendsKeepTheirOrder`.
