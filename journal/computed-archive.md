# A computed archive

The fleet had been measured only in its first 90 minutes, and a year is 400 TB. [The test of age](../docs/aged.md) had to show the reads of old queries at true size, and let a real
fleet start from such an archive while a client checks its answers.

## Options

| Option | Outcome |
| --- | --- |
| Post a year of blocks | A fleet on four cores took 2.1 full-size blocks a second, so 86 days, and no disk here holds them |
| A year of tiny blocks | All filters and directories then fit in memory, which hides the reads that were to be counted |
| Computed runs with one body for all keys | The first prototype. It showed 174 reads for a miss at a year, but it had no blocks, so no fleet could start and no answer could be checked |
| Write each part with the product's writer when it is read | The most faithful, but a random read of 8 KiB would cost a part of up to 128 MiB |
| **Compute any page of any file from one ledger** | Chosen |

## How the keys are listed in order

A run is sorted by a salted hash of its keys. That hash can be inverted, so the point is chosen first, and one word of the key is solved for it.

- A payment's point is its row, and then its height with the bits reversed. So the payments of *any* range of heights can be listed from any point on, which one
  random permutation of all payments allows only for the whole ledger. It also spreads them so evenly that no page of hashes spills.
- Accounts are in bands that halve in size, and a band's accounts take turns. Counts, nonces and the nth payment are then divisions. A quiet account appears every 5,400 blocks,
  as under Zipf's law. The busiest share one band, since an account in over 16 payments of a block would need that block's index.
- A height is its own key, so its point cannot be chosen. A table has the first 16 bits of each, which takes 316 MB at five years.

The first prototype padded its numbers, so that pages had one size. One pass over a part's sizes costs about a millisecond, and gives the very pages of the product's writer. A test
can then compare entries and sizes with parts cut from real blocks. It would show any change of format.

The model needed little: a past block is a block with a negative sequence, whose payments are computed as they are read. The age is added to the checksum in a synthetic block's hash,
so ledgers with no past keep their hashes, and no publisher or client has an option for it.

## Digests

Every block's digest is in a record that replicas download, and true ones would take SHA-256 over 310 TB. At first they were made up, and the server refused whole reads, so each scrub raised an alarm. A switch in the product would have hidden
the scrub's cost too. Now the digest is that of zeros, and the server gives zeros to the aligned reads of 1 MiB that only a check makes. The XOR of a stripe is then zeros as well.

## Two replicas of 400

Four hundred full stores would take 2 TB. With one store and silent peers, either the keys are its first shards', which is the best case, or it reads in the archive what the
first owner would have given. So two stores are real, and keys come from the shards that they share. That flatters the cache of directories, since a real replica has ten shards of accounts.
The real fleet has no such limit, but its blocks are a hundredth of the size.

## A wrong guess

At 365 days the first owner's disk was full, with 40% of a period written. We took that to mean that the targets would fail late in a period. They did not: what filled the disk were later owners' copies.
At 367.122 days, with seven periods of hashes waiting and the eighth nearly complete, the reads were 1.000, 1.991, 0.994 and 2.81. A whole number of days can still be a lucky moment, so try that one too.

## What it showed

| Reads for one query | Release 0.6.0, five years | With bases: a year | Five years |
| --- | --- | --- | --- |
| Absent hash | 1,199 | 1.000 | 1.002 |
| Old hash | 607 | 1.998 | 1.999 |
| First page | 61 | 1.00 | 1.00 |
| Past balance | 32 | 2.86 | 3.05 |

A dozen real replicas over a year, at 600 requests/s on four shared cores, answered all 107,681 requests rightly while one was killed, one paused and one wiped. The p99 was 90 ms, at 25 ms a read.
The archive's counts showed two wastes that the stores alone had not. Gateways hedged calls that only waited for the archive, which made half as many reads again. And the check that
a posted block is new read every run of headers. Both have since been changed.

Two runs just before release 0.7.0 had the same faults, with 100 KB blocks on four cores. No answer was wrong. At 600 requests/s none of 107,893 measured requests failed, but 1,611 did in the warm-up, while all those JVMs were cold.
At 300 requests/s none of 53,942 failed, nor any in the warm-up.
