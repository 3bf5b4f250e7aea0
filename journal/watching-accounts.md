# Watching accounts

## The problem

A wallet that awaited coins asked again at every tip. An exchange read every block's payments, 16 MB and 0.14 s of a replica's core each time, and 12 of 50 such watchers were refused.
The aim was 15,000 streams on one gateway, each with its own accounts, that all hear within 500 ms of a 25 MB tip, while the standard mix's p99 at most doubles. **The first half is nearly met, and the second is missed.**

## The design

A watcher is an ordinary stream of [stateless turns](following-the-chain.md), so forks, marks and rewinds take the same code. Its position moves only by an answer that was asked with its accounts. That one rule is why nothing is skipped, whichever server fails.

| Question | Choice | Passed over |
| --- | --- | --- |
| What does a front ask for its watchers? | One call with the union of their accounts, for each event loop. Over 50,000, it asks for every payment | Always the whole block: 14 to 17 MB and 220 to 250 ms. A Bloom filter of the union: the replica would have to walk the block's whole index |
| And in a quiet second? | It first asks with no accounts, and sends them only if a block is to be searched | Sending up to 1 MB a second, as a costly call |
| A stream that is far behind? | It goes alone, and merges its accounts' histories, 1,024 transactions or 300 ms a turn | Using histories only to choose blocks: each old block would cost a read of its index |
| A block with more than 16,384 matches? | One event over several turns. A refusal inside it closes the stream, since a further line would end the event with half of its items | Several events, which a client would take for a repeat |
| A client that has had no payment yet? | An `id` without an event at each tip. An `EventSource` would otherwise reconnect at a later tip, and skip | |
| A fork with no known ancestor? | Every matching block comes again | Going on from the tip, as headers do: that skips |
| A replica of 0.8.0? | The turn has a target that it refuses, and the post a method that it refuses | A parameter that it might ignore |

A watcher with over 64 KiB in a block shares its next turns only with its like. The gain of that was not measured.

## Measured

`bench/routes watchers`, with `tipfleet load` at 2,000 requests/s beside it. One replica, a gateway with one loop, the feed, the publisher, the load client and the one thread that reads all streams shared four cores of a busy machine.
Each stream had three accounts, and about 1,200 had a payment at each tip. Each row is one run.

| Build | The last stream hears | The mix's p99, alone and beside |
| --- | --- | --- |
| Each turn reads the whole block | Never: 14,979 first turns were refused | Requests failed while they connected |
| The block's index | 483 to 4,508 ms, with the gateway held to one core | 34,499 requests failed |
| Room for 15,000 connections | 438 to 1,048 ms; 539 to 1,287 ms | 118 and 98 ms; 6.2 and 414 ms |
| Confirmations in groups of 250, 64 writes in a row, and a bulk copy of the position | 434 to 713 ms, median 505 | 6.5 and 56 ms; 268 ms in the worst 10 s |

The middle rows leave out tips that some stream passed in one turn with the next, and so flatter. The last row's changes were not timed apart.

| A post for a 25 MB tip, median of 9 | Reading the whole block | With its index |
| --- | --- | --- |
| 1 account | 80 and 88 ms | 5.7 ms |
| 100 accounts | 115 and 91 ms | 16 ms |
| 10,000 accounts that were all paid | 142 and 145 ms, for 4 to 5 MB | 298 ms, for 7 MB |

## Wrong guesses

- The replica's search was expected to be the cost. It is the gateway's turn for each stream: its loop was busy for most of each second, a third of it in the kernel. Plain streams took [365 ms for 14,000](every-route.md#subscribers).
- The failed requests looked like an overload. With 20,000 descriptors the gateway's limit was 14,458 connections, and at its limit it says that it is unready. It now keeps 3,072 descriptors for itself, not 4,096, and no request failed.
- A fifth of the gateway's Java time went to decoding each turn's position, 1.2 KB of block names.

## What is left

- A new tip wakes all streams in one task, and each builds a call, copies its position five times and is billed. Keeping idle watchers in one standing group, and writing the same bytes to all who have no match, would take most of that away. The stalls behind the worst 10 s were not traced.
- Streams with 100 accounts each, and a resume over a year of history, were not timed.

## Tests

`WatchedLedger` notes each payment as it makes a random block, and `Watcher` lets a client move only over blocks without a match. `WatchTest` runs them through forks, returns, slow readers and reconnections.
`WatchIT` adds real indexes, rewinds, dying servers and sealed history.
