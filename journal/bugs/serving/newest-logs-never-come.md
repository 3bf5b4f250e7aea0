# Etherscan's newest logs timed out if they had no `logIndex`

Found by a model that tested the API, with `sort=desc` in a block of 40,000 transactions.

**Cause.** `LogCounter` began again at the block's start whenever the index fell, so each row read the block.

**Fix.** It keeps the count before each transaction of the block.

**Test.** `EtherscanTest.theNewestLogsAreNumberedInOneReadingOfTheirBlock`.
