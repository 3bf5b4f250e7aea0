# A model of the ledger that lasts for hours

Outcome: the model's columns moved from the heap to a mapped file. The heap is level at 1.0 GB, and a restart reads 600 full-size
blocks in 2.4 s, where generating them takes 37 s.

## The problem

Every answer is compared with a model of the whole ledger. That model grew by 4 MB of heap a block, so a 4 GiB client could check
11 minutes. Nobody had run a fleet for longer, which is how a fleet that fills its disks in 8 minutes came to be released.

## Options

| Option | Memory | Start | Why not |
| --- | --- | --- | --- |
| A ledger with random access: draw accounts by a permutation that can be inverted, and make balances a function of account and block | none | at once | Not built. It changes the data, so no figure could be compared with an older release. Balances would no longer add up, and an account's payments would be evenly spaced, which flatters a history index. |
| Keep old blocks only for a sample of accounts and payments | a sixteenth | as slow | Not built. Old look-ups would go to a sixteenth of the keys, and so hit caches that real ones miss. |
| Columns in a mapped file | level heap; 3.8 MB of disk a block | 60 ms a block, or 3 ms from a kept file | Chosen. The ledger is the same, bit for bit. |

## What it took

The generator's own state had to come back too, or the block after the file's last would differ. Its balances follow from each
block's changed accounts. Its queue of abandoned payments seemed to need a stored position. It does not: the payments that a
block took again are its first rows, in the queue's order, so walking the queue until they have all been seen finds the place.
A test resumes after each of 150 blocks, with 30% forks.

Entry numbers were 32 bits, and would have overflowed after 14,900 blocks, or seven and a half hours. They are 64 bits now, which
costs 200 MB for 50 million accounts.

Measured on one core of a shared AMD EPYC machine, with 25 MB blocks:

| Blocks | Generated | Read from the file | Live heap |
| --- | --- | --- | --- |
| 1 | 0.8 s | 0.7 s | 1,020 MB |
| 300 | 17.2 s | 1.6 s | 1,010 to 1,040 MB |
| 600 | 37.1 s | 2.4 s | 1,010 to 1,056 MB |

## What is left

The file still grows, so a day's run needs 180 GB, and cold pages would count as waits. The publisher keeps no file, and
regenerates the ledger when it restarts.
