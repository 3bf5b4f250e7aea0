# The Ethereum follower

**Invariant:** The fleet gets the ledger's live branch, with every balance that changed.

**Usual causes:** Nodes differ from their specification and from each other, and a stuck node looks like a fork.

- [The follower stopped for good at Ethereum's Amsterdam fork, with no alarm](amsterdam-stops-follower.md)
- [Any blob transaction on anvil stopped the follower for good](anvil-blob-stops-follower.md)
- [On anvil, funding the signer of an unused authorization stopped the follower for good](anvil-edit-after-unused-authorization.md)
- [On anvil, an edit that arrived while a block was being mined was missed for good](anvil-edit-while-mining-lost.md)
- [On anvil, a failed contract creation made the follower read every account](anvil-failed-creation-dumps-state.md)
- [An edit in the fleet's first block outlived a restart of anvil](anvil-restart-keeps-first-edit.md)
- [On anvil, an edit made just after a block was published with it, and outlived `evm_revert`](anvil-reverted-edit-stays.md)
- [On anvil, an edit was lost if its block was reverted and mined again during the read](anvil-same-block-again-loses-edit.md)
- [A batch's calls to the upstream node shared one deadline](batch-shares-one-deadline.md)
- [One cheap transaction stopped the follower for good](big-trace-stops-follower.md)
- [Two failed requests made the follower send one call at a time for a minute](blip-ends-batching.md)
- [The fleet served a branch that the node had left, and did not say so](dead-branch-served.md)
- [A deposit that created a contract got a wrong `contractAddress` for good](deposit-contract-address.md)
- [With two Ethereum nodes `finalized` fell, and a deposit was credited twice](finalized-goes-back.md)
- [A log that nobody read stopped the follower, and with it the tip](follower-blocks-on-its-log.md)
- [While a fork waited or could not be read, the dead branch was served with no `Ledger-Lost`](follower-fork-waits-without-alarm.md)
- [No shipped publisher restored a final block of which every copy was lost, though `missing` listed it](follower-ignores-lost-settled-block.md)
- [A receipt's `blobGasUsed` was stored unchecked, and an unused authorization delayed each block by 1.3 s](follower-leads.md)
- [The follower posted a lost block again only while a node could give it](follower-lost-block-waits-for-node.md)
- [After an upgrade, an OP Stack block of 0.5.0 stopped the follower for good](follower-upgrade-conflicts.md)
- [Some forks were published in several steps, so a payment on both branches went missing](fork-in-start-state.md)
- [A gateway that reached two nodes of three refused everything](gateway-beside-cut-follower.md)
- [A follower that saw only a stuck node took its dead branch for a fork](lone-stuck-node-undoes-fork.md)
- [A fork from before the follower's start was followed only at its next block](fork-before-the-start.md)
- [After a node had hung, the tip stood for up to as long again](long-wait-after-hang.md)
- [One transaction with very many logs stops the follower](many-logs-stop-follower.md)
- [A nonce of 2^63 or more stopped the follower](large-nonce-stops-follower.md)
- [With a slightly slow node, a follower that fell 16 blocks behind never caught up](never-catches-up.md)
- [A follower whose only node had another, shorter chain called it far behind, and did not exit](other-chain-no-exit.md)
- [A deep fork raised no alarm if the node had dropped the fleet's first block](pruned-node-hides-deep-fork.md)
- [After a restart, a stuck node took the tip back 11 blocks while a healthy one lagged by one](reboot-lets-stuck-node-undo-fork.md)
- [A receipt that was published with a root lost its status](receipt-loses-status.md)
- [A follower that restarted while the archive was away stopped the tip](restart-needs-archive.md)
- [After a rollback with no new block, the old blocks were served as if nothing had happened](rollback-looks-like-lag.md)
- [One rate-limited call moved `safe` back to `finalized`](safe-mark-falls-back.md)
- [With two nodes, `safe` went back to that of the slower one](safe-mark-follows-slower-node.md)
- [A stream did not say which block was safe after a fork replaced it at the same height](safe-mark-not-resent.md)
- [A transaction that took geth over 5 s to trace stopped the follower](slow-trace-stops-follower.md)
- [A stuck node took the tip back to a dead branch while a healthy node was followed](stale-node-undoes-fork.md)
- [A second node that was stuck on the dead head hid a deep fork for ever](stuck-node-hides-deep-fork.md)
- [True SELFDESTRUCT payments were left out of `transfers` when they cancelled out in a block](true-selfdestruct-dropped.md)
- [A true and a phantom SELFDESTRUCT in one block stopped the follower](two-selfdestructs.md)
- [A credit outside any transaction was missed for good](unseen-credit.md)
- [After a deep rollback of anvil, the follower repeated `the node has no block`](anvil-gap-stops-rewind.md)
- [The follower needed a serving replica to end a lost ledger](follower-needs-replicas.md)
- [A return to a long abandoned branch was never followed](return-to-long-branch.md)
- [The follower lost the ledger by rewinding to the fleet's own block](rewind-to-own-block.md)
- [`follow` raised `Ledger-Lost` for a return that it then followed](return-warns-falsely.md)
- [A fork that took over 5 s to read made the fleet refuse queries](slow-reading-loses-ledger.md)
