# Parity in the archive

**Problem.** An evicted block had one copy. Three changed bytes in its object [lost it for good](bugs/archive/backup-archive-damage-is-final.md).
So did the loss of a `BLOCKS` part, which is what finds blocks.

**Decision.** Sealing writes the XOR of a segment's blocks and abandoned tips. What has no parity gets a spare copy. The table's figures are calculated.

| Option | Room | Verdict |
| --- | --- | --- |
| A second copy of each block | +100%, or 370 TB a year | Too dear for all. Kept for the few that leave a disk unsealed, since it needs no scratch room, and the disk is then full. |
| One XOR for each segment | +3% | **Chosen.** The sealer reads each block back anyway, so it costs one upload and no more reads of blocks. |
| Two Reed-Solomon objects | +6% | Mends any two, but needs a library and twice the scratch room. The format's version leaves room for it. |
| Mending from the backup's copy | none | Not a default, and the nodes would hold the backup's keys. |
| `BLOCKS` parts inside the stripe | none | Merges delete those parts, which would break the stripe. They take 400 bytes a block, so a spare costs nothing. It lies in the run's folder, and goes with it. |

**The parity object names its blocks.** A key such as `parity/LAST` would need the segment's bounds, which merged runs no longer have, and would mean
something else after a restore. With its blocks in its header and their hash in its key, an object is right in any history, and any node may write one for
any list of blocks. The scrub uses that to cover old history 32 heights at a time. No catalog changes, and older releases list none of the new keys, so
nothing waits for a feature level.

**The XOR is built in a file.** A block may have 256 MB, and a buffer of that size could end a small replica at every attempt. Slices of fixed size would need
neither memory nor disk, but a slice would be uploaded before its blocks' digests were known.

Measured once, on 32 files of 25 MB in a folder, with a heap of 96 MB on a busy machine: reading them back and writing their parity took 2.8 s of CPU
in a cold JVM, reading them back alone 1.2 s, and rebuilding one 1.4 s. One replica does so for each segment.

**Queries do not read through parity.** One range would take 32 reads, on the path that must give way when the archive is busy. The query is refused, and the
scrub rebuilds the object once for everybody.

**What is left.** A stripe with two bad objects protects none of its other blocks until those are restored. A backup copies parity and computes none, so its copy of
old history is protected only after the upgrade has added it.

## History that earlier releases sealed

At first the scrub added its parity, which left it bare for up to 30 days, and nothing said when that was over. Now `ParityBackfill` does, from feature level 1 on.

| Where to keep its progress | Verdict |
| --- | --- |
| A height in the catalog | A backup or a restore would carry the claim along, whether or not the parity came too. It also needs the work done in order. |
| Nowhere: each replica reads the headers of its own stripes | Every restart repeats half a million reads for each year, and no replica knows when the others are done. |
| An empty object for each 4,096 heights, and one for the whole | **Chosen.** A year is four pages of a listing, and a finished fleet makes one look-up a replica every ten minutes. Backups leave them out, so a copy is checked again, by its headers. |

A replica reads at most 25 MB/s, in pieces of 1 MiB with a rest after each, which by the figures above is a tenth of a core. Resting between stripes would have taken the whole core for 3 s at a time.
By calculation, 240 replicas need a quarter of an hour for a day of full-size blocks, and 17 hours for a year. An idle replica joins in at another's stretch after a minute for each turn, and they take its stripes in random order.
