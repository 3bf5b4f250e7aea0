# A block's own index of its logs

**Outcome.** From feature level 3, the feed parses a block's logs once and ends its file with an exact index of them. Searches, subscriptions, counts and
the cutting of runs read that. A new index, `TOPICS`, has topics without their contract.

## The problem

The main job's ledger has no logs, and real ledgers are mostly logs. With one block of 26 MB and 26,000 logs:

- Its Bloom filter stopped at 16 KiB and was full, so each search and each subscription parsed the whole block. 200 wallets took 20 s of a replica's time.
- The logs were parsed four times: for their canonical form and for the filter at the feed, and for the window and the runs at every replica.
- A restart parsed the window again, and a lone replica refused histories and counts meanwhile.

## What the index holds

Runs are keyed by SHA-256 hashes of what is searched for, about 180,000 keys in that block. Three forms were weighed. Only the last was built, so the other sizes are calculated.

| Form | Adds to the file | Against it |
| --- | --- | --- |
| The runs' own entries, ready to copy | 6 MB, 23% | Every replica relays and stores that, and the archive keeps it twice. The post waits for 330,000 hashes |
| Short tags of those keys | 1.5 MB | It is not exact, and cannot list an account's tokens or give the runs' keys. So sealing would parse again |
| The addresses and topics themselves, each once, with its roles | **1.7 MB, 6.5%**, measured | Whoever cuts runs must hash the keys |

The last is small because a wallet's address is one entry, whether it is a topic, a party or a contract. A key became a record, `EventKey`, so that a
block can be asked for its parts and a run for its hash.

An older file gets the same structure by parsing, in memory, so there is one reader and one set of rules. That replaced four classes. A test pins the entries of `EVENTS`,
`ASSETS` and `TOTALS` to those of release 0.8.0, from both formats. `ASSETS` numbers its entries by their first transfer, and a scan may go on in another
replica's copy, so the index stores those numbers too.

The index is made after the last transaction has come. Making it on the way would shorten the post, but would hold back the chunks that replicas can receive meanwhile. That was not tried.

## Two formats of one block

A digest covers the index, so one block has two digests around the rise of the level. Each place that compares them now tries the other formats.

| Case | What happens |
| --- | --- |
| A known block is posted again | It is encoded in its registered format, as files of 0.4.0 already were |
| Two feeds take a new block at two levels | The loser's verdict is a conflict. It then knows the winner's file, and tries again as above |
| A deep branch was partly stored before the rise | Each block keeps the format that the archive has |
| An import overlaps or repeats an earlier one | The past records the height below which it has format 3. Asking the archive would fail just when a put-back has lost the import |

One case is left. An import that published its runs at level 2 but never told the fleet, and is repeated at level 3, is recorded as format 3. A later import that overlaps it is then refused as other content.

## Topics without a contract

`TOPICS` is a second instance of the class behind `EVENTS`, since a released index may not change. Old heights get it only on an operator's order, which is an object in the archive.
A refusal would be untrue there, since no retry helps. So a search that reaches them gets an error that names no block, and a batch fails whole.

A search of up to 2,000 blocks with over 1,000 pairs of contract and party now goes by the parties alone. A longer one keeps its old plan: replicas
differ in the index while it is filled in, and the two plans reach the limit of results at different points.

## Results

One replica and one feed ran on four shared cores of a very busy machine. These are processor times of whole processes, compilers included, alternating with release 0.8.0.
A busy block has 11,000 transactions and 26,000 logs, and a quiet one 200 and 480. A post is the median of the sixth to tenth block, and no segment was sealed.

| | Goal | 0.8.0, three runs | Now, three runs |
| --- | --- | --- | --- |
| A wallet's search of a busy block, in ms | | 70, 73, 72 | 0.30, 0.50, 0.70 |
| That over a quiet block's | 4 | 76, 37, 50 | 0.6, 1.3, 1.0 |
| A replica's time for a busy block with 60 filters, in ms | | 6,880, 6,110, 6,540 | 185, 165, 220 |
| That over the time with two | 2 | 9.6, 9.0, 8.7 | 0.7, 0.8, 0.9 |
| The feed's time for a post, in ms | | 994, 1,029, 1,016 | 543, 529, 490 |
| The replica's | | 339, 712, 642 | 308, 246, 212 |
| Both over one SHA-256 of the post | 40 | 63, 74, 76 | 35, 33, 31 |
| The last of 200 subscribers hears after, in s | | 36, 39, 39 | 0.08, 0.09, 0.17 |

Ratios below 1 are noise. About a fifth of the feed's time and half of the replica's is still the compiler. Sealing is not in these figures, and adds about 3 to the new ratio and 10 to the old.

Each step alone, on one warm thread, in ms for the busy block:

| Step | 0.8.0 | Now | By |
| --- | --- | --- | --- |
| Canonical form, from binary | 280 | 21 to 25 | One pass that finds nothing to change |
| Reading JSON | 355 | 247 to 280 | One buffer for a member, and sorting only what is out of order |
| Encoding | 186 | 202 to 228 | The index in place of the filter |
| The entries of the indexes of logs and counts, for a sixteenth of the keys | 239 | 66 to 77 | No parsing. With a map for each term and a new hasher for each key, it was 138 |

## Wrong guesses

- The writer first kept its terms in a `HashMap`. A block of nothing but transfers between strangers then needed over 450 MB of heap for a post of 25 MB, where 0.8.0 needs under 200. With arrays it needs
  under 375. Such a block's file is four times its post, and twice what it was.
- Parsing a file of format 2 was taken to be safe on any number of threads. An 82 MB post of 1.3 million transfers between strangers, stored by 0.8.0, ran a replica out of its 1 GB
  heap soon after the upgrade, while queries and the window's task both asked for it. Parses now share half of the heap by their files' sizes, and the result is not copied.
- An indexed search was taken never to read more than a scan. It picks transactions by one topic, and a scan skips blocks by all. With 140 transactions of 1 MB that had only the last topic,
  one tip gave `[]` before `tipfleet index` and -32003 after it. Such an error now names no block. Making both agree would need a second budget for reads in vain, in batches too.
- The record of finished imports was taken to tell each file's format. An import that had published its catalog before level 3 could then not be finished, and a repeat took over
  files of format 2 from its notes while it recorded format 3. An unfinished import's first file is now read, and a note's digest covers the format.
- A topic's entry has a group for each contract, and a search read the whole entry. That is cheap once, but an indexer pairs one event with up to 1,000 contracts, and each pair read 50 KB again.
  A pair with a common term now takes its contract's transactions if they are few.

## What is left

- A log that was published without `logIndex` is numbered by reading its block's earlier transactions. The index could hold the counts.
- A search of one sealed block reads the index's directories, about 200 KB for a busy one, each time.
- Subsquid does not split a batch of full blocks that is too large. That was not tried.
