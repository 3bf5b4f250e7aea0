# An Etherscan list of 10,000 rows cost as much as a short first page

Found by a model that tested the clients. It had `Ledger-Cost: 4`, and took the lane of first pages.

**Cause.** Numbered pages had one class, whatever their size.

**Fix.** They follow REST's rule. So a list with no `offset` costs 16.

**Test.** `EtherscanTest.onlyAShortFirstPageCostsAsLittleAsOne`.
