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
