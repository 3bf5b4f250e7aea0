# On anvil, one call gave three results in one block's name

Found by a model that tested the clients. The call read the base fee and the coinbase, before and after `evm_revert` and `anvil_setCoinbase`.

**Cause.** At its head, anvil runs a call with its live block fields. [The check](pinned-call-sees-next-block.md) compared only the state root, which those commands leave alone.

**Fix.** It also runs a call that returns the coinbase, time, gas limit and base fee. If they are not the header's, the response names no block.

**Cost.** On anvil, one more call for each pinned one.

**Still open.** A model that tested this fix showed the same after `anvil_setChainId`. No header has that id, so the gateway would have to ask the replicas for it with every pinned call. That was not tried.

**Tests.** `UpstreamIT.norOnceItRunsCallsWithAnotherCoinbase`. `norOnceItHasAnotherChainId` is expected to fail.

This fix and its tests have since been **replaced**: [a result from anvil names no block](anvil-names-no-block.md).
