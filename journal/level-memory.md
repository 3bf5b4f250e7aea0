# Whether memory and disk level off

The runs are `bench/levels`, on a 32-core virtual machine whose disk and other cores were busy with other work.

## A replica's memory did not level off

A 7-minute run had shown 333 to 391 MiB and rising, and we had guessed that RocksDB's cache was filling. That was half
of it. One replica ran on one core in a control group of 4 GiB, with 3,000 checked requests/s and a 25 MB block every 3 s.

| Minute | 1 | 6 | 10 | 15 | 20 | 25 | 31 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Indexes on the heap (72ca673), anonymous MiB | 345 | 625 | 616 | 648 | 699 | stopped | |
| Indexes off the heap (ad3da8f), anonymous MiB | 196 | 376 | 503 | 494 | 515 | 500 | 508 |

The second row starts lower because the heap's first size had been cut meanwhile. Only the slopes compare.

The cache was full at minute 6, and then came five level minutes, which would have passed for an answer. The second rise
was the old generation: 237 MB, of which a forced collection left 41. That is 0.53 MB of garbage a block, the size of a
block's index. An index lives for a minute or more, so it is always promoted and then always dies. The serial collector
grows the old generation rather than collect it, so memory was heading for the 1 GB heap limit and, about once an hour at
the full block rate, a full collection. The forced one took 140 ms.

| Option | |
| --- | --- |
| Leave it | About 1.4 GB, taken from the page cache, and the hourly pause. |
| A smaller heap, or collecting on a timer | Level, with that pause more often. Not built. |
| Read filters from the mapped file | A damaged filter says "absent", and nothing would check it. Not built. |
| Reuse the arrays | A miscounted reference would give a wrong answer. Not built. |
| **Copy each checked directory into an arena, and count references** | A miscount throws. |

Closing a shared arena waits for every running thread. The last reference is often a query's, so it only queues the
arena, and the next import closes it. With this the old generation held 18 MB after 13 minutes and
25 MB after 30: about 0.02 MB a block.

From the tenth minute on, anonymous memory moved between 484 and 551 MiB, as merges came and went; its means by thirds were
511, 509 and 522. There were 33 or 34 threads and 548 or 549 mappings. Descriptors follow the files that queries
touch, and peaked at 1,655. The store ended at 21 GB, five times the cap, which the page cache had long filled.

