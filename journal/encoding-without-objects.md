# Encoding without keeping objects

**Outcome:** a full-size block is encoded in two thirds of the time, with the same bytes. A post is a sixth faster and `import` a tenth. Both still miss their goals.

All figures are from four cores of a Xeon with a load of 15 to 65 on 32, where the old code imported a quarter more slowly than in [the last profile](early-scan.md).

| Goal | Before | Now |
| --- | --- | --- |
| A post in 150 ms, median of 11 | 279, 330, 904 | 240, 913, 272 |
| `import` of 66 blocks in 22 s, on one core | 49.4, 52.5, 53.8 | 45.1, 47.1, 48.2 |

The posts took turns in `TipLagBenchmark`, with one replica and 20 blocks of warming up. The two near 900 ms fit the relay's pace, which a fleet turns on after stalls. That pace is also why a post takes a second on small hosts, and no encoder changes it.
The imports ran side by side, and gave block files of the same digests.

## The post

| Attempt | Result, in single runs |
| --- | --- |
| Each transaction is checked, written and dropped while it is in the cache. Keys go to flat arrays, with a radix sort | 176 to 119 ms of processor time for a block, and 246 to 206 with logs. Digests are equal in formats 2 and 3 |
| Digests on other threads | The body was read in 83 ms for 123, and the post took 221 for 250 |
| The search for repeated keys beside the indexes | 207 and 191, which is within the noise. Kept, since it is one line |
| Gather the sorted keys before comparing them | 120 ms against 120 to 128. The misses only moved. Dropped |
| Resume reading the socket when its queue is half empty | 196 and 209 against 207 and 191. Dropped |

These are the stages of the run of 207 ms.

| Publisher encodes, and begins | Body read and pushed | Indexes | Write | Sync | Register | Replica's copy, and the answer |
| --- | --- | --- | --- | --- | --- | --- |
| 34 | 71 | 46 | 9 | 12 | 12 | 23 |

Of the encoder's time, SHA-256 is 20%, sorting mentions 20%, parsing 16%, writing transactions 13% and the account table 11%.
With enough cores, the floor of this design is about 150 ms here: the publisher's 30, parsing and writing 40, the indexes 35, and 45 for two syncs and a commit.
Two steps are left, each worth about 20 ms: writing and syncing the file while the body arrives, and a publisher that sends while it encodes. Neither was built.

Tip lag counts from the feed's durable copy. Where the relay is paced, that now comes sooner and the first answer does not, so **the reported lag should rise by what the feed has gained**.

## Import

| ms a block, with the profiler on | Cutting | Encoding | Compiler | Other SHA-256 | Collector | Files and the rest |
| --- | --- | --- | --- | --- | --- | --- |
| 790 | 250 | 120 | 115 | 45 | 35 | 225 |

The second attempt gave the heap that the encoder no longer needs to the cut: passes of 448 MiB for 256, and a heap of 240 MB for 380. It took 48.1 s against 45.1, and was dropped.

An import writes 2.5 GB for 1.3 GB of block files. Encoding, one scan with its sorts, and those files come to about 400 ms a block on this machine, so 3 a second needs a faster core as well as
cutting from blocks that are still in memory.
