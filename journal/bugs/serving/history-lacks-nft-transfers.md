# Histories and counts lacked NFTs, wrapping and creations

Found by a model that tested the API. `/v1/transfers` listed an NFT's transfer, and its recipient's history was empty.

**Cause.** Block files, `HISTORY` and `COUNTS` took a transaction's parties from its published fields. The test's model of counts used the same method.

**Fix.** From feature level 2, a history is merged with what `EVENTS` has under the account's transfers, and counts come from the new index `TOTALS`. [The design](../../counting-again.md) has the options and the costs.

The first version made blocks full of NFTs stop every history, and made Etherscan's `txlist` read transfers that it never shows. A model that tested the fix showed both.

**Tests.** `ExplorerListsTest`, whose model now takes histories from its own list of transfers, and `ImportedPastTest.pastsThatRelease070ImportedAreCountedAgainAndMergedApart`.
