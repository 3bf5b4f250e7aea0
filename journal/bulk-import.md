# Loading a past in bulk

**Problem.** Posting takes about two full-size blocks a second, so a year of them would take 86 days.

## The design

An import has two stages. *Loading* parses, encodes and uploads each block, in any order. *Indexing* needs the order: it plans the segments that a fleet would, cuts them, and does the merges and folds that the fleet's planner gives.
Last comes a catalog, and a record in term 0, which no leader has. A new fleet founds its first generation on that record as on any other, so recovery needed no change.

| Question | Chosen | What lost |
| --- | --- | --- |
| How do machines divide the work? | All make the same plan, and take its tasks in turn. A round ends when each has noted its sizes in the archive | A range of heights for each leaves short segments at every seam, and one machine must do the merges across them. Claims would need conditional writes and timeouts |
| How does a repeat know a loaded block? | By a digest of its bytes in the input | A file's name, size and date would take a corrected file for the old one. Encoding again costs about half of the import's computing |
| And one from a node? | By the hash of the last block of each note of 256 | Tracing again costs nearly all of the import |
| How does it know a finished round? | By the note of its sizes | A listing of the run fails once a later merge has deleted it |
| Who splits a file? | One thread finds the lines or lengths, and the jobs parse them | Ranges of bytes do not work for gzip or pipes, and lose the line numbers |
| Which runs keep transactions whole? | Lists only | The hash index drops them again. With none whole, the bases would have no heads |

## Below a running fleet

The importer publishes a catalog with runs below `first`, and leaves `first` alone. Every search has a bottom, so those runs change nothing. A command then tells the coordinator, and each later move of the tip carries the new
bottom as a mark. The imported entries have negative numbers, so the log's pages and hash stay as they are.

| Option | Why it lost |
| --- | --- |
| Lower the catalog's `first`, as [designed earlier](catalog-2.md) | An unmarked tip then needs the old height from somewhere else, which takes a new field in the catalog |
| Mark a block when it is registered | A block that was staged before the import could become the tip after a marked one, and history would shrink |
| Keep the past in a catalog of its own | It is never folded with the rest, so every miss costs two reads for ever |
| Merge counts across the seam once a marked tip has started | A paused replica may still be reading at the older tip. They are never merged across it instead, which costs such a query a few more runs |

`PostRulesModel` lets an import end at any time. It shows the case that needs care: a return to an old tip that is registered before the import, and chosen after it, must keep its old mark.

## The DAO fork

Its 116 accounts need no table. They are the DAO, the contracts that its creator made with nonces 1 to 57, and each one's first contract. Their leading digits match all of go-ethereum's list.
No mainnet node was at hand, so the fork has been passed only in a unit test. If a node's traces of that block do not add up, the follower stops as before.

## Speed

The target is 2 full-size blocks a second for each core, and 200 of Ethereum's size. The first version took:

| Blocks | Cores | Seconds | Processor seconds for a block, user and system |
| --- | --- | --- | --- |
| 500 of 25 MB | 32 | 72, 89, 82 | 0.81 and 0.84; 0.86 and 0.44; 0.94 and 0.31 |
| 10,000 of 150 KB | 8 | 28, 29, and one cut off at 40 with its set-up | 0.0064 and 0.0053; 0.0066 and 0.0057 |

Runs of 500 large blocks on 8 cores, and of 300,000 blocks of 1 KB on 32, passed the limits that I had set, of about 80 and 110 s with their set-up. 500 blocks are only 16 segments, so half the cores rest while those are cut.
In a profile, parsing and encoding took half of the time in Java. Each block is also written twice and read three times: for the archive, for a scratch copy to cut from, and for parity. Cutting straight from
the loader's memory would spare most of that. The parallel collector and huge pages in `import.options` have not been measured by themselves.

These changes came next. They were measured only together, once, on four cores of a machine with a load of 200.

- A segment's blocks are fetched once, for both parity and cutting. Small ones stay in memory.
- A pass of the cutter gets 512 MiB and not 160, and passes run side by side.
- Eight small segments are cut as one, which spares a merge.
- Uploads and downloads hold no core.
- A fold waits for 64 periods, or the end. An import on S3 that seemed never to end, in a test build that folds every 32 blocks, was rewriting its bases for each period.

| Blocks | Seconds, before and after | Processor seconds for a block |
| --- | --- | --- |
| 144 of 25 MB, the later run with `-Xmn2g` | 40 and 43; 31 | 0.83 and 0.85; 0.75 |
| 4,200 of 150 KB | 25 and 26; 15 | 0.015 and 0.016; 0.012 |

Before them, `perf` gave the kernel 44% of the time for large blocks, and 30% went to clearing fresh pages for the heap and the page cache. So reading blocks again was not the main cost, as I had guessed.

**On one core, both targets are missed.** These three ran once, side by side, at `1ea9226e`, on a machine with a load of over 100 and one disk. The present code has not been timed on 8 or 32 cores.

| Blocks | Seconds | User and system | Blocks a second: loading, indexing, in all | Target |
| --- | --- | --- | --- | --- |
| 500 of 25 MB | 386 | 216 and 152 | 3.4, 2.1, 1.3 | 2 |
| 15,000 of 150 KB | 137 | 55 and 50 | 430, 151, 109 | 200 |
| 300,000 of 1 KB | 343 | 91 and 152 | 1,305, 2,800, 870 | |

User time alone would meet both. In profiles of short imports, the kernel's largest item was clearing fresh pages, at 17% of all time. The heap's settings hardly change that. These are seconds on four cores, in two alternating rounds:

| | As shipped | `-Xmn1g` | G1 |
| --- | --- | --- | --- |
| 48 of 25 MB | 16.7, 15.3 | 15.7, 15.9 | 15.7, 17.2 |
| 6,000 of 150 KB | 18.3, 17.1 | 17.7, 15.9 | 18.1, 19.2 |

So the scratch files are the next thing to try: each large block and each part passes through one.

**A wrong guess.** I took the plan for a function of the notes alone. But the planner samples a run to size its hash index, and a repeat found that run deleted. So samples are noted too.
