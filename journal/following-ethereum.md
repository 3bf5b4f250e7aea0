# Following an Ethereum node

Outcome: the follower keeps no state, asks the node for each changed account, and starts only from a state whose root it
has checked. [Checking a node](checking-a-node.md), [several nodes](several-nodes.md) and [catching up](catching-up.md) go on
from here.

The fleet executes nothing: a block must arrive with the new balance and nonce of every account that it changed. No
standard method gives that. All timings here are from a 32-core machine that other jobs kept at a load of 15 to 50.

## Where the balances come from

Receipts miss internal transfers, so the accounts come from the prestate tracer in diff mode. That leaves the values.

| Option | For | Against |
| --- | --- | --- |
| Take them from the trace | No further calls | Rests on each client's habits of leaving out zeros and deleted accounts. Rewards and withdrawals are in no trace. |
| Ask the node for each, at the block's hash | Repeats no rule of the protocol | Two calls an account |
| Both, and compare | Either can catch the other | The same calls, and a rule for disagreement |

I built the second (85c2a0f), with a last check that the block was still canonical, and believed it exact by construction.
It is not. I read anvil's head in a loop while another thread mined, and read each block again afterwards:

| | Blocks read with a wrong account | With forks too |
| --- | --- | --- |
| Ask the node | 9 of 233 | 6 of 142 |
| Both, and compare | 0 of 230 | 0 of 151 |

Asked about its head by hash while it mines, anvil answers with the next block's state: a nonce one too high, the next
fee already paid. The head's hash has not changed, so no check of hashes can see it, and a test that mines and then waits
never meets it. The next block would have corrected the account, but one tip would have served a wrong balance.

So the follower asked, compared with the trace, and asked again about any account that differed; a race passes in
milliseconds. Nonces are still checked that way. Balances are now held against a replay of the whole block.

## The first block

An account that the fleet was never told of reads as zero. Spot checks of a state file would catch the wrong chain, but
not one missing account, and geth's `debug_dumpBlock` gives only a page of accounts. The follower therefore computes the
file's state root and compares it with the header's. With keys sorted, that takes one recursion and no stored trie.

- It gives the roots of the genesis (27 accounts) and of the head dump (114) in ethereum/execution-apis, which geth made,
  and `FollowerIT` holds it to anvil's.
- 1,000,000 accounts took 14 s to read and hash, and 41 s from the follower's start to the first answer.
- anvil's genesis header has the root of an empty trie, although its accounts are funded. So for anvil the follower takes
  the addresses from `anvil_dumpState` and asks for each at the first block, twice, because of the race above.

The DAO fork, which moved balances outside any transaction, rules out mainnet's genesis.

## No state of its own

A cursor file would be one more thing that can be lost, old or ahead of the fleet. Each round instead reads the feed's
tree of recent blocks and walks the node's chain down by parent hash until they meet. My first draft posted blocks again
when the tip had stood still for 3 s, with a growing delay; the feed's list of lost blocks replaced all of that.

Two traps:

- To the feed, a sibling of the first block is an ordinary fork. A follower that walked down to another chain's genesis
  would replace the whole ledger, so it never posts a block with an unknown parent once there is a tip.
- Two anvils with one `--timestamp` and different chain ids have the same genesis hash, as do both sides of a hard fork.
  Ancestry is not enough, so the follower also asks a replica for the chain id.

A lower head on a new branch may be a shorter fork or a node stuck on a dead branch. I chose not to tell them apart by
block time, which a development node may set back. Up to 6 blocks lower is followed, and anything lower waits.

## Real replies

Each was parsed, stored, served again through JSON-RPC and compared with the original. None is in this repository.

| Source | Content | Differences |
| --- | --- | --- |
| ethereum/execution-apis (geth) | Blocks 1 and 54 with transactions and receipts | None |
| a16z/helios | Mainnet 21,925,176: header, 202 receipts, 463 logs; no transaction bodies | Logs gain `blockTimestamp` |
| indexsupply/shovel | Mainnet 18,000,000: 94 transactions, 291 logs; no receipts | Transactions and logs gain `blockTimestamp`; `totalDifficulty` is dropped |

All 562 searches by address or topic in those blocks found the right number of logs through the real Bloom filters. None
of the sources has traces, so the tracer has been read only from anvil.

## Speed

With anvil's small blocks, the follower caught up 300 blocks in 15.5 s. From mining to a replica's answer took 157 ms at
the median and 225 ms at worst over 40 blocks, with polling every 100 ms. That was with blocks read one after another.
