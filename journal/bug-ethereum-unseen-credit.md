# A credit by `anvil_setBalance` was missed for good

Known from the manual, and reproduced by a model that tested the follower: 1 ether and nonce 7 at the node, 0 and 0 at the fleet, three blocks later.

**Cause.** The follower asks only about accounts that a block names, and these commands edit the head's state without any block.

**Fix.** Anvil can list its accounts, but the list comes with its whole history, so asking at every block would take quadratic time. Instead the
follower takes one proof at each block's parent. Its first node is the root of the state that anvil holds, which differs from the header's after any
edit. The next block then carries every account. An account that reads as zero is included only if a proof shows it in that block's
trie, so the content is the same whenever it is read.

An edit to an account that the head itself had changed used to stop the follower, if it came before the block was read. That block now takes its
balances from the prestate trace, and the replay must still agree.

**Cost.** On anvil, two more calls a block, and a dump and half a second after each edit and at block 1. Other nodes get no more calls.

**What remains.** Between the edit and the next block, the fleet answers as the block was mined. On another chain, a credit outside the
rules that `--rules` claims, or a change that both tracers lose on both sides, shows only in the state root, which takes the whole trie.

**Test.** `LyingNodeIT.whatAnvilsCommandsEditIsPublishedWithTheNextBlock`.