None of 5.6 million requests failed or was wrong. But the waits were poor: p99 12 ms, and 733 ms in the worst 10 s, with
1,703 refusals that a retry mended. Other benchmarks were writing to the same disk, and tests ran on the client's core.
[Below](#the-long-waits-came-with-each-merge) is a cause that was the replica's.

In the first run, requests stalled for up to 2 s once the history had outgrown the cap. Reads from disk then still
ran on the one query loop, and the client shared a core with the feed.

## The long waits came with each merge

We ran the same load for 17 minutes on `a36b2b6`, and read the kernel stack of every blocked thread each 10 ms. There was no control
group this time: a script dropped all but the replica's newest 3 GB of files from the page cache every 10 s. That gives cold reads, but not
the kernel's own reclaiming.

We expected the coordinator's syncs on the shared disk, or the collector. No query was refused, and no safepoint took over 19 ms.
From the eighth minute, waits of 60 to 155 ms came about every 95 s, which is one batch. In them the query loop was in `pread`, and in the two that we looked
into, the disk read over 200 MB within a second.

RocksDB's writer drops a new table from the page cache, and its Java binding has no switch for that. So the merge asked for the whole
table back, all at once, and the loop's next cold read queued behind it. Too few queries were cold for the readers to have taken over.

| Option | |
| --- | --- |
| Do not read the table back | Every account in it would then be a cold read. Not tried. |
| Send queries to the readers during a merge | Cold queries would still wait, and four of them would hold up the rest. Not built. |
| **Read it back a megabyte at a time, and wait for each** (`91cefb5`) | Only the merging thread waits. |

Runs of 200 s at 3,000 requests/s, with a block every second and all but the newest 300 MB dropped every 5 s, on a machine at a load of 20 to 66:

| In order | before | after | before | after |
| --- | --- | --- | --- | --- |
| Longest wait at each merge, ms | 9, 127, 239, 144, 131, 95 | 9, 7, 13, 11, 15 | 7, 175, 119, 385, 165 | 14, 22, 14, 9, 14 |
| p99, and in the worst 10 s | 9.6, 193 | 5.3, 13 | 9.2, 242 | 5.2, 12 |
| p99.9 | 170 | 15 | 207 | 15 |

A first merge never stalled, and nor did any in a trial that kept the tables cached: it takes an older table that is cold. We did not repeat the
31 minutes under a real cap, so this is a likely cause of the 733 ms, and perhaps not the only one. A cold read still stops the loop for as long as
a disk that others keep busy makes it wait.

## A held tip, at full size

Two of three replicas were stalled for 10 minutes while the ledger went on with 25 MB every 2 s and forks at one block in
ten, under 500 checked requests/s. All five nodes and the publisher shared two cores.

| MiB, from the hold's second minute to its end | Disk | Of that, blocks within the 1 GB (954 MiB) budget | Anonymous memory |
| --- | --- | --- | --- |
| The replica that kept importing | 1,522, constant | 896 | 286 to 304 |
| The stalled replicas | 1,403, constant | 777 | 273 to 294 |
| The feed, once it pushed back | 2,358 to 2,386 | | 620, rising to 1,133 |

The rest of a replica's disk is the 26 blocks that had settled. After the stall the tip rose by 66 heights in 14 s, and
all three replicas served within 25 s. Of
375,191 requests none failed or was wrong, and the longest wait was 219 ms.

The first try found a fault that the run at one fifth scale had not. A stalled replica had 137 MiB more on disk than the
one that had imported up to its budget: finished downloads of blocks that a fork had taken away stayed queued
behind the stall. They are now deleted (62852cb). In that try 10,720 requests also failed during the catch-up. The client
shared the fleet's two cores and began nearly all of them late, while the replica answered every probe; with the client on
another core none failed.

The feed's memory did not level off in the second try, though it had in the first, at 693 MiB. It parses and encodes each
refused post again. We take the rise to be promoted garbage, which its 3 GB heap bounds, but did not
look.

## Small blocks

The [final check](final-check.md#memory-threads-and-descriptors) saw replicas grow by 4 MiB a minute for a whole soak. If that is the block cache filling, a faster ledger
must reach the same ceiling sooner and stop there. One run of `3a39e88` for 31 minutes, with two replicas, 3 MB blocks each second, 3,000 requests/s and no faults:
anonymous memory rose from 260 MiB by about 35 a minute, stopped in the tenth minute, and then stayed between 563 and 598 MiB, with 37 or 38 threads. The rise is a little over the cache's
256 MiB. So that fits a cache and not a leak for each block or query. A leak for each fault is not ruled out, and the author ran this, not the checker.

## The cache kept the blocks of deleted tables

Replicas now export the cache's size, and it showed more cached bytes than the base had on disk. RocksDB leaves a deleted table's blocks
in the cache until they are evicted, unless `uncache_aggressiveness` is set. It is marked experimental, and its comment expects a default of about 300.

The store alone, with 400 blocks of 1 MB, batches of 8 MiB and uniform reads after each block. One run each:

| MiB in the cache after block | 100 | 200 | 300 | 400 |
| --- | --- | --- | --- | --- |
| 1,000 accounts read a block, at 0 | 42 | 111 | 183 | 245 |
| The same at 300 (**chosen**, `e17840a`) | 19 | 39 | 68 | 53 |
| 100 accounts read a block, at 0 | 16 | 44 | 72 | 104 |
| The same at 300 | 5 | 12 | 25 | 13 |

The tables ended at 106 to 121 MiB. In a real fleet with 200 KB blocks every 100 ms, the gauge fell twice in two minutes, and no answer was wrong.

The bound is still 256 MiB. We did not measure the process's memory, or full-size blocks. With those we expect no gain: RocksDB gives up on a
table of which under 5% is cached, and at the first part of its index that is not.

## The heap again

With the cache explained, a longer soak found a second rise behind it, from minute 35 or 70, of 1 to 4 MiB a minute. A forced collection left 22 MB of 91, and the rest
was closed file channels: entries of the cache of 2,048 open block files live long enough to be promoted. It is the indexes' story again, and no earlier run had read
that many files for long.

| Option | |
| --- | --- |
| State a ceiling of 1.4 GiB | It takes that from the page cache, and ends in one long pause. |
| Open block files through raw descriptors | No garbage, but hand-written plumbing, and the next thing that is promoted would bring the rise back. Not built. |
| A smaller heap | Large pages and 10,000 connections need the room at times. Not built. |
| **Collect when the heap has grown, at most every 30 s** | The collector leaves two fifths of the old generation free, so these pauses are rare, and each has little to do. |

`HeapKeeperTest` promotes 480 MB of garbage under the replica's options. The heap passes 400 MiB without this, and stays under 220 with it.

The pauses were longer than we guessed: 99 to 148 ms, every 90 s, at 20,000 requests/s over a long history. One is over 1% of a 10 s window, so it sets that window's p99
for a client with no gateway. Removing the garbage would be better than collecting it.

## Removing that garbage

A second source turned up in reading: the 32,768 cached readers of final blocks also took turns, once the history was longer than that. A real ledger gets there in a day.

| Option | |
| --- | --- |
| Admit one miss in 64 | On paper, still 160 KB a second at 15,000 misses. Not built. |
| Open, read and close each old file | Three openings for one page of a block. Not built. |
| **The newest heights keep their descriptors and readers, and old blocks take turns in 64 descriptors** | Chosen. What churns now dies young, and uniform reads hit as often as before. |

One replica on one core, 45,000 blocks of 10 KB, the standard mix at 8,000 requests/s for 240 s, with every answer checked. The old generation was read 165 s apart. The machine and its disk were busy with other work.

| Alternating | 0.3.0 | `24d1ef5` |
| --- | --- | --- |
| Growth of the old generation, MiB a minute | 6.7, 7.3, 6.4 | 0.5, 0.7, 0.5 |
| Share of the core, % | 52, 52, 50 | 54, 50, 49 |
| p99, ms | 10.7, 15.8, 5.0 | 6.1, 3.8, 9.2 |

So the full collection should come a twelfth as often; no run was long enough to meet one. The waits show nothing. Our first try, of 60 s, gave 9 against 6 MiB, because the readers' cache was still filling.

## Arenas, and the answer cache

A soak that fills the block cache in ten minutes showed 0.3.0 swinging between 613 and 711 MiB, with 310 to 328 in use by `malloc`. Each of four query threads had an arena, and the cache's contents moved between
them. At minute 29 the checker took that for a rise, and by minute 46 for a swing that was level.

| `MALLOC_ARENA_MAX=1` | Memory | One core, thousands of requests/s, against 0.3.0 in turn |
| --- | --- | --- |
| For every command (`f58098a`) | 569 to 574 MiB in the first minutes with full caches | **14.3, 15.0, 13.7** against 18.1, 20.0, 16.2 |
| **Only for a replica with several cores** (`24d1ef5`) | The same setting where it matters | 18.7, 14.3, 18.1 against 16.2, 15.0, 17.5 |

We take the loss for a query waiting on the arena while a thread of low priority holds it, and did not trace it. On two cores, `f58098a` also failed `LoadIT` once, with no request answered in 5 s. The cost on several cores was not measured at their limit.

With the swing gone, a real rise showed behind it: 0.66 MiB a minute, in steps of 4. Each query thread's cache of answers grew whenever a fault held the tip, and kept its largest size. It now shrinks to what the last
64 tips needed. Shrinking at every tip would have copied megabytes on the event loop around each fork, and was not built.
