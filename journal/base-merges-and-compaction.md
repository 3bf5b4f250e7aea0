# Merging into the base

The conditions are those of `block-file-and-store.md`: CPU time on a busy, shared machine.

## The problem

Each sorted run in RocksDB costs every base read a filter probe. Fewer runs cost more rewriting, and importing may take
0.45 CPU s a block in all. The first benchmark was far worse on both than we had guessed: 44 µs for a uniform balance,
with a backlog of uncompacted files, and 320 ms of compaction a block after only 100 blocks.

## What a run costs

| 102 merged blocks, µs | Runs | Uniform balance | Absent transaction |
| --- | --- | --- | --- |
| Partitioned filters, LRU cache | 5 | 13.0 | 14.1 |
| The same, compacting harder (449 ms a block, against 320) | 3 | 9.3 | 9.3 |
| Whole filters and indexes, outside the cache | 5 | 7.3 | 5.7 |

| The same data, another run, µs | Runs | Uniform balance | Absent transaction |
| --- | --- | --- | --- |
| Partitioned filters, LRU cache | 9 | 22.3 | 24.4 |
| Clock cache | 9 | 21.4 | 20.1 |
| Clock cache, 16 KiB partitions | 9 | 18.8 | 17.1 |
| Clock cache, whole filters in ingested files only | 9 | 17.3 | 16.4 |
| Clock cache, 2 KiB data blocks | 9 | 21.6 | 19.9 |

Whole filters everywhere are the fastest, but their memory grows with the history, so they are out. We took the clock
cache, whole filters in ingested files, and 8 KiB partitions elsewhere: once filters outgrow the cache, a larger
partition makes each miss dearer. Pinning level 0 and huge pages made no difference that we could tell from the noise.

Look-ups use direct buffers, because a profile showed the array form unwinding a C++ exception for each absent key.

## Ingested files do not go to level 0

We first held merges back by the count of level-0 files. That count stayed at 0 with 9 runs: RocksDB puts an ingested file
in the lowest empty level above the data. The limit now counts sorted runs.

## Choosing the compaction rule

A 30-line model of RocksDB's universal picker gave the mean number of runs that we measured (5.3 at 102 blocks), so we
searched its settings instead of building each. With one table for each block:

| Model: rewrites of each entry, mean runs | 1,000 blocks | 43,200 (a day) | 400,000 |
| --- | --- | --- | --- |
| Trigger 10, ratio 20%, at least 4 runs a merge (first guess) | 3.9, 6.1 | 6.4, 7.9 | 12.7, 9.2 |
| Trigger 12, ratio 1%, at least 6 | 2.8, 7.8 | 5.4, 9.6 | 12.4, 10.8 |
| Trigger 10, ratio 1%, at least 6, `max_read_amp` 20 | 3.0, 6.9 | 5.4, 9.0 | 7.1, 10.5 |

By default the trigger is also a cap on the runs, and rewriting climbs steeply once the history needs more runs than
that. No benchmark of ours is long enough to show it. `max_read_amp` separates the two.

## One table for each block, or for each batch

The third rule, built (9cca608), missed the target. One rewrite cost about 140 ms a block, twice our estimate. The first
rewrite is the most wasteful: RocksDB reads back six tables that we have only just written from six sorted sources. So
we merge those sources ourselves, about seven blocks at a time. Until then a settled block is searched through its own
filter, which is far cheaper than a sorted run.

| 1,000 blocks of 25.6 MB, one run each | For each block (9cca608) | For each batch (ff95ae5) |
| --- | --- | --- |
| Adding, ms a block | 31 | 30 |
| Merging, ms a block | 92 | 115 |
| Compacting, ms a block | 421 | 230 |
| **In all** | **544** | **375** |
| Balance, Zipf, µs | 13.2 | 7.6 |
| Balance, uniform, µs | 28.7 | 11.9 |
| Absent transaction, µs | 16.7 | 8.0 |

The two ran one after the other, not alternately. Adding, which did not change, cost the same in both. The read figures
flatter the batches, whose run happened to end just after a full compaction. With batches the trigger is 8.

