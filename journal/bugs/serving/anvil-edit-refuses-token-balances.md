# After an edit on anvil, token balances were refused as retryable

Found by a model that tested the clients. After one `anvil_setBalance`, it got 503 at every try, since an idle anvil mines no block.

**Cause.** The route took a reply that names no block for a failure of the node. On anvil it also means an edited state.

**Fix.** If every call has run, the route gives 409 `upstream_edited`, which says to mine a block. Its answers must name a block, so it cannot give the edited balance.

**Test.** `UpstreamIT.tokenBalancesAfterAnEditAskForABlockAndNotForARetry`.

This fix and its tests have since been **replaced**: [a result from anvil names no block](anvil-names-no-block.md).
