# Folds at full size, and what 240 disks hold

Outcome: a replica's merges and folds take 2 to 3% of its core at a year. 240 disks had no room for second copies, and now have. Old queries had asked three peers each in vain.

## What a cycle costs

`bench/aged --days 367.123 --replicas 240 --merged-up-to 0` has the real store of a replica with many shards do its whole share of every level, unpaced, while the rest of the fleet is computed. This is one run, on four cores that
other work kept full, before the changes below. Processor time includes the S3 client, the JIT and the collection of the server's garbage, so it is too high.

| Round | Every | Core, s | Read from the archive, with refills | Uploaded | Share of the core |
| --- | --- | --- | --- | --- | --- |
| Level 1, with its own balances | 512 s | 7.3 | 0.9 GB | 0.06 GB | under 1.4%: cold code, and mostly a refill |
| The same with most balances, in a later run at 366.1986 days | every other time | 13.8 | 0.9 GB | 0.07 GB | 0.6% more |
| Level 2 | 68 min | 5.6 | 0.08 GB | 0.4 GB | 0.14% |
| A period | 9 h | 24.5 | 3.5 GB | 0.8 GB | 0.07% |
| All four folds | 3 days; heads every 9 h | 789 | 64 GB | 62 GB, of which 59 are hashes | 0.3%, and under 0.1% for seven more folds of heads |
| Three days | 3 days | 36 | 5.8 GB | 1.9 GB | 0.01% |

The store stayed within its budget, and it shared a heap of 3 GB with the server. No one-core process with 4 GiB has run this.

The hashes went at about 10 million keys a second, where a loop in memory had done 23. At an eighth of a core, this replica's fold takes up to 110 minutes of each three days, and nine hours at five years. It has twice the mean share, since
the cap on first owners counts shards of hashes and of accounts together. Later owners take over its parts once they have done their own.

Reading its counts showed two faults. The fold of hashes came first, so the heads, which free room, could wait for hours behind it. And each 115 MB part of hashes was synced into the cache, where it evicted the heads, which were then downloaded again.
Hashes now go last, and a part of their base that was merged from the archive is not kept. Neither change was timed.

## Merges on full hosts

On 45 real machines, merges did show in the waits. A zone returned at the peak, and its replicas spent 15% of their cores on sealing and merging while they fetched 43 blocks in 30 s. Sealing fell 111 blocks behind, and then it and the
merge of 2,048 blocks ran unpaced: at the usual load the p99 rose from 95 ms to between 200 and 1,300.

A merge now waits for up to five minutes while its replica is catching up or the machine is under 20% idle. An overdue one runs then, but keeps its pace, and a replica that is catching up cuts at its usual pace too.
That has not been measured. Sealing had stood still [for its low priority](sealing-on-a-full-core.md).

## Second copies

At the end of a period, the unfolded runs were 530 GB, and 275 GB of that were transactions kept whole under their hashes. A replica's cache is 5.4 GB, and this one had 5.05 GB of those runs and no balances but its own.

| Option | Verdict |
| --- | --- |
| Shorter periods | Each fold rewrites 0.74 TB of heads. |
| Keeping the filters of evicted runs | It saves the hop of a miss, but not the copy that a lost zone needs. |
| **Hash prefixes from level 2, not 3** | **Chosen.** Three lines. One copy falls from 0.59 to 0.33 TB with the waiting hashes. A transaction between 68 minutes and nine hours old now costs one read of its block. |
| From level 1 | It would free 30 GB more. But wallets do ask for ten-minute-old transactions, and by calculation the margins of smaller samples would take the base past 8.2 bytes a key. |

## Searches at peers

On 45 real machines a call made 0.6 searches at peers, at about six packets each, and the fleet collapsed at its usual load.

| Cause | Change |
| --- | --- |
| Only a first owner learned that peers lack a base. Any other asked three of them in turn for each miss, old hash and old page, and waited 250 ms if one was silent. | After 16 misses in a row, a replica asks only for the heights above the base, except once a second. |
| An owner in a lost zone was asked, and waited for, until the roster dropped it. | One that has been silent for 250 ms is skipped if another has answered. |
| Later copies were evicted by rank, whatever they were. | After two copies of everything come all copies of hashes and old headers, then others' balances, then histories. By calculation a gigabyte of each saves about 0.1, 0.05 and 0.02 searches a request. |
| Old headers were asked of their first owner, mostly in another zone. | The owner in the same cell is asked first. |
| Disks filled with a sixth of their share of the hash base, which newer runs then evicted. | A share of over twice the cache is not downloaded. |

With these and others' changes, the same machines made 0.35 searches a call. Those disks were as full as 240 are at the end of a period, so about half were for other owners' balances, going by the mix.
In mid-period, `bench/aged --days 366.2 --replicas 240` counts 9.5 for 100 requests, and 11.1 without the new order of eviction. Of those, 8.3 are for headers.

Two more options were left. Sending a block's query to its header's owner would save 2.3, but would put each new block's costly calls on one replica of a cell. A table of all blocks' hashes and digests on every replica would save 6, for 1.2 GB a year.

## History hosts

Eight replicas with 300 MB and two hosts held 34,560 blocks of 50 KB, beside a young fleet of ten on the same four cores, each at 300 requests/s. In three turns of 40 s the p99s were 38.7, 34.1 and 32.6 ms, against 40.5, 34.8 and 27.3.
The replicas' reads of the archive were about as many as their merges explain. Both hosts were then killed, and none of 12,019 requests failed or was wrong.
But the p99 only rose to 35 ms then, so thirty JVMs on four cores hide most of the difference.

A later run of `6d60a9f8` had those cores to itself. The p99 of each 5 s was 4.5 to 13 ms with the hosts, and the archive counted no read of an index. Once they were killed it was 56 to 61 ms.
No request failed in the 70 s before we had to stop the run. It had no young fleet beside it.

## Left as they are

- A page from a random height takes 33 reads, in four rounds. 25 are its transactions, and keeping those again was what made the archive grow by 2.7 TB a day.
- A search reads each scattered result twice in its block, 32 reads at a time. At 25 ms that is at most 6,000 results in its 10 s. More at once would take a small replica's whole core from the wallets. A lower limit on results
  would have to be the same on every replica, and so would also fail the fleets that have those blocks on disk.
