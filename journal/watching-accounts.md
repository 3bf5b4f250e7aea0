# Watching accounts

## The problem

A wallet that awaited coins asked again at every tip. An exchange read every block's payments, 16 MB and 0.14 s of a replica's core each time, and 12 of 50 such watchers were refused.
The aim was 15,000 streams on one gateway, each with its own accounts, that all hear within 500 ms of a 25 MB tip, while the standard mix's p99 at most doubles. **With [standing crowds](#standing-crowds) the p99 meets its aim. With three accounts a stream most tips do, and with 100 most do not.**

## The design

A watcher is an ordinary stream of [stateless turns](following-the-chain.md), so forks, marks and rewinds take the same code. Its position moves only by an answer that was asked with its accounts. That rule is why nothing is skipped, whichever server fails.

| Question | Choice | Passed over |
| --- | --- | --- |
| What does a front ask for its watchers? | One call with the union of their accounts, for each event loop. Over 50,000, it asks for every payment | Always the whole block: 14 to 17 MB and 220 to 250 ms. A Bloom filter of the union: the replica would have to walk the block's whole index |
| And in a quiet second? | It first asks with no accounts, and sends them only if a block is to be searched | Sending up to 1 MB a second, as a costly call |
| A stream that is far behind? | It goes alone, and merges its accounts' histories, 1,024 transactions or 300 ms a turn | Using histories only to choose blocks: each old block would cost a read of its index |
| A block with more than 16,384 matches? | One event over several turns. A refusal inside it closes the stream, since a further line would end the event with half of its items | Several events, which a client would take for a repeat |
| A client that has had no payment yet? | The event `searched`, if it gave no `after`. An `EventSource` would otherwise reconnect at a later tip, and skip | Only an `id` without data, as at later tips. npm's `eventsource` drops that, and a tester lost a deposit so |
| A fork with no known ancestor? | Every matching block comes again | Going on from the tip, as headers do: that skips |
| A replica of 0.8.0? | The turn has a target that it refuses, and the post a method that it refuses | A parameter that it might ignore |

A watcher with over 64 KiB in a block shares its next turns only with its like. The gain of that was not measured.

## A turn for each stream at each tip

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

## Standing crowds

At each tip every stream built a call, copied its position five times and was written to, in one burst. Now the watchers at one position stand in a `Crowd`, which keeps that position once and makes one call at a time.

| Question | Choice | Passed over, by argument alone |
| --- | --- | --- |
| Who is written to at a tip? | Those that the block names, and 64 in whose names the call is made. A fork wakes all. The rest get the id and marks with the comment that they are owed each second anyway | A scout that only wakes the matches, and leaves each its own position: the replica would search every block three times |
| How are matches found? | Each member's packed accounts are tested against a bitmap of the answer's | An index from account to members: about 180 MB for 1.5 million accounts, and work at each join and merge |
| A member that is slow to read? | It leaves at the position before its items, and joins whichever crowd it later meets | A mailbox, which would keep megabytes for each |
| What may hold the loop? | 256 lines, 2,048 accounts or 16 writes, and then it looks at its sockets | Another thread for the parsing |
| What does finding nothing cost a client? | 1 for each tip, as for a plain stream, and 1 for each account in a turn that it takes alone | |

The method is the one above. With a profiler attached, and before the next paragraph's change, one run gave this.

| | A turn for each | Crowds |
| --- | --- | --- |
| The last stream with a payment hears | 434 to 713 ms, median 505 | 113 to 1,429 ms, median 202; 4 of 18 tips over 500 |
| The last quiet stream has the id | The same | 1.0 to 1.9 s |
| The mix's p99, alone and beside | 6.5 and 56 ms | 3.8 and 6.3 ms |
| Its worst 10 s | 268 ms | 6.8 ms |

The left column is the earlier run, under another load. The run had a fork of five blocks, which are all searched before the last one's payments come. The slow tips were not traced further.
The gateway used a third of a core, and 36% of that was in `send`, nearly all for the comments.

The search was then 44% of the replica's time, and 20 of those points went to reading each named transaction only to learn its index. With many, `BlockFile.indexesAt` now walks the block's list of positions.
Before that change a post of 10,000 paid accounts took 100 ms for 1.7 MB, and all payments 122 ms for 16 MB. The earlier 298 against 145 ms set 7 MB of items against under 5.

The later runs shared their cores with a test suite, at a load of about 100. With 100 accounts a stream, the crowd asks for every payment.

| Accounts | Streams opened a second | The last with a payment hears | The mix's p99, alone and beside |
| --- | --- | --- | --- |
| 3 | 1,200 | 85 to 249 ms, median 132 | 7.6 and 10.6 ms |
| 100 | 1,200 | 439 to 767 ms, median 632; 9 of 12 tips over 500 | 8.3 and 10.0 ms |
| 100 | 5,000 | Not measured: quiet streams had no id after a block of several turns, an old fault that is now mended | 6.3 and 9.9 ms |
| 100 | 5,000 | Not measured: the one replica was overloaded, 8,634 first turns were refused, and 3,493 open streams were ended | 14.7 and 12.5 ms |

The rows with 1,200 have the final code. Two more tries at 5,000 a second, on a cold fleet, were overloaded in the same way.

## Resuming over a year

A [computed year](../docs/aged.md) had 15.8 million blocks of 250 KB, behind an archive that takes 25 ms. Two replicas with 1 GB each, a gateway and all clients shared four cores. Each stream began after block 1. These are single runs.

| Accounts | Outcome |
| --- | --- |
| 1 idle; 100 idle | At the tip after 1.9 s; 1.8 s |
| 1 that was paid; 100 such | 430 events in 11 s; 21 events in 10 s, as every block has many of theirs. Neither was run to the tip |
| 20 clients at once, each with 10 paid and 90 idle | All went on, with 54 to 597 events in 17 s. 16 were ended once with `history_unavailable`, and resumed |
| The mix at 200 requests/s | None failed or was wrong. Its p99 was 440 ms before, with colder caches, and 241 ms beside the 20 |

## What is left

- A turn that reads 100 histories from a slow archive can leave its stream silent for over three seconds, after which the manual says to reconnect. A tester saw that twice, and the stream still went on.
- Each first turn is a call of its own, so thousands that connect at once can overload a small fleet. A refusal of the crowd's call then ends the members that were waiting for it.
- Busy accounts resume slowly from the archive, since each transaction is a read.
- Streams of headers still all take a turn at each tip, woken in one task.

## Tests

`WatchedLedger` notes each payment as it makes a random block, and `Watcher` lets a client move only over blocks without a match. `WatchTest` runs them through forks, returns, slow readers and reconnections.
`CrowdTest` interleaves joins, merges, slow readers, refusals and half blocks by seed, and compares every stream's bytes.
`WatchIT` adds real indexes, rewinds, dying servers and sealed history.