It also removed code. Small blocks had gone through a write batch, since a table for each would cost several fsyncs; now
up to 64 share one table, and there is no write buffer and no write-ahead log.

The price is a burst of about 0.8 CPU s on the merging thread for each batch. Each replica draws its own batch size, so
that a fleet's bursts do not line up. Merging also got dearer, as the table shows.

The rewriting still grows with the logarithm of the history. By the model, a day's history needs more than twice the
rewrites that 1,000 blocks do, which would put importing above 0.6 CPU s a block on this machine. That is not measured.

## Priority and memory

RocksDB can lower its compaction threads only to nice 19, which gets 1.5% of a saturated core: merging would stop. We
start its threads from a thread at nice 9, and they inherit that.

Anonymous memory outside the heap reached 595 MB in the first long run, and 830 MB after reopening the store in the same
process, with a 256 MiB cache. We took that to be memory freed in one `malloc` arena and not reused by another, and ran
the second with `-XX:TrimNativeHeapInterval`. That run levelled off at 450 to 470 MB, and reached 520 MB after reopening. The batches
changed too, so the gain cannot be credited to the flag alone.

## Fewer entries and fewer rewrites

On a real one-core host, merging and compacting took too much of the core. A profile of the compaction thread was flat:
no address had over 5% of it. RocksDB costs about the same for each entry at each rewrite, whatever the entry's size, so
only the two counts are left to cut.

| Change | Why |
| --- | --- |
| Batches of about 28 blocks, not 7 | Saves most of a rewrite, and more accounts repeat within a batch. |
| One history entry spans the blocks of a batch | An account had an entry for each block that it was in. |
| `DirectSlice`s, made once, in place of buffers | The source shows the buffer form calling back into the JVM for each key and value. |
| A merge goes a step further with each settled entry | A batch is now 1.3 to 2 CPU s. At a ninth of a slow, saturated core, enough blocks would pile up behind it to stop the imports. |

They were built together (65659c9), so we cannot say what each gave. Each pair below is one run of each. The machine's
speed differed twofold between the pairs; encoding, which did not change, shows that it was the same within each.

| CPU | Before, 300 blocks | After | Before, 1,000 blocks | After |
| --- | --- | --- | --- | --- |
| Encoding, p50, ms | 202 | 218 | 100 | 95 |
| Merging, ms a block | 101 | 69 | 66 | 48 |
| Compacting, ms a block | 100 | 50 | 125 | 68 |
| **Both** | **202** | **119** | **192** | **116** |
| Balance, Zipf, µs | 5.7 | 4.0 | 3.8 | 4.0 |
| Balance, uniform, µs | 10.5 | 8.0 | 6.3 | 11.9 |
| Absent transaction, µs | 12.3 | 6.5 | 7.9 | 12.6 |
| History page, Zipf, µs | 34 | 32 | | |
| Opening the store, ms | 31 | 125 | 39 | 120 |

That is two fifths less. The reads that reach the base go both ways, with the number of sorted runs at the moment that a
run ends: at 1,000 blocks the old code had just compacted into about two, and the new had about five. We did not measure
them averaged over a cycle. Opening is slower because more blocks are outside the base, and each has an index to load.

Putting an account's state into its history entry would save a third of the entries again, but a balance would become a
seek into every run that has the account, where a look-up stops at the first. It was not built.

## Without RocksDB

We use little of RocksDB: ingestion, compaction, look-ups and seeks. A prototype (65e4802) replaced it with immutable
runs of checksummed 1 KiB pages, merged by copying bytes, with mapped filters and no cache or threads. It passed the
store's model and damage tests.

| 150 blocks, batches of 7, one run each | RocksDB | Prototype |
| --- | --- | --- |
| Merging, ms a block | 110 | 41 |
| One rewrite, ms a block, roughly | 115 | 27 |
| Balance, uniform, µs | 8.8 | 3.3 |
| Absent transaction, µs | 9.0 | 2.5 |
| History page, Zipf, µs | 35 | 20 |
| Anonymous memory outside the heap after the reads, MB | 414 | 133 |

It won on every figure, and we did not take it. It is a storage engine of our own that has met no power loss, full disk
or fault run, in place of one that is widely used. If importing has to get cheaper still, this is where the rest is.
