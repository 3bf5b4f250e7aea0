# The early scan, and what else a block costs

**Outcome:** two replicas read an abandoned block back, and not all. Each owner still cuts its own parts, but scans a block as it settles, so only sorting and writing are left for the segment's end.
Runs are not cut once for the fleet, since that would about double the archive's traffic. Three goals were missed.

| Goal | Before | Now | Floor, calculated |
| --- | --- | --- | --- |
| A post of 25 MB in 150 ms | 379, 406, 385 ms | 247, 356, 267 ms | about 130 ms with one thread |
| `import` at 3 blocks a second on one core, in 1 GB | 1.4 to 1.5 in 5.0 GB | 1.5 to 1.7 in 1.0 GB | about 4 |
| An idle replica 27% busy | 38% | not measured | |

The machine was a shared Xeon with a load of 20 to 60 on 32 cores, so times are noisy. "Now" includes the index of logs, which came in between. [Cheaper blocks](cheaper-blocks.md) has the earlier work.

## What an idle replica does

These are threads' times on 400 one-core machines, in % of the core, at the peak of a run before this work.

| Relay, with SHA-256 and writing | Sealing | Scan for logs | Control | Import and index | Settling | Eviction | Syncs and the chain's file |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 4.7 | 3.4 | 0.5 | 0.5 | 0.3 | 0.2 | 0.2 | 0.2 |

A block is hashed once and synced once, and its index is read and not built. The scan for logs went with block format 3. So only sealing was left to save in the process, and most of the 38% is the kernel's work for packets.

## Abandoned blocks

Trusting any parity had lost a block, since a parity's header may be years old.

| Rule | Verdict |
| --- | --- |
| The parity is minutes old by the store's clock | Damage or a copy gives an old object a new date |
| This process saw the seal | A sealer may have written the parity long before its catalog |
| Only a few replicas read back | A replica that returns with the last good copy may not be one of them |
| **This process saw the block without parity under three minutes ago, and now sees it with parity. Two replicas read it back anyway** | It needs no other machine's clock. A restart forgets what was seen |

That costs a listing and a few headers for each new abandoned block, and again each minute until its seal. On 45 real replicas the task still took 0.2 to 0.4 s for each seal, and 93% of that was hashing its own files to learn their content.
The settled entry names that content, so this could go. We left it, since a crash between logging an entry and discarding another file of the same hash needs care.

## Cutting

An owner of one share in 44 took 36 ms for each block: 20 to scan transactions, 5 to scan states, 7.6 to sort and write `BALANCES`, and 3 for the rest. Real hosts took about 75 ms, in one stretch of 40 s, and read much of it from the disk.

| Design | ms a block here | Against it |
| --- | --- | --- |
| The cells take turns, and the others download | 6.5 to 7.2 to download and verify 2.3 MB from MinIO on loopback, plus the cut in one segment of nine. We timed only the download, and did not build the turns | 400 replicas read 450 MB/s from the archive, about what queries do. The packets add an estimated 7 ms on a small host. The cell whose turn it is stalls as before, and has a ninth of the traffic |
| Feeds cut | The same download | The same load, and feeds need the settled log and a segment's files |
| A block names its keys' slots | Not built | The file would depend on the fleet's salt. An owner's transactions lie on most of its pages anyway |
| **Hash each key once for all indexes** | 33, 36 and 32 became 30, 27 and 31, for one share in 30 | |
| **Scan each block as it settles** | The same in all, but only about 10 at the segment's end | It holds 110 to 160 MiB at the end for one share in 44, and 235 MiB for one in 15 |

Turns would give back about 1.5% more of a small core. We did not take that, because the archive's hosts were the weakest part of the large runs. Turns with downloads from another cell's owner would spare the archive, and are the next thing to try.

The early scan must guess the segment's parts before their size is known. It takes those of a segment of three quarters of the length, whose parts are wider. Whatever it lacks is cut from the files.
That is not free where runs have few parts. With eight replicas and 5 MB blocks, the first segment's end fell from 1,470 to 1,290 ms of the thread, and its whole cost rose to about 2,200 ms, with one index more. That is one cold run of each.

**A wrong guess.** The first limit was 256 MiB, counted in slabs of 1 MiB. On 45 real replicas about half did not scan early, and we infer that their shares passed it. The limit is now 384 MiB of real bytes, which has not run on those machines.

A late cut used to jump to full speed after 40 s, on all replicas together. Its share now doubles every 10 s from the twentieth. A shorter cut also shortens the patience, so later sealers now allow for the first one's read-back of the segment. Otherwise each would read it too.

## The post

`TipLagBenchmark` with one replica gives the medians above, in alternate runs. About 35 ms of each is the publisher's own encoding.

| Attempt | Result |
| --- | --- |
| Amounts keep their limbs, and are no longer turned into text and back. Keys are sorted and compared in one array | Parsing fell from 33 to 17 ms, and encoding from 151 to 103. Files keep their digests |
| Digests and the check of the rules on other threads | 229 ms against 255 in one pair. In a second pair the post took 993 ms, which is the relay's paced rate. Not kept |

What is left of the feed's 120 ms is flat: sorting mentions 16%, SHA-256 15%, parsing 14%, the account table 13%, the rules 13% and writing transactions 11%. Six passes go over 54,000 objects that no longer fit the cache.
The floor is SHA-256 and copying at about 40 ms, two synced writes and the registration at about 55, and the publisher's 35. Reaching it needs an encoder that copies a binary transaction's bytes, and collects its keys, without making objects.

On small machines a post takes a second, for its link and the pace of 22 MB/s. Tip lag there had a median of 0.86 s at the usual load of a noisy run, so its goal of 0.7 s is not met either.

## Import

Each run imported 66 binary blocks of 25 MB into a folder in memory. The two releases ran side by side, on different cores.

| | Before | Now |
| --- | --- | --- |
| One core, seconds | 46.9, 46.2, 43.4 | 43.6, 42.6, 39.9 |
| Its peak memory, GB | 5.1, 5.2, 5.1 | 1.05, 1.03, 1.01 |
| Two jobs, once | 24.0 s, 6.2 GB | 23.3 s, 1.8 GB |

| Attempt | Result, in single runs |
| --- | --- |
| The faster encoder | Its share fell from 30 to 19% |
| Collect the heap when a timer finds it over a limit | 1.3 GB, but each collection met a block's objects and took 100 ms |
| Collect when a job ends, as well | About 50 ms each, and 5% in all |
| The compiler inlines less | Its share fell from 26 to 18% |
| Passes of 256 MiB, for 512 | It keeps the memory, and its extra scans use up the gain from hashing each key once |

A fixed `-Xmx` would refuse the largest blocks, and the launcher does not know the number of jobs.
The profile is now cutting 25%, encoding 24%, the compiler 18%, three rounds of SHA-256 beside the encoder's 6%, the collector 5%, and files. A long import pays the compiler only once, and pays for merges, so we did not extrapolate.
The floor is about 250 ms a block: 35 for SHA-256, 45 for files, and 80 each for encoding and one scan with its sorts. Cutting from blocks while they are still in memory is the step that is left.

## A request that is never answered

A bucket that hung for 15 s stopped the archiving of blocks for 47 s more. It is now 6 s. Reads and uploads of files start again after a sixth of their time without a byte, and the third try has all that is left, so a slow store still gets through.
Other writes and deletions are not repeated, since the first might land after a later one. Letting the feed go on with other blocks would have been simpler, but on a slow link their uploads would all run out of time together.
