# ethers' poller threw at a shortening fork, and a send's fate can be unknown

Found by a model that tested the Ethereum connectors. The manual admitted both.

**The poller.** It learns a height, and asks for its logs after a fork has made the chain shorter. That was -32602, as from a node. A
replica now refuses a range up to a height that one of its tips has had, until the chain has it again, and ethers retries. The rest of
that batch waits with it. A replica that started after the fork does not know, and gives the error.
`WebSocketTest.logsOfAHeightThatAShorterForkTookAwayAreRefusedAndThoseOfAHigherOneAreAnError` and
`GateTest.aTipBelowAnEarlierOneKnowsHowHighTheChainWas` show it.

**The send stays.** If the node takes a transaction and its reply does not come, only the node can say what happened, and it is not
answering. Waiting longer moves the limit, and a refusal would claim that nothing was sent. The gateway now at least [tells that
case](bug-ethereum-batch-shares-one-deadline.md) from a send that was never made. `SplitRequestTest.aSendWhoseReplyIsLostHasAKnownFate`
shows it, as a known issue.
