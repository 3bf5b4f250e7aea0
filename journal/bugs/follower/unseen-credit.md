# A credit outside any transaction was missed for good

Known from the manual, and reproduced by a model that tested the follower: 1 ether and nonce 7 at the node, 0 and 0 at the fleet, three blocks later.

**Cause.** The follower asks only about accounts that a block names, and these commands edit the head's state without any block.

**Fix.** Anvil can list its accounts, but the list comes with its whole history, so asking at every block would take quadratic time. Instead the
follower takes one proof at each block's parent. Its first node is the root of the state that anvil holds, which differs from the header's after any
edit. The next block then carries every account. An account that reads as zero is included only if a proof shows it in that block's
trie, so the content is the same whenever it is read.

An edit to an account that the head itself had changed used to stop the follower, if it came before the block was read. That block now takes its
balances from the prestate trace, and the replay must still agree.

**Cost.** On anvil, two more calls a block, and a dump and half a second after each edit and at block 1. Other nodes get no more calls.

Between the edit and the next block, the fleet answers as the block was mined.

## On other nodes

I first wrote that such a credit shows only in the state root, "which takes the whole trie". It does not. Proofs of the accounts that a block names, at
the block and at its parent, give the hash of every subtree beside their paths. If one of those differs, something else has changed (`TrieComparison`). The
address cannot be found from its hash, so the follower stops and says so. The proofs also confirm each balance and nonce that changed.

At first I required proofs only where the rules were the word of `--rules`. On the development ids they were checked if the node gave them, and on public chains not
asked for, since reth gives none of a parent by default. That left a change that both tracers lose on both sides, and a new rule that comes with no new header field. A check that is
skipped whenever it fails also hides the fault that it is for. So proofs are now required of every node but anvil, and `--trust-traces` is for an operator who has none.

System contracts change their storage outside any transaction, so they are asked about too; their addresses are from the source of geth and op-geth. My first
version stopped at honest blocks, since anvil keeps an empty account where a creation has failed. Adding each transaction's target was not enough, as a tester showed with
inner creations. Before it stops, the follower now adds every account that the prestate tracer says was read.

**Cost.** Two proofs for each account, one block at a time. A node without them, or a chain with a system contract of its own, now stops
the follower. No public chain has been followed, so the time that a full block's proofs take is not known.

**Why `--trust-traces` cannot be made right.** Take two nodes that give no proofs, with the same header, receipts and traces, where one has also credited an account that nothing names. The standard methods differ only
when asked about that address, which is one of 2^160. The state root differs too, but to compute it takes the hashes beside each changed path, which is a proof, or a copy of the whole trie with every contract's storage, which takes
running the contracts. Proofs at the head alone, which reth gives by default, do not do either: the parent is gone before its child says which accounts to ask about. So the fix is the default.

**Why the option stays, and is no bug.** It counts only on chains whose public rules the follower knows in full, and the follower stops at a header or transaction of a later fork. On those, every change of balance is a value, a fee, a traced payment, a withdrawal, a reward or the DAO fork,
and each block's balances must still add up. So a wrong balance takes a node that departs from those rules, or whose two tracers both hide a payment and its payer. That is the option's stated precondition, in its help and in the manual.
`LyingNodeIT` reads without proofs unless a test says otherwise: it changes each value of each reply in turn, and drops payments from both traces, and gets the true block or none. Removing the option would leave no way to import old blocks from a node that keeps no old trie.

**Tests.** `LyingNodeIT.whatAnvilsCommandsEditIsPublishedWithTheNextBlock`, `aChangeOutsideTheChainsRulesGivesNoBlock` and
`everyBlockOfAnHonestNodeIsExplained`; `BranchReaderTest.aChangeThatNoTraceShowsIsNotPassedOverForLackOfProofs` and `aNodeWithoutProofsIsRefusedAtTheStartUnlessTheOperatorTrustsItsTraces`.

## With `--trust-traces`

An account that the follower knows of can be checked without proofs. `AccountAudit` compares 500 at each tip, at the fleet and at the node, and the next block carries any that differ.

| Which accounts | Verdict |
| --- | --- |
| All that the fleet stores | No route lists them, and a snapshot cannot scan across keys. With such a route, this is the better design. |
| Those of the fleet's old blocks, read in turn | Busy accounts repeat, so a pass would take about as long as the history. |
| The last 250,000 that this process has published | Chosen. A restart forgets them. |

A corrected block's content depends on when it was read. So corrections ride only on a block that becomes the head as it is posted, and never on a staged one.

**Tests.** `AccountAuditTest`, and `FollowerStartStateIT.withTrustedTracesACreditThatNoneShowsIsPublishedWithALaterBlock`.
