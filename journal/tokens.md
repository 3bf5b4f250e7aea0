# Tokens' names and amounts

**Problem.** A model that tried the product as a wallet and a tax tool could show no amount: `tokentx` had no decimals, and `/assets` gave bare addresses, spent ones too. Only the contracts know those values, and one block must still give one answer.

## One query, then calls at its block

Token balances were one JSON-RPC batch with a marked position. It named the tip of the moment when its blocks were looked up, and `at=` needed a check before it and another after.
That cannot serve a page of holdings or transfers. The page comes from one tip, the batch would name a later one, and a batch holds only 1,000 calls.

| Option | Outcome |
| --- | --- |
| Keep the batch, and start again if the two tips differ | Not built. With a block every 250 ms, a long page would seldom end |
| Store names with the blocks | Not built. Names change, and balances would still need the node |
| Ask the replicas once, call the node at that block's hash, and name that query's tip | Chosen. That tip was the tip while the client waited, which is all that P2 asks |

The step is `RpcStep.CallTokens`. It runs on a virtual thread, so a list of 6 MB is not parsed on an event loop. Token balances moved to it, and the marked batch and the second check are gone.
Etherscan's lists stay plain queries, which any replica answers and the gateway caches. A gateway with a node fills their empty fields afterwards.

## A holding's kind

The index of assets has no kind. ERC-165 would cost two or three more calls a token, and could disagree with `/v1/transfers`. So the replica reads the account's first transfer, whose height the index has.
The first draft searched once for each token, and would have read an airdrop's one transaction a hundred times. Now one search serves all the tokens of a height.

## Bounds

- A result counted as too large when the node's reply passed 2 MiB. Near that size, a node's white space decided the value. Now the result's own length decides, at 1 MB.
- A name of 960 control characters takes 5,760 bytes as JSON, and 10,000 rows repeat it and the symbol, which makes 115 MB. So rows have the first 128 characters.
- A list with over 1,000 tokens gets an error. Empty fields there would look like a contract's own answer.
- Values are not cached between requests. A cache by block and call would be sound, except at anvil, and is the next step if a node is far away: 3,000 calls at 100 ms would take 38 s.

## Measured

One gateway, one replica and anvil 1.7.1 shared four cores of a busy machine, with the JVMs' first compiler only. Each figure is from 15 requests in turn after 3 to warm up, or from 5 for the lists of 1,000 and the two hostile tokens.
The ledger was young and still, so the gateway's cache may have given the replica's part.

| Request | Median, ms | Worst, ms |
| --- | --- | --- |
| A token | 1.9 | 2.2 |
| A token that loops until its gas is gone | 16 | 23 |
| A token that returns 1 MB to each call | 29 | 30 |
| Holdings, 1 token | 2.9 | 3.7 |
| Holdings, 100 tokens | 32 | 37 |
| `tokentx`, 1 row | 1.9 | 2.9 |
| `tokentx`, 1,000 rows of 1,000 tokens | 365 | 382 |
| The same at the replica, with empty fields | 26 | 29 |
| `tokenbalance` | 1.9 | 2.0 |
| A revert with a reason | 2.3 | 3.2 |
| A batch of 100 of them | 12 | 21 |
| A method of `--upstream-methods` | 1.3 | 1.6 |
| A batch of 100 of them | 7.1 | 11 |

## A revert's reason

Fixed words for a revert made all nodes agree, and dropped the reason that viem's `call` shows. The gateway now decodes `Error` and `Panic` from the data, in geth's words.
The reason was also lost when a node gave code 3 without data, and the data when a provider nested it. A node that gives a reason and no data keeps its own words, so its bytes can differ from other nodes'.

**Tests.** `TokensTest`, `CallFailureTest`, `SplitRequestTest`, and `ExplorerIT` with real contracts and clients.
