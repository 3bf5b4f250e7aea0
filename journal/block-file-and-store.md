# The block file, and what the store trusts

Figures are CPU time on one core of a shared AMD EPYC virtual machine that was busy with other work (load 20 to 60 on 32
cores). The same run could differ by a third from one minute to the next, so comparisons were made in one process,
alternating between the variants every 3,000 reads, unless the text says otherwise.

## The problem

A replica has one core. Every 2 s it must make 25 MB durable and queryable, on any branch, while it answers 20,000
requests a second, and it must never answer from a damaged byte. Earlier trials had shown that putting bodies into
RocksDB costs 0.50 to 0.75 CPU s a block, and keeping them in a file with a small index 0.31 to 0.40. We began there.

## Sorted tables, not hash tables

The trials used hash indexes in the file and 8-byte hash prefixes in the base. We chose neither.

- A merge needs the keys in order. With sorted tables in the file, the feed sorts once and a replica only copies.
- Publishers' hashes need not be random. With 0x00..01, 0x00..02 every prefix collides. On a real chain anyone can choose
  a recipient's address, and so could collide with someone else's on purpose. Whole keys cost 24 more bytes a
  transaction and leave no collision to handle.

A filter and each page's first key stay on the heap. A hit costs one page read, and a miss almost never one: a test
counts under 1 read in 100 misses with counters for hashes. We did not build the hash table, so there is no figure for it.

A history is cut into runs of 32 transactions, keyed so that a seek lands on the right run. The largest account has
thousands of transactions in each block; with one list for each account and block, every page would read all of them.

## Check every read

Verifying a file once, or each page on first use, proves nothing about the page that the kernel reads back tomorrow. So
the file is a row of small frames, and every read copies its frame to the heap and checks the copy. The checksum is
mixed with the block's hash and the position; a plain CRC would accept another block's file under this one's name. A test
flips a bit in every byte of a file in turn.

## System calls or mappings

The first version (ce020dd) read with `pread` only: no limit on mappings, no `SIGBUS`. We had guessed half a microsecond
a call. A profile of the whole server showed about 1.5, and a history page makes more than 25 calls.

| 120 blocks of 25 MB, µs | `pread` | mapped |
| --- | --- | --- |
| A transaction in an unsettled block | 8.9 | 5.0 |
| A transaction in any block | 32.0 | 26.6 |
| Balance, Zipf | 8.2 | 7.2 |
| History page, Zipf | 60.4 | 35.2 |

Mapping everything is wrong too. A thread in a page fault cannot reach a safepoint, so one cold read would stop a
collection, and with it the thread that renews the lease. So the newest 128 heights are mapped, and the rest use `pread`.

One trap. When a mapped file is cut short, HotSpot abandons the copy and throws `InternalError` *later*. With the copy
compiled, a `catch` around it caught 0 of 200; all 200 surfaced in the caller's code, where in a server they could land
in the middle of anything. With one native call after the copy, inside the `try`, it caught 200 of 200.
`MappedFileTest` holds the JVM to that.

Open files have no reference counts. Any of them may be closed at any moment, and the reader opens it again. That one
rule handles eviction, repair in place, and a channel closed by another thread's interrupt.

## Cold history pages

A page's transactions lie in different files, and each was a wait for the disk of its own. Now the page finds all its
places first. If one read takes over 30 µs, it asks the kernel for all the rest (`posix_fadvise`), and so waits about
once more. A warm page pays only for reading the clock. And after a start, the store asks for its newest gigabyte of
blocks whole.

| 2,000 distinct Zipf accounts, 10.5 items a page, 300 blocks, page cache emptied, one thread | Elapsed µs a page |
| --- | --- |
| Before | 1,307 |
| Asking together (and the larger batches) | 868, 803, 678 |
| Preloading the newest blocks, not asking together | 427 |
| Both | 246, 307 |

The disk was virtual and shared, and each figure is one run. What remains is the index: one page for each unmerged block
or sorted run that has the account, read one after another.

## The base is only a cache

The truth is the block files and a log of 138-byte records. RocksDB holds nothing that they do not.

- A damaged base is wiped and replayed from the same disk, by the code that runs after every restart.
- A damaged log record is mended from the base's copy.
- `export` needs no RocksDB, so it takes no lock and works beside a running replica.
- The Java binding has no `Resume`. After any failed write we close the base and open it again. Pinned snapshots move to
  the new one by themselves, which is safe because an answer depends only on its block.

A pin does not take its own RocksDB snapshot. If it did, it could fall between an ingestion and the update of the list of
blocks above the base, and see later balances under an earlier height. Each merge makes one view, and publishes it
together with that list.

We checked a full disk on a 100 MB tmpfs that another thread kept filling and emptying, with restarts, for 400 blocks and
two seeds. Every failure was a `DiskFullException`, and the answers then matched the model. The suite's own test uses
only the reserve, since mounting needs privileges. Once, the model test ran 150 seeds and the damage test 900 random
injuries, with no wrong answer.

## Encoding

Sorting hashes and addresses as objects was about two fifths of the encoder's profile: each comparison misses the cache.
Sorting a `long[]` of 32-bit prefixes and indexes, and comparing whole keys only within ties, gives the same bytes. In
alternate runs a 25 MB block took 277 and 198 ms before (f2090ce), and 130 and 136 ms after.

## Left undone

- Transactions are decoded into objects and then rendered: about 900 bytes allocated for each. Rendering straight from
  the frame was not built. Decoding was 4% of the read benchmark's profile; most of the rest was the kernel and RocksDB.
- `add` hashes the file again although the relay has checked each chunk. That is part of its 31 ms, and lets the store
  vouch for a block without trusting its caller.
- The scrub does not read the base. Damage there is found by the read or the compaction that meets it.
