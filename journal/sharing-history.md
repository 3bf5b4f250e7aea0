# Sharing history across small disks

History is cut into sorted runs that owners build for themselves, and a catalog in the archive seals them; a replica's disk is now a bounded cache.

## The problem

On machines with one core, 4 GiB and an 8 GiB disk, release 0.4.0 filled every disk by block 230, after eight minutes, and the
tip never moved again. Every replica kept every block file and a RocksDB index of them. With the standard mix, 19% of requests
need something older than any window that fits: old hashes, absent hashes and history pages. The p99 allows 1% to be slow, so
reading those from a bucket cannot meet it, and would cost about $45,000 a month in requests.

## Layouts

Prototypes were measured on one core, and counted over 3 million queries of the load client at 90 minutes of history. Waits are modelled.

| | A: bodies by block, indexes by key | B1: by hash, pointers under accounts | B2: whole under accounts too | C: the newest 51 whole (**chosen**) |
| --- | --- | --- | --- | --- |
| Bytes a transaction | 787 | 371 | 970 | 701 |
| Requests with no extra hop | 81% | 95% | 100% | 100% |
| p99 at low load, ms | 5.6 to 8.0 | 5.4 to 6.6 | 3.5 | 3.5 |
| Largest shard over the mean | 6 | 4 | 48 | 3 |
| Also needs | a leased sealer, a manifest, block owners, checkpoints | a fan-out for each page | splitting of huge accounts | |

Segments shared out by time lost before any prototype: a hash says nothing of its time, so a look-up asks every owner, and a page
asks about 20. RocksDB took 46 ms a block on B2's data against 34 as runs, and 75 ms for balances against 29. Its Java binding
cannot read a table in a bucket, so a second reader would have been needed anyway. Erasure coding adds hops, and the archive
already repairs losses. Without a cap on load, rendezvous hashing gave the fullest of 400 replicas 2.7 times the mean; with one, 1.17.

## Where the build left the plan

- **Parts of bounded size, not one file for each shard.** With 512 fixed shards, a year's run is hundreds of gigabytes for each, which a
  machine with 8 GiB can neither merge nor index in memory. And a ledger of tiny blocks would write 1,088 objects for every 32 of them. A
  run now has as many parts as its size calls for, so one code path serves a demo and a year, and nothing is fixed when a fleet is made.
- **Self-checking filter blocks and directory entries**, in place of a two-level directory. A look-up checks only the 64 and 48 bytes
  that it uses. The same reader then works on a mapping and on ranged reads, and no index has to be loaded.
- **A run's bytes do not depend only on its name.** That would have needed the fleet to agree on whether transactions are kept whole.
  Each file instead draws a seal that its checks are bound to, so a reader notices a replaced object and starts again.
- **Small fleets keep pointers for good.** The plan would have cost two replicas 477 ms a block, and suggested writing whole runs just
  before an eviction. But a pointer is needed anyway for large and deep transactions, so "keep none whole" is one flag, with no second phase.
  The price is that a small fleet reads old transactions from the archive once their blocks are evicted.
- **One catalog, not a marker for each segment and merge.** Catalogs only grow and can be joined, so any replica may publish one, and a new
  replica reads one object. A lost update loses only a merge, which somebody publishes again.
- **Snapshots pin no runs.** Every search names its top height, and a balance that is too new falls back on the runs of all states. So
  merges and evictions never wait for readers, and `?height=` came free.
- **An account in a tenth of all payments** would still have put 690 MB of pointers in one part of a nine-hour run. Runs keep 16 pointers a block and
  leave the rest to the block's own index.

## What went wrong

**The first eviction sank 40 real machines, and they never recovered.** Hosts were 100% busy and 40% of requests failed. On a large
machine the same code had run cleanly. Three things fed each other:

1. A search was an HTTP call over TLS from a new virtual thread, in code that had never run. Virtual threads took 15% of the core, the
   HTTP client 9% and the compiler up to 19%.
2. An owner that took 6 ms got a hedge, and at 40 ms the archive was asked too. One replica made 4,833 calls to peers and 3,743 reads of the
   archive, for runs that its peers had.
3. A replica that was 2 s late with a block downloaded it from the archive as well as from its peers: 75 to 330 MB each.

We had guessed that hedges are cheap because they are rare. They are rare only while nothing is wrong. A search is now one 69-byte frame on a kept
link, answered on the owner's event loop and resumed on the asker's, and the warm-up rehearses it. Hedges and retreats to the archive share an allowance
of 5%, past which a search is refused. The next run, with the gateway routing by key as well, had no failed request and no archive read, with hosts 44% busy.
These changes were not timed apart.

**Cutting made 85% of all garbage.** A JVM with default inlining removed most of the objects made for each key, so the store's benchmark looked
fine. Under a replica's options a young collection of 2 ms came every 120 ms while a segment was cut. The scan now makes no objects, reads the
transactions once for both sharded kinds, and copies whole ones as it passes, instead of reading each again.
Side by side, among 40 replicas, that took cutting from 48.5 to 33.6 ms a block. On small machines it had been 6.5% of the core, the largest single use.

