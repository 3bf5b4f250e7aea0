# A rising cursor could get 409 while its last item was on the chain

Found by a model that read the code. A short page's cursor named the last block that had been searched, so a fork above the last item ended the crawl.

**Fix.** Only an empty page's cursor passes over blocks, as in the other order.

**Cost.** A sparse list takes up to twice as many pages.

**Test.** `ListsTest.theChainsTransactionsArePagedAcrossAnyNumberOfEmptyBlocks`.
