# On anvil, an edit made just after a block was published with it, and outlived `evm_revert`

Found by a model that tested the clients, in [the fix for anvil's edits](bug-ethereum-unseen-credit.md). After a set-up, a block, a snapshot, `anvil_setBalance` and a revert,
anvil gave 0 and the fleet 7 ether, for good.

**Cause.** A block that follows an edit carries every account, and I read them at that block. While it is the head, that is anvil's live state, with any newer edit.

**Fix.** They are read at its parent, whose state can no longer change, and the block's own changes are laid over them. An edited nonce had a second way in: the node's lasting
answer outranked the trace. An edited block is now read from the trace first.

**Cost.** Two more calls for each block on anvil.

**What remains.** The fleet's first block has the state as the follower finds it, so an edit that is in force then stays if it is later reverted. Anvil's genesis has no true root to tell by,
and a later block cannot undo the edit, since anvil then no longer lists the account.

**Tests.** `LyingNodeIT.aBlockHasNoEditThatWasMadeAfterIt`. `anEditThatIsInForceWhenTheFirstBlockIsReadEndsWithItsRevert` is expected to fail.