Tests with tight budgets found four ways to get stuck:

- Evicting a block file needs its record, and the records had been evicted first. With the archive away, nothing could be freed. They now stay.
- The cache left room for eight blocks of the usual size. With an empty window that was none, and a wiped replica never imported again. A refused block now
  counts, however large.
- A part that was larger than its estimate was evicted on arrival and downloaded again, for ever.
- Parts that were being written counted both as used and as scratch room, so a merge on a full disk refused blocks.

For a while the tests' "tight" budget left no cache at all, so they covered the archive well and the mix of local and remote runs not at all.

## Look-ups

Mapped runs replaced RocksDB. Old and absent transactions became four to six times cheaper, and balances and recent transactions no cheaper, in the
runs below. The machine's speed differed twofold between runs: on a quiet one the same reads took 2.3 µs for a balance, 4.6 for an old transaction, 0.7 for an
absent one and 15 for a history page. Release 0.4.0 was not timed beside that run, so we do not claim that look-ups were halved overall. A page at a random depth
of the busiest account became 4.5 times dearer, which is the price of bounding its pointers.

## The store's benchmark

```
taskset -c 0,1 bench/store-benchmark --dir A --blocks 570 --among 40 --disk-budget 5.5GB
taskset -c 0,1 bench/store-benchmark --dir B --blocks 310 --among 2 --disk-budget 10GB
```

These time one store alone, doing the work of one replica among so many, on the synthetic ledger with full-size blocks and no
forks. Uploads of parts are only pretended. Blocks go to an archive in the same folder, which takes 20 MB for each. The figures below predate sealing's read-back and parity, which now count as cutting.

Each figure is from one run as of `a0a2016`, on a shared AMD EPYC virtual machine, with a replica's inlining options and every file in the page
cache.

| CPU for one block, ms | Adding | Cutting | Merging | In all |
| --- | --- | --- | --- | --- |
| One of 40 replicas, over 570 blocks | 5 | 38 | 12 | 55 |
| One of 2 replicas, over 310 blocks | 6 | 67 | 23 | 95 |

Each further level of merging adds about 4 ms among 40, and there are four. The figure for merging includes one fold of the balances,
which takes longer as the number of accounts grows.

| CPU for one read, µs, over 310 blocks | One of 2 replicas |
| --- | --- |
| Balance, Zipf | 3.9 |
| Balance, uniform | 5.5 |
| Transaction in the newest 18 blocks | 3.0 |
| Transaction in any block | 7.6 |
| Absent transaction | 1.8 |
| Page of a block | 23 |
| First page of a history, Zipf, with 14 items on average | 28 |
| Page at a random depth in the largest history | 289 |

The last row is slow because each such page loads another block's index. Paging on from there reuses it. That commit read through mappings; reads
now take system calls, and cost more.

## Beside release 0.4.0

One run each of the [store's benchmark](#the-stores-benchmark). Release 0.4.0 ran a few minutes earlier, when the machine was quieter.

| CPU for one block, ms | Adding | Cutting | Merging | In all |
| --- | --- | --- | --- | --- |
| One of 40 replicas, over 570 blocks | 5 | 38 | 12 | 55 |
| One of 2 replicas, over 310 blocks | 6 | 67 | 23 | 95 |
| Release 0.4.0, over 310 blocks | 5 | 59 | 71 | 134 |

| CPU for one read, µs, over 310 blocks | One of 2 replicas | Release 0.4.0 |
| --- | --- | --- |
| Balance, Zipf | 3.9 | 3.7 |
| Balance, uniform | 5.5 | 7.4 |
| Transaction in the newest 18 blocks | 3.0 | 2.9 |
| Transaction in any block | 7.6 | 28 |
| Absent transaction | 1.8 | 11 |
| Page of a block | 23 | 13 |
| First page of a history, Zipf, with 14 items on average | 28 | 34 |
| Page at a random depth in the largest history | 289 | 64 |

## Does the warm-up still earn its place?

A replica on one core was killed and restarted under full-size blocks, and then asked about 800 times a second for 5 s. There were two runs of each.

| `--warm-up` | Serving after, s | p99 in the next 5 s, ms |
| --- | --- | --- |
| 0s | 4.5, and 13.4 when its small budget was full | 61, 44 |
| 4s | 6.2, 6.8 | 33, 99 |
| 9s (**kept**) | 11.2, 11.3 | 11, 11 |

It does, and so a restart misses its goal of 8 s by default. The store is not the cause: the process listens after 3 s, and has caught up under a second later.
With the shorter waits the replica was also benched soon after joining in three runs of four, since the compiler, the rest of the rehearsal and a cut
share the core with its imports. One run with 9 s was benched too, by the full budget. Pacing the rehearsal after a replica has joined was not tried.

## Not done

- A balance fold comes every 16 segments whatever the sizes. A ledger with a huge state and tiny fast blocks would fold all the time.
- Runs stop merging at three days, so a miss on a year of history that no disk holds asks 122 filters in the archive.
- One index over the whole window was planned, and dropped: asking each block's filter was 13% of the time of the reads in the store's benchmark.
