# One transaction with very many logs stops the follower

Found by a model that tested the clients, on anvil with a raised gas limit. A transaction of 70 million gas made 172,000 empty logs, and the tip stood for good.

**Cause.** Its logs take over 16 MiB as JSON, which is the most that a block file may hold for one transaction. The follower checks that limit itself, logs the block, the transaction's place and the limit, and is not ready.

**Not fixed.** A query holds a transaction in memory whole, and the limit is what keeps one transaction from ending every replica. Any higher limit only moves the stop to more gas, and
leaving logs out would be a wrong answer. A fix needs transactions that are stored and served in pieces, which is a new format. No answer is wrong meanwhile, and a chain that keeps one
transaction under 60 million gas, as mainnet does, cannot reach the limit. The manual now names it.

Two shorter ways were weighed. Compressing the member would not lower what a query must hold. Splitting the transaction would show transactions that the ledger never had.

**Test.** `LyingNodeIT.aTransactionWithMoreLogsThanTheFleetStoresIsPassed`, which is expected to fail.
