# On anvil, an edit that arrived while a block was being mined was missed for good

Found by a model that tested the clients. It sent `anvil_setBalance` within a millisecond of `evm_mine`, as a faucet will on `--block-time`. Anvil gave 7 ether and the fleet 0, 21 blocks later.
If the block also paid that account, its balances did not add up, and the follower stopped for good. One client can do that, since anvil answers a send before it has mined.

**Cause.** Such an edit is under the new block's root, and not in the copy of the parent's state that anvil has just saved. Both states match their headers, which was all that
[the check for edits](bug-ethereum-unseen-credit.md) asked.

**Fix.** With each block, the follower compares the proofs of its parent and its grandparent, as it does a block's on other nodes. If the parent changed anything but what was published with it, or
the follower cannot tell, the block carries every account. If a block's balances do not add up, it takes them from the prestate trace, which anvil runs on the parent's saved state, and the replay must still agree.
So the edit counts as made just after the block that it raced with. Publishing it with that block would mean reading
anvil's live state, which may have newer edits that are yet to be reverted.

**Cost.** On anvil, two proofs for each account that a block names, and anvil builds its whole trie for each. A block after a failed inner creation carries every account too, for the empty one that anvil keeps.

**What remains.** If the edit changes what one of the block's transactions does, no trace agrees with its receipt, and the follower stops at that block and says so.

**Test.** `LyingNodeIT.anEditThatArrivesWhileABlockIsMinedIsPublishedWithTheNext`.
