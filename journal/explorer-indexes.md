# Indexes for an explorer

Tried as an explorer would use it, the fleet gave right answers, but most pages could not be built. `eth_getLogs` scanned at most 2,000 blocks, so the usual
calls of ethers, viem and `cast` failed on any real chain. An NFT's recipient had no trace of it, and a token had no history.

## What an entry is

The choice is one entry for each key and block, whose value names the block's transactions, in groups if they are too many. The other options were calculated, and not built.

| Option | Why it lost |
| --- | --- |
| A pointer for each log | A token in a third of all transactions has 2.6 billion in a three-day run, and one key must fit one part |
| Thinned lists, as `HISTORY` has | Past 16 pointers, `HISTORY` falls back on the block's own index. Logs have none, so the 17th would cost a 25 MB read |
| Whole transactions in heads | A transfer has 7 keys and its log 4, so up to 11 more copies |
| Separate indexes for logs and transfers | They have one format, and would parse each transaction twice |
| Keys that begin with the contract | One token would fill one shard. A digest spreads it, and needs no intersection for "this token, to me" |
| Intersecting several keys | Where a search gives up must not depend on what a replica has. It follows one key, and counts only transactions that truly have it |

The price is that a page reads each result from its block's file, which for old history is the archive.

**Counts** cannot be folded as balances are. A sum that is filed at its newest height vanishes from a search whose top lies inside the run, as when an owner has merged further than the asker.
So it is filed at its oldest, and says how far it reaches. The first test of that passed with both guards removed, since its replica kept every run.

**An account's tokens** would page best under keys of account and token, but runs cannot list keys by a prefix. So a page reads all of the account's.

**Old heights** are cut a whole segment to a replica. If each owner cut its shards, 400 replicas would each download all history. Pieces are sealed oldest first, and the last
gets the highest level, since otherwise two replicas could plan overlapping merges across the seam. This has run only on small blocks.

## What they cost

`IndexCosts` gave these for one 20 MB block. They are a thread's processor time, the least of three rounds, on a busy shared machine. A block comes every 2,000 ms.

| | Standard ledger | With a token move in three payments of eight |
| --- | --- | --- |
| Reading a new block's events | 5 ms | 109 ms, and 1.9 MB of memory |
| Cutting all runs alone, before and after | 56, 78 ms | 51, 314 ms |
| Cutting a thirty-second of the shards, before and after | 22, 26 ms | 25, 136 ms |
| `EVENTS`, `ASSETS` and `COUNTS` in the archive | 0, 0 and 0.9 MB | 2.2, 0.7 and 0.7 MB |
| The older runs | 39.6 MB | 42.8 MB |

By this measure the standard ledger loses 0.4 to 1.4% of a core, and its queries read no new index. A ledger of tokens loses 11 to 18%.
Those figures are from when each block was parsed three times. A cutting pass now parses it once for all its indexes; that gain was not timed. The window's reading stays apart, since it keeps only the start of each key.

`tipfleet bench cost --only COST` ran the standard mix on a build without the three indexes and the window's events, then twice with them, and then without again. A request cost 6.34, 5.77, 5.67 and 5.73 N, with all imports and sealing.
So no slowdown showed. But N itself moved between 7.5 and 11.3 µs on that busy machine, so these runs cannot resolve 5%.

Two fleets at once can, since the machine's drift falls on both. Each was `up --replicas 1 --coordinators 1 --block-size 25MB` under `load --rate 5000`, with the same seeds, on the same four cores. One had the build of `4e2a8277`, and the other lacked
the three indexes and the window's events. These are each replica's processor seconds over 64 s, in which it sealed one segment. The order of starting alternated. No request failed, and no answer was wrong.

| Seed | Whole replica, without and with | More | Query threads | Sealing | p99 in ms |
| --- | --- | --- | --- | --- | --- |
| 4 | 47.8, 49.4 | 3.3% | 21.2, 21.1 | 4.0, 5.4 | 23, 32 |
| 5 | 45.2, 46.8 | 3.5% | 21.6, 21.6 | 3.9, 5.2 | 21, 20 |
| 6 | 47.6, 49.7 | 4.4% | 21.7, 21.8 | 3.9, 5.4 | 16, 39 |

So queries cost the same, and a replica that cuts every shard by itself pays 50 to 66 ms a block, or about 3% of a core. That is twice what `IndexCosts` said. The median wait did not change. The p99 was worse in two runs, but the
clients began a tenth of their requests late, so it says little. A segment's runs grew from 214 to 242 MiB, which is 0.9 MB a block, all of it `COUNTS`.

Three earlier pairs were spoilt by the rig: in one the clients starved, and two ended in the middle of sealing. Two more, with a disk budget of 2 GB, gave 12% and 5%; in the first, most of the difference was in the compiler and in virtual threads.

## Wrong guesses

The first version passed every test on small blocks. At full size, with some 70 blocks in one replica's window, three guesses failed. Each time is of two requests, on the same busy machine.

| Guess | What happened | Now |
| --- | --- | --- |
| 512 groups a block are enough | The busiest token was in every group, so a page read whole blocks. 10,000 of its transfers took 3.5 s | Exact in the window, and 2 KiB in runs: 0.27 s |
| An account's recent tokens can come from its transactions | The busiest account timed out at 10 s | The window keeps holdings: 0.04 s |
| A query may read a block that the background task has not reached | At each new tip, every query turned costly and read the block for itself | They share one reading. The first queries at a tip still wait for it, once for 0.5 s |

## Deposits, Etherscan and proxies

A full-size block's payments are 14 to 18 MB, and took 0.2 to 0.6 s through a gateway on loopback. The manual's watcher stayed within one block of the tip with a million addresses.
`bench/routes deposits` repeats that through a proxy that adds a round trip of 20 ms. In one run of a minute, the watcher made up a start of ten blocks in 8 s. It was then within one block, except for two jumps of 5 to 7 that it made up in 5 s, and a last sample of 2.
The proxy delays bytes, but has no handshake, slow start or limit on bandwidth, so a real network will be slower.

Etherscan reports a rate limit with HTTP 200. Ours is 429, which ethers retries and `etherscan-api` throws on. Both take a status of 0 with an array or a certain message for an empty list, so no error has either.
Its `proxy` calls and token balances become JSON-RPC at the front, and so reach an upstream node by the path that was already tested.

A proxy names its client in one header, as an address or a key's owner, so the product knows nothing of keys. An answer's cost is its class and size. The bytes that it read would be truer, but they differ between replicas, and a cached answer has none.

This command measures what the three indexes cost:

    "$JAVA_HOME/bin/java" -Xmx3g -cp lab/target/test-classes:target/tipfleet-lab.jar tipfleet.storage.run.IndexCosts SCRATCH_FOLDER
