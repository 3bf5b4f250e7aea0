# One odd token made all of an account's token balances unanswerable

Found by a model that tested the API. A token that ended `symbol()` with a bad jump, or ran out of gas, gave 503 `upstream_failed` at every try. Anyone can send such a token to any account.

**Cause.** Only a revert counted as a fact of the block. Any other error left the batch with no block, and the route refused that. So did a long result.

**Fix.** `NodeTokens` turns each failure of a contract into an empty result, and cuts a long one to 1 KiB. Each call has a fixed amount of gas, so nodes agree on running out.
Clients' own `eth_call` is unchanged, since nodes word those errors differently, and two responses that name one block must be the same.

The first fix took any error -32003 for the gateway's own limit of size, and looked for single words anywhere in a message. A model that tested it made a provider's quota error into a null balance.
Now a message must begin with one of the EVM's failures. A node that words one in some other way still causes a refusal.

**Tests.** In `TokensTest`, `aProvidersOwnErrorIsNoFailureOfTheToken`, `aTokenThatFailsHasReturnedNothing` and `whateverAContractReturnsIsTextOrNothing`.
