# JSON-RPC

Wallets expect an Ethereum node. The fleet has a tip, a fork window and whatever its publisher sent. The work was in
deciding what can be said truly, and in keeping each reply a function of the request and the tip.

This is the first design. Old state and finality have since been added, and [log searches](log-searches.md) and
[large results](following-the-chain.md) rebuilt.

## Decisions

| Question | Choice | Why not the other |
| --- | --- | --- |
| The chain id | Published in each block and read from the tip | As a setting, two replicas could disagree. |
| Limits | Counts of blocks, transactions and bytes, shared by a batch | With a deadline, a busy replica would fail what an idle one answers. |
| Old state | Down to the tip's final height | A replica that merges late has more, but the others do not. |
| `finalized` on Ethereum | An error | The window ends 16 blocks back and the validators' finality about 64. Publishing the node's finalized height would make a block's content depend on when it was read, and a second post would conflict. |
| A height before the first block | Error 4444, pruned history | Null says that there is no such block. |
| Gas on a ledger with none | One unit a transaction, priced at its fee | With zeros, wallets show no fee. With gas equal to the fee, `cumulativeGasUsed` needs the whole block for one receipt. |
| A reply over the limit | -32003, as in geth | -32005 is the refusal, which clients retry. |

## What each method costs

The handler alone, on a real store in the page cache: medians over 0.7 s after a warm-up, on a 32-core machine that other
jobs kept at a load of 15 to 35. "Mainnet" is 2,000 copies of a real block's 202 receipts and 463 logs, with empty
transaction bodies. "Full size" is 60,000 plain payments a block.

| Method | Mainnet | Full size |
| --- | --- | --- |
| `eth_blockNumber` | 3 µs | 2 µs |
| `eth_chainId` | 21 µs | 5 µs |
| `eth_getBalance` | 4 µs | 6 µs |
| `eth_getTransactionByHash` | 34 µs | 13 µs |
| `eth_getTransactionReceipt` | 50 µs | 13 µs |
| `eth_getBlockByNumber`, hashes | 0.22 ms | 39 ms, 4.1 MB |
| `eth_getBlockByNumber`, whole | 1.0 ms | too large, in 11 µs |
| `eth_getBlockReceipts` | 3.2 ms, 0.5 MB | too large, in 2 µs |
| `eth_getLogs`, one block, all | 1.5 ms | 6 µs |
| `eth_getLogs`, 60 blocks, one address that is in each | 20 ms | |

The worst gap was the last row. It is also the commonest search, since ethers asks for up to 60 blocks again at each new
one while nothing matches. The Bloom filter cannot help when the address is there, and it also passed one made-up address
that was not. The time went into parsing every transaction's member to find one log.

| Before parsing a member | 60 blocks |
| --- | --- |
| Nothing | 76 ms |
| Search its text, after `toLowerCase` | 60 ms |
| Search its text, after setting bit 5 of each byte | 20 ms |

I expected the second to be enough, but lowering the case cost nearly as much as parsing. It cannot be left out, because
another publisher may write addresses with checksums. The runs were minutes apart, and rows that did not change moved by up
to 1.7 times between them, so the gain is "three or four times". A search that reaches the limit on bytes now takes about
0.2 s, down from 0.3 to 0.5 s. An index of logs would be the real cure, at a cost to every import.

A full-size block cannot be fetched whole, as it would be over 30 MB and its receipts 60 MB. REST pages through it.

## Real clients

The wallet test passed on its first run against a real fleet: 22 forks, 139 payments and 3,902 reads through HAProxy while
each of three replicas was killed. The wallets saw 45 blocks abandoned, and no payment leave any other. To check the test
itself, I put a proxy before anvil that hid one receipt in a hundred, and it failed as it should.

Reading the clients' source settled the rest. Both cache by default, which can undo the order that the fleet keeps, so the
test and the docs turn that off. The event poller of ethers has no `catch`, so the error that the specification demands
for a range past the head escapes after a fork shortens the chain. Cutting the range at the tip would hide that, but would
report "no logs" for blocks that do not exist yet.
