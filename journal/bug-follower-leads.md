# A receipt's `blobGasUsed` was stored unchecked, and an unused authorization delayed each block by 1.3 s

Both were found by models that read the follower.

**Cause.** No root covers `blobGasUsed`, and it was copied from the node. An account whose nonce equalled that of an authorization in the block was asked about for 1.3 s,
as if anvil might have answered from the next block. Anyone can put such an authorization in every block.

**Fix.** `blobGasUsed` is computed from the transaction's blobs. The account is asked about once more, with no pause: the next block's nonce would be higher, and never lower.

**What remains.** The OP Stack's `l1GasPrice` and its like are still the node's word, though the fee that they explain is checked. Before mainnet's Byzantium fork, a node
that leaves out a receipt's `root` stops the follower, since nothing can then be checked. One that only adds a `status` used to, and no longer does.

**Tests.** `BranchReaderTest.aReceiptsBlobGasFollowsFromItsTransactionWhateverTheNodeSays` and `LyingNodeIT.anAuthorizationThatIsNotUsedCostsOneMoreQuestion`.
