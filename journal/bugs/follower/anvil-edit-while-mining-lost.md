# On anvil, an edit that arrived while a block was being mined was missed for good

Found by a model that tested the clients. It sent `anvil_setBalance` within a millisecond of `evm_mine`, as a faucet will on `--block-time`. Anvil gave 7 ether and the fleet 0, 21 blocks later.
If the block also paid that account, its balances did not add up, and the follower stopped for good. One client can do that, since anvil answers a send before it has mined.

**Cause.** Such an edit is under the new block's root, and not in the copy of the parent's state that anvil has just saved. Both states match their headers, which was all that
[the check for edits](unseen-credit.md) asked.

**Fix.** With each block, the follower compares the proofs of its parent and its grandparent, as it does a block's on other nodes. If the parent changed anything but what was published with it, or
the follower cannot tell, the block carries every account. If a block's balances do not add up, it takes them from the prestate trace, which anvil runs on the parent's saved state, and the replay must still agree.
So the edit counts as made just after the block that it raced with. Publishing it with that block would mean reading
anvil's live state, which may have newer edits that are yet to be reverted.

**Cost.** On anvil, two proofs for each account that a block names, and anvil builds its whole trie for each. A block after a failed inner creation carries every account too, for the empty one that anvil keeps.

A model that tested the clients then showed that with 10,000 accounts and 50 payments every 2 s, the follower is 12 to 19 blocks behind after 30, where 0.5.0 keeps up. The check stays, since the old bug was a wrong balance for good.
Publishing every account instead would take 40,000 calls for each such block. A copy of anvil's trie in the follower would avoid both, and was not built. `--trust-traces` now leaves the check out on anvil, and
`anvilIsAskedForFewerProofsThanABlockHasPayees` is expected to fail without it.

**That fix published a false transfer.** I wrote that an edit which changes what a transaction does must disagree with its receipt. It need not: a contract that pays out its balance uses the same gas for any amount.
Anvil paid 9 wei, and both tracers, which run on the parent's saved state, said 5 and agreed with each other. No release had this. Only `trace_transaction` gives the calls as they were mined, so before the follower takes
balances from the prestate trace, it now requires the same payments from both (`MinedTraces`). That is one more call for each transaction of such a block.

**That fix stopped the follower** at such a block. It now publishes the mined calls with every account as that block left it, which the header's root confirms. So that block shows the edit itself.

**What remains.** After a further edit, the state that the block left is kept nowhere, and the follower stops and says so. It also stops if the edit changed only the gas, since it cannot tell that from a node whose traces are wrong.

**Tests.** `LyingNodeIT.anEditThatArrivesWhileABlockIsMinedIsPublishedWithTheNext`, `anEditThatChangesWhatAContractPaysWhileItIsMinedIsPublishedWithThePaymentAsItWasMined` and `anEditAfterABlockLeavesItsPaymentsAsTheyWere`.
`suchABlockIsPassedIfItsOwnStateHasBeenEditedToo` and `aBlockIsPassedIfAnEditChangesItsGasWhileItIsMined` are expected to fail.

**An untried way to save the proofs.** The follower could keep every leaf of anvil's trie, update the named ones with `eth_getAccount`, which builds no state trie, and compare its own root with the header's.
That call does not tell an empty account from an absent one, so the proofs would have to stay as a second path.
