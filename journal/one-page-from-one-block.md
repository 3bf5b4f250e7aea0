# One page from one block

## The problem

Each answer came from one block, but a page is drawn by several. A model that played an explorer's team found mixed blocks in 15 of 291 address pages, with 2 s blocks and a 40 ms
round trip. `height=` and `before=` pinned some routes, but a height can change branch, and counts and token balances took neither.

## Options

| Option | Verdict |
| --- | --- |
| Keep the snapshots of the last 16 tips, and answer from one of them | Not built. A block may never have been a tip, and a replica that has restarted has no old snapshots. The answer would depend on the replica |
| Pin an ancestor's snapshot for the query | Not built. A store can pin only blocks at or above its last final one, and after a rewind the tip itself is nearly that |
| Read the tip's snapshot, and give every read a top height | Chosen. Lists and balances took a height already. Only a transaction's hash and a count needed one |

`at=` is one wrapper around any route, `AtRoute`. It judges the block and narrows the `ChainView`, so a new route has it without a line of its own. Its read is the inner route's, so routing by key, cost and
labels are unchanged. The caches' key gains the block. A query without `at` pays for one more name among its known parameters, and one comparison.

## Counts

A run has one sum for each account, so a count cannot stop inside a run. The 16 newest blocks are usually unsealed, but not after a rewind, a fork to a shorter branch, or with a small fork window.
The count then takes the run's sum, and subtracts the blocks above `at`.

| Way to count a sealed block | Verdict |
| --- | --- |
| Page through the history | Not built. The busiest account has about 7,500 transactions in a 25 MB block, and each would be a read |
| Read all of the block's events, as the window does | Not built. Every account would pay for whole blocks, and that cache forgets what is outside the window |
| Count the places in `HISTORY`, and read only the transactions that `EVENTS` names, in long stretches | Chosen. Each block's count is remembered, so a query that is tried again goes on where it stopped |

## Token balances

The gateway first asks the replicas for `/v1/tip?at=`, and passes on any error. It then runs the calls by the block's hash. Their answer names a later tip, so if the block has grown too old or been abandoned
by then, it asks the replicas again. One batch with `eth_getBlockByHash` would save a round trip, but carries 7 MB of hashes for a full block.
The routes for [tokens](tokens.md) later replaced that second check: the answer now names the first query's tip.

## Measured

One replica and a gateway, on four busy cores that they shared with other tests, with a folder as the archive. Each figure is one request, timed by the client.

| A count 15 blocks below the tip, of 25 MB blocks with tokens | First | Again |
| --- | --- | --- |
| In the window, a quiet account (the replica's first count) | 37 ms | 6 ms |
| In the window, the busiest account | 4 ms | 4 ms |
| 13 of those blocks sealed, a quiet account (two runs) | 170, 248 ms | 6, 10 ms |
| The same, the busiest account | 842, 1,014 ms | 3, 6 ms |

Each sealed count equalled the one that was given while its block was the tip. So did those of a replica that returned with an empty disk, though it had not adopted the seal yet.
The sealed blocks were on the replica's disk. From a bucket they were not timed.

| Median of 200, at a replica, each on a new connection | |
| --- | --- |
| A count without and with `at` | 2.8 and 2.1 ms, which is noise |
| A transaction's transfers, 1 | 1.9 ms |
| The first 1,000 of its 10,000 | 33 ms |
| `kind=` with no match | 0.9 ms |
| `kind=`, 1,000 of that transaction | 27 ms |

`bench/routes costs` gave these microseconds of a replica's processor, in one run on a machine with a load of 80. The rows ran in this order, and the first still paid for the compiler.
A query without `at` was not timed against the release before.

| | Without `at` | With it |
| --- | --- | --- |
| Transaction | 98 | 52 |
| Balance | 32 | 33 |
| Count | 44 | 38 |

In a fault run of 45 s with `--tokens`, a fifth of the load's queries had `at`. All 19,878 answers equalled the model, over 14 branch switches.

`export --from 10 --to 10` took 2.2 s, and the whole chain of 20 such blocks 5.0 s, both with the start of the JVM. Only tests have used a range on a long log.

Behind a new gateway, three replicas of 0.8.0 refused all of 100 queries with `at`, since they know no such parameter. With one of the three upgraded, all 100 were answered rightly.
The gateway makes five attempts, so early in a large fleet's upgrade most are refused.

## Wrong guesses

- An import was expected to leave the newest blocks sealed. A fleet over an import of 20 blocks answered as fast as from its window, so the sealed case was timed with `--fork-window 1`.
- The first timing after a wiped disk showed 2 ms. It came from the gateway's cache, and was taken again at the replica.

## Smaller choices

- A transaction's transfers are a page, since one batch can log 100,000. Its limit is 1,000 by default, so nearly every client gets all of them without a cursor.
- The next page of `/v1/blocks/latest/transactions` keeps to its cursor's block. By then `latest` is usually another block, and an error would make the word useless.
- `txlistinternal` leaves `type` empty. To keep the kind of a contract's payment would take a new field in every block, which no stored block has.
- `before=` and `after=` still take only heights.
