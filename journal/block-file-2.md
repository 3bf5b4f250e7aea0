# The block file's second format

The standard block went from 24.54 to 19.65 MB and gained transfers, with about the same cost of encoding and look-ups.

## The problem

Tip lag follows bytes: on 400 small machines a bare relay spread 25 MB in 0.66 s and 17 MB in 0.50 s. Archived runs were about
to point into block files, so the format had to change before that or never. Over ten synthetic blocks, format 1 was:

| Part | Share |
| --- | --- |
| `data`, addresses and hashes in the transactions | 59.5% |
| Decimal amounts in the transactions | 8.5% |
| Account table | 9.8% |
| Transaction table, which repeats each hash | 9.5% |
| History table, which repeats each address | 7.1% |
| Framing and orders | 4.3% |

The synthetic `data` is random, so compression gains nothing on the standard workload, and the first row is a floor.

## What changed

The savings in this table are calculated from the sizes of the fields, for about 58,000 transactions. Only their sum, 4.9 MB, was
measured.

| Change | Saves | Price |
| --- | --- | --- |
| A hash index of tags and positions, in place of the table of hashes | 1.9 MB | 0.5 MB of memory for a recent block, up from 0.2 |
| Amounts as limbs, in transactions and states | 1.6 MB | A conversion at each read |
| One table for an account's state and history | 1.2 MB | A larger table for a balance to search |
| Two-byte frame lengths, and varints in the account order | 0.2 MB | None |

[The first format](block-file-and-store.md) rejected a hash index for two reasons. Merges needed keys in order, but runs are
cut by a salted hash and scan the block anyway. And chosen keys could collide, which the block's hash as a salt and a
comparison with the transaction's own hash now settle.

I kept the Bloom filter in front of the hash index, although the tags alone could say no. A look-up asks some fifty blocks, and all
but one say no. The filter does that with one load and no branch that depends on the data, so the processor overlaps the misses.
That is reasoning; I did not time the index without it.

Amounts are digits in base 10^18 and not plain binary. Every read ends as decimal text, and binary would need a long division for
any amount over 2^63, which is only 9.2 ether. Limbs waste about 4 bits in 64.

## One reader

I expected to need a version in every reader, and in every pointer. In the end values describe themselves: format 1 never set the
top bit of a frame's length or of an amount's, nor a third flag of a transaction. So runs copy bytes from either format as they are,
a pointer is read without the layout frame, and binary form 2 is a superset of form 1. Only the indexes have two classes.

The writer of format 1 had to stay. A registered digest names bytes, and a block that is posted again must both be recognised and
restore a lost file. A second digest over the content would do the first but not the second.

## Not done

| Option | Would save | Why not |
| --- | --- | --- |
| Addresses in transactions as numbers into the account table | 2 MB | A pointer would need a second read, and a run could not copy the bytes |
| The account table's keys as pointers into transactions | 1 MB | A second read for each balance |
| Rebuilding the indexes on each replica | 1.8 MB | 144 to 540 ms of a core that has 2 s for everything |
| One position for each 16 transactions | 0.2 MB | A scan for each page and cursor |

## Figures

```
./mvnw -q -Dquick -DskipTests package      # with JAVA_HOME at a JDK 25
"$JAVA_HOME/bin/java" -Xmx4g -XX:+UseSerialGC -cp lab/target/test-classes:target/tipfleet-lab.jar tipfleet.storage.blockfile.BlockFileBenchmark
```

This times both versions in turn on 16 blocks of the standard synthetic ledger, held in memory. A look-up asks the blocks
from the newest down until it finds its key. Figures are as of `dd472e4`, and are the medians of five rounds, in CPU time on a shared AMD EPYC
machine, where rounds differed by up to half.

| | Version 1 | Version 2 |
| --- | --- | --- |
| File | 24.54 MB | 19.65 MB |
| Encoding, with the rules' checks and the digest | 127 ms | 114 ms |
| A transaction by its hash | 3.1 µs | 2.0 µs |
| A balance | 0.66 µs | 0.79 µs |
| The newest transaction of a history | 1.2 µs | 1.4 µs |

A transaction is found a third sooner, since the index is in memory and the
only read is the transaction's own. A balance or a history's first item takes 0.1 to 0.2 µs longer, which misses the goal of no
loss. I guessed that the binary search of the directory was the cost, and tried starting it within 16 pages of where an even
spread would put the key. In two alternating runs on a busy machine the medians for a balance were 0.78 µs before and 0.73 after, well
inside the noise, so I took it out again.
