# A fleet that began late denied history that it never had

Found by a model that began a fleet at block 1000. A history with `before=1000` was an empty page, and block 999 was `not_found`.

**Cause.** A snapshot gives null for both "no such thing" and "below the first block". Only JSON-RPC told them apart, and only for heights, by a bisection over old headers.

**Fix.** A snapshot knows its first height, and a read gives [a typed reason](../../query-layer.md) when it finds nothing. Answers have `historyFrom` or `before_first_block`.

**Etherscan's dialect.** Its lists first had `historyFrom` too, which no client reads, so a tax tool showed part of a history as the whole. A page that needs a row from below the first block is now an error that names
the `startblock` to give. Refusing every `startblock=0` would have been simpler, but wallets ask for their newest rows that way, and a full page of those is right.

**What stays.** JSON-RPC gives null for a transaction's hash that it lacks. An error there would end every wallet's wait for a receipt.

**Tests.** `HistoryRangeTest`, `EtherscanTest.aListThatReachesBelowTheFirstBlockIsAnErrorThatNamesIt`.
