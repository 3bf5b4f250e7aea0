# ethers' poller threw at a shortening fork, and a send's fate can be unknown

Found by a model that tested the Ethereum connectors. The manual admitted both.

**The poller.** It learns a height, and asks for its logs after a fork has made the chain shorter. That was -32602, as from a node. A
replica now refuses a range up to a height that one of its tips has had, until the chain has it again, and ethers retries. The rest of
that batch waits with it. A replica that started after the fork gave the error, until it took the height from the served blocks that the coordinator's chain remembers.
`WebSocketTest.logsOfAHeightThatAShorterForkTookAwayAreRefusedAndThoseOfAHigherOneAreAnError` and
`GateTest.aTipBelowAnEarlierOneKnowsHowHighTheChainWas` show it.

**The send.** If the node took a transaction and its reply did not come, the client got -32603. The gateway now sends it again, and after an error or no reply asks the node for
its hash, with 1.5 s for each. `SplitRequestTest.aSendWhoseReplyIsLostHasAKnownFate` shows both ways. The second send's error is never passed on as the verdict: "nonce too low" may
be the first send's doing, and a wallet that believed it would pay again.

**What stays.** If the node answers neither call, or gives an error and does not show the transaction, only it can know what happened. Waiting longer moves the limit, and a refusal would claim that nothing
was sent. A transaction that is sent with its blobs is not looked up rightly, so only the second send can settle it. `aSendToANodeThatNeverAnswersAgainHasAKnownFate` shows the first, as a known issue.
