# Old pages that needed many blocks were refused at every try

Found by two models, which tested storage and the API. One page was of an account with 20 payments a block, and one of `/v1/transactions` over blocks with one each.

**Cause.** Both read one archived block after another, so the round trips alone passed the deadline.

**Fix.** Both read up to 32 blocks side by side. Headers say how many a page of all transactions needs. For a history, what one block's index gave is the guess for the next,
so the busiest accounts still load one index for a page. A stream's turn read 128 old headers in turn too, and now overlaps them.

**Tests.** In `BoundedReadsTest`, `theIndexesOfABusyAccountsBlocksAreReadSideBySide` and `thinBlocksAreReadSideBySide`.
