# A batch with a passed call gave a dead branch's receipt with no warning

Found by a model that tested the clients. While other answers had `Ledger-Lost`, a batch of a balance, a receipt and `eth_gasPrice` lacked it, 20 of 20 times. ethers makes such batches by default.

**Cause.** The warning was among the headers that name a block, and that response names none.

**Fix.** Every answer has the warning. Under `--serve-lost`, a socket had the same gap. Its pong is now `none:lost`, and its member `ledger` says `lost`.

**Tests.** `LostLedgerTest.aForkThatNoPublisherVouchesForOnlyWarns` and `WebSocketTest.aServerThatServesALostLedgerAnswersCallsWithAWarningAndTakesNoSubscription`.
