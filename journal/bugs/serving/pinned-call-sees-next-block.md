# On anvil, a pinned call sometimes answered from the next block, and named the tip

Found by a model that tested the Ethereum follower. In 5 of 1,930 batches, a balance and an `eth_call` that read it disagreed under one `Ledger-Block`.

**Cause.** Anvil answers for its head from its live state (`with_database_at` in 1.7.1). A call that waits for the miner's lock gets the next block's.

**Fix.** For anvil, `AnvilCalls` takes a proof after the call. The result counts if the proof has the header's state root and the head has still not moved. If the
head has moved, the call is made again, and anvil then answers from a copy. If the root stays wrong, a command such as `anvil_setBalance` has edited
the state, and the response names no block. The genesis header has no true root, and I first took that block as unedited. A model that tested the clients then got two results under its name, so it now counts as edited.

Comparing the head before and after, as was suggested, leaves a gap: the miner frees the state before it moves the head.

In the same code, a result over 2 MiB got a 429, which clients retry in vain. It is now error -32003.

**Cost.** On anvil, three more calls for each pinned one, and 0.15 s at a head that was edited or is the genesis block. Any node is asked its name every 10 s while pinned calls come.

**Tests.** `SplitRequestTest.anAnswerThatAnvilGaveFromTheBlockThatItWasMiningIsNotPassedOn` and `UpstreamIT.aPinnedCallNamesNoBlockOnceAnvilHasEditedThatBlocksState`.

This fix and its tests have since been **replaced**: [a result from anvil names no block](anvil-names-no-block.md).
