# Checking what a node says

Outcome: the follower recomputes every hash and root, and replays each block's bookkeeping against the node's balances.

## The problem

Release 0.4.0 believed its node. Through a proxy in front of anvil, one receipt with `logs: []` was stored for good. With
the accounts that real tracers leave out removed from the prestate trace, the node said 3 ETH and the fleet 0, and the
node said nonce 1 and the fleet 0. Nothing noticed, and no later block corrects an account that it does not touch.

## Transactions, receipts and logs

The header commits to all of these, and the block's hash to the header, so the follower encodes what it was given and
compares. That leaves fields that no root covers: a receipt's `gasUsed`, `effectiveGasPrice` and `contractAddress`, a
log's index, the block's `size`. I began by checking them, and then saw that computing them is less code and cannot
disagree. Fields that are neither hashed nor computed are dropped, apart from the prices of blobs and the OP Stack's fee
fields. A block's content then does not depend on the client, which failover needs: the feed refuses a known hash with
other content.

The encodings were held against geth's recorded replies in ethereum/execution-apis, which are not in this repository.
The hashes of 10 headers from Frontier's layout to Prague's, and of 7 transactions of all five types, came out right. For
three different blocks with receipts, the stored JSON equalled geth's. No geth could be installed, so none has been run.

## Accounts

Only the state root commits to balances, and it cannot be recomputed without the whole trie.

| Option | Notices a missed account | Cost |
| --- | --- | --- |
| More sources of addresses | No; it only makes a miss rarer | One more trace |
| `eth_getProof` for each account | No; it proves the accounts that were asked about | Kilobytes an account |
| Walk both tries' proofs, and require every other branch to be equal | Yes, on any chain | Needs old proofs, which reth and geth's path scheme limit, and the accounts whose storage alone changed |
| The sum of balance changes equals issuance less burning | Yes, unless payer and payee are both missed | The parent's balances; the rules for burning |
| Replay every payment, and compare each account | The same, and it checks `fee`, `from` and `transfers` too | The same calls |

The sum needs to know what a SELFDESTRUCT burnt, which takes a replay anyway. So I chose the replay. It takes four calls
an account where there were two. Every account that was called is asked about, so a payment that both tracers lose
still leaves its payer's balance unexplained.

A block that does not balance is not published, however long that lasts. Release 0.4.0 let the node's state win over a
tracer after 1.3 s, for fear of stopping on an untested client. A stop has an alarm and a second node; wrong data has
neither.

Nonces cannot be replayed, since whether an authorization applies depends on code. Each needs a second witness: the
prestate trace, the parent's state, or an authorization for the nonce before. Without one, the node must give the same
answer for 1.3 s. A nonce alone that both tracers lose, as in a CREATE with no value by a contract that they never
name, is the one miss that nothing notices.

## What the replay found

Its first run against an honest anvil 1.7.1 failed. When an old contract runs SELFDESTRUCT in its own favour after
Cancun, nothing happens, but the call tracer reports the transaction's previous payment again as the SELFDESTRUCT, or a
frame with no recipient. Taken at its word, that trace gives `transfers` a payment that was never made. A true
SELFDESTRUCT can look the same, so the follower tries both readings and keeps the one that balances. A block with one
of each would stop it.

Anvil's `size` is a few bytes short of the encoded block, where ours equals geth's. With `--optimism` it charges an L1
fee that its receipts do not report, so the test's proxy adds it as op-geth would.

Jackson's default limit of 500 levels would have refused a trace of 250 nested calls; the chain allows 1,024.

## Chains with other rules

A credit outside any transaction, to an account that the block does not otherwise touch, shows nowhere. No check short
of the state root notices it, so a list of chains to refuse could never be whole. The follower has a list of those to
accept, and `--rules` for an operator who knows better. An unknown header field or transaction type stops it too.

## The test

`LyingNodeIT` changes each value of each reply about one block, and drops each item of each list, one at a time. Every
read must give the true block or none.
