# Bases for old history

**Problem.** A search visited every run, and runs stop merging at three days. Over a computed archive of true size, one of 400 replicas of release 0.6.0 refused 13% of its requests at a year.
Runs also kept most transactions twice more, so the archive grew by 2.7 TB a day.

| Reads of the archive for one query | 0.6.0, a year | 0.6.0, five years | Now, a year | Now, five years | Which change |
| --- | --- | --- | --- | --- | --- |
| An absent hash | 174 | 1,199 | 1.000 | 1.002 | the hash base |
| An old transaction | 94 | 607 | 2.000 | 1.999 | that, and owners for headers |
| A quiet account's first page | 68 | 61 | 1.010 | 0.998 | heads, and owners for headers |
| A past balance | 31 | 32 | 2.97 | 3.05 | bitmaps |
| An old block by hash | 3.9 | 95 | 0 | 0 | owners for headers |

The new figures are from one run each of `bench/aged`, with 500 and 1,000 queries of a kind. The old ones are from an earlier prototype of it, so the two are not one experiment.
A page from a random old height still takes 33 reads, of which 26 are its transactions. That is the price of keeping each once. A computed year has 61 TB of runs and bases, where it had 440 TB.

## Choices

| Question | Chosen | What lost |
| --- | --- | --- |
| How does a hash run take over from a whole one? | It is the same kind in a later **format**. The rule that a wider run replaces a narrower gained one clause: at equal heights, the later format wins. Joins, the collector, eviction and migration needed no more | A new kind needs a floor for the old one in the catalog, or a join brings its runs back |
| What is a base? | A kind that is derived from another, whose runs stay. So a base can always be made again, and an index that is added gets one unasked | A hash base that replaces its runs halves their bytes. But one damaged part would need every block read, and a spare copy costs the same bytes and twice the uploads |
| Where is a hash run's shape? | In its name, since a replica learns its parts from file names | In a header, it costs a second read: five years have half a million parts |
| How many keys will a run have? | Sampled from 16 headers of each input. It works for any release's runs, and every replica gets the same number | A count in the catalog is missing from old archives. Bytes differ sevenfold between whole runs and pointers |
| How are heads stored? | With no filter, 16 KiB pages and the directory in front: two reads cold, one warm | Version 1 takes four or five cold. Placing heads by their points alone would miss by about 250 KB, as calculated for 15 KB heads |
| What is a bit of a bitmap? | A fixed range of heights | One bit for each run: segments vary in length, and runs go on merging after the fold. A list of heights takes about 14 KB for an account that appears in every period of five years |
| Who keeps old headers? | The owners of a sharded base. The runs of headers, which nothing could make again, keep their format and their spares | Sharding those runs would have changed recovery, backups and what 0.6.0 expects |
| Which periods does a fold take? | The fewest that make it due | All that wait: a new period would then rename a fold that is under way, and a slow fleet would never finish one |

The design's options that lost before anything was built, all by calculation unless it says otherwise:

| Option | Why |
| --- | --- |
| Large disks with the old runs | 428 TB a year, and 122 filters a miss for each year |
| Folding whole runs | One read, but each fold rewrites 300 TB for each year |
| A global filter, or a map to runs | A hit needs more reads |
| Positions rounded to 8 KiB | It saves 2 bytes, but the search for a frame cannot tell damage from absence |
| No heads | 230,000 reads of transactions a second, and 25 for any dormant account |
| Compression | Measured: 12% on a whole block and 3.5% in 8 KiB pieces, on random calldata |
| Remembering "absent up to a height" | It saves 4% of the standard mix's misses |
| S3 Express for the index | It costs as much as hosts with disks, and is a second kind of store |

## What a base costs on a disk

A throwaway program timed `LocalRuns.search` on one part in the page cache. Formats took turns, three times each, on a busy shared machine. These are medians, in µs of processor time.

| Part | Present: version 1; new | Absent: version 1; new | One core folds |
| --- | --- | --- | --- |
| Hashes | 5.9; 5.5 | 1.6; 5.1 | 23 million keys a second |
| Heads, 26 entries | 17.0; 16.0 | 1.5; 9.7 | 970 MB/s |
| Heads of pointers, 26 entries | 13.5; 17.0 | 1.9; 21.4 | 120 MB/s |
| Headers | 6.9; 10.2 | 1.5; 7.5 | 940 MB/s |

So a miss in a base costs as much as three to eleven filters, and a year had 120. A filter for local use was not worth a third layout. The rates of folds are the best of twelve.

## What the first design missed

- **One hash in many blocks.** Its entries all have one home, and push their neighbours far from theirs. Dropping the older ones would be wrong for a snapshot below the newest. A search that is still short of its key after
  two pages now gallops, so a part with ten thousand times its planned keys takes under 20 reads.
- **A conversion changes neither the count nor the heights of a catalog.** On a quiet ledger it would have sorted behind the six that are read. Heights now count by their format's version.
- **Refusing while a base is damaged** was too strict. A test that puts a backup in the archive's place lost a header that one run could give. A search of up to 16 runs now reads those.
- **Sealing assumed a few thousand parts.** Each step went through them all, later owners merged the same part at once, and all replicas would have listed a finished fold together. Found by reading, and not measured.
- **A share of a core does not pace a fold.** At an eighth of 970 MB/s, 400 replicas would move 48 GB/s. Parts are now spaced in time. The effect on waits was not measured.
- **Each fold made a new prefix** for all reads of old history, where S3 documents 5,500 a second until it has scaled. A large base now has 16 folders that sort beside the last base's. This has not run against S3.

## Tests

The history simulation ran 20 seeds with a segment of one block. Each has twelve periods of four indexes, amid crashes, forks, damaged bases and changes of owner, and half convert an older archive on the way.
The disaster simulation ran 22 such seeds, with restores across folds. Neither found a fault. A real fleet of eight was built with such a policy and run for four minutes by `tipfleet chaos --seed 3`:
it folded all four bases, and kept every promise over 106,058 checked answers.

## Open

- A fold of full size has run on [one replica](full-size-folds.md), but not in a fleet.
- Heads are rewritten every period, 0.74 TB each time. With ten times the accounts, several periods wait, and each costs a first page a filter.
- A fleet of up to seven cuts pointers, so its heads are pointers. A fold could fetch the transactions while the blocks are still on its disks.
- Backups copy every base anew, though the runs alone could rebuild them. Leaving them out would make a restored fleet refuse old queries until it had folded.
- The feed asks every replica whether a block's hash is new, and each now asks that hash's owner.
