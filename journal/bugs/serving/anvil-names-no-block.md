# No check could show that anvil's result was its block's

After `anvil_setChainId`, one call gave two results in one block's name. It was the third such command, after those that [edit the state](pinned-call-sees-next-block.md) and [the block's fields](anvil-call-sees-another-header.md).
A probe of the chain's id would not have been the last: `anvil_impersonateSignature` does the same.

**Fix.** A result from anvil names no block, and the probes are deleted. Token balances are answered there too, without `block`. To refuse them would have taken that route from everyone who tries the product on anvil.

A node that had not yet replied to `web3_clientVersion` counted as another kind, so one lost reply named anvil's results for 2 s. It now counts as anvil until it replies.

**Cost.** On anvil, a call that meets the miner can see the next block. Each pinned call there makes four calls fewer. If anvil takes another node's URL, that is noticed only within 10 s.

**Tests.** `AnvilUpstreamIT`, and `SplitRequestTest.aResultNamesNoBlockWhileTheNodeHasNeverSaidWhetherItIsAnvil`. `UpstreamIT` hides anvil's name.
The finder's script `ethereum-pinned-call-sees-next-block` judges only named results, so it now has none to judge.
