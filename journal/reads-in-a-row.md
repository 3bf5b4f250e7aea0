# Reads in a row, and a starved gateway's limit

**Outcome:** an old transaction already made only two reads in a row, and its third wait stays. A first page loses its second read four times sooner after a fold or a gateway's start.
A starved gateway no longer stays "full" after a surge. None of this has run on real hosts.

## What each query waits for

We had blamed the p99 on an old transaction's third read. A throwaway trace in a gateway noted every round, search and read of eight replicas, over a computed month of 250 KB blocks at 700 requests/s.
Reads had a median of 25 ms and a p99 of 100. These are the last 15 s of one run on three busy cores, with a p99 of 144 to 387 ms. The gateway had nearly all directories.
The disks lacked some unfolded runs, which cost most calls a round at owners first, and many first pages a second read.

| Query | Share of requests | Reads | In a row | Searches in a row | Rounds | Of the slowest 1% |
| --- | --- | --- | --- | --- | --- | --- |
| An old transaction | 6.7% | 2.0 | 2.0 | 1, for its header; 2 after a round at owners | 1 to 3 | 53% |
| An absent transaction | 6.0% | 1.0 | 1.0 | 0 or 1 | 1 or 2 | 24%, all with two rounds |
| A first page | 5.8% | 2.0 | 1.4 | 0 or 1 | 1 or 2 | 17% |
| A second page | 0.5% | 1.1 | 1.1 | 0.4 | 1 or 2 | 1% |
| A later page, beyond the head | 0.06% | 18 | 4 | 0 to 3 | 3 | 3% |
| An old block | 1.8% | 0 | 0 | 1 | 1 | none |

Only 0.1% of the requests made over two reads in a row. So a table of lognormal draws was used to price each idea, for the mix of a full-size fleet. It is a model, and the figures are its p99 in ms.

| | Trips of 8 ms | And 5% of reads stall | And trips of 15 ms |
| --- | --- | --- | --- |
| A gateway with no directory of the base of histories | 143 | 167 | 205 |
| The same, with hedges at 60 ms in place of 2.5 times the mean | 142 | 154 | 197 |
| All directories at hand, which also saves a fifth of the reads | 135 | 153 | 194 |
| And no search for the header | 124 | 144 | 178 |

## Directories

The base of 50 million accounts had 65,536 parts, and each fold renames them all. From level 3 such a base has 16,384. A gateway's `NeedMeeter` searched a computed year for the same random accounts in both layouts, and found the same entries.

| For one search, in the 6,000 up to the | 6,000th | 24,000th | 48,000th | 72,000th |
| --- | --- | --- | --- | --- |
| 65,536 parts: reads; KB | 1.96; 52 | 1.73; 47 | 1.50; 42 | 1.35; 39 |
| **16,384 parts** | 1.84; **106** | **1.28**; 56 | **1.06**; 36 | **1.02**; 32 |

A gateway makes 150 to 450 such searches a second. So the gain lasts for some minutes after its start and after each fold, and a gateway that has run for half an hour gains nothing.
The price is twice the bytes at first, and for as long as a gateway's cache is too small. A base whose directories outgrow any gateway's cache therefore keeps its small parts. A fold now writes parts of 45 MB, which we did not time.

| Not built | Why |
| --- | --- |
| Fetching all directories in the background | 54 gateways would add 3.5 million reads just after a fold, whatever the load |
| Reading guessed pages beside the directory | Computed heads have one size, so the guess would be right only in the benchmark |
| Placing heads by their points, with slack | By calculation it takes reads of 45 to 80 KB for ever, and up to twice the room |
| All blocks' names at the gateway, to save the header's search | 1.2 GB for each year, which each gateway would have to read out of 5.6 GB |
| Reading a page's run beside its base | Nine in ten later pages end in the head, and would waste two reads. The others would still make three in a row |
| Sharing equal reads under way | They were 2% of the reads, with one gateway and only 500,000 accounts |
| Trimming the reading threads' code | The profile of real gateways is flat. The sets of deadlines take 3% of those threads, and hashing and naming parts 2% |

## The limit

The simulated bucket gained addresses and processes that lose time in random pauses. A process makes 3,000 reads a second, two for each call.

- **Slow addresses close nothing.** With two of eight losing 58% of their time, and the load rising by half at once, at most 2 calls in 10,000 failed. A request already goes to the address with the fewest under way.
- **A starved gateway stayed full.** A surge or a long stall rightly made it refuse. But the limit's median was of about 64 reads, or 20 ms. Each pause moved it as far as the mean, which is the mark of a queue in the store.
  So the limit stayed too low for the process to catch up between its pauses, and each refusal kept it so.

These are the calls that failed 5 to 10 s after a surge, as a mean of 30 seeds. In the last column the process has time for only three quarters of its load.

| Time lost; mean pause | 57%; 20 ms | 57%; 40 ms | 57%; 60 ms | 30%; 80 ms | 57%; 30 ms, overloaded |
| --- | --- | --- | --- | --- | --- |
| The median of 64 reads | 34% | 59% | 58% | 6.5% | 81% |
| **Of the last second's reads** | **0.3%** | **3.6%** | **2.3%** | **0.2%** | **52%** |
| Their lower quartile | 0.2% | 1.5% | 0.1% | 0.9% | 70% |

In a store's true overload, 0.98 to 0.99 of its capacity was still useful, and it was calm 9 or 10 s later. The quartile would also miss the queue of a store that answers a quarter of its reads from memory.

Three other rules lost, in six seeds each.

| Rule | Result |
| --- | --- |
| Taking the process's own lateness off each read | By gaps between events it cured as much, but an overloaded process then never refused early, and 88 to 93% failed. By a timer of 5 ms it also cost processor time |
| Staying full only while reads are still slow | No gain |
| Hedging at 2.5 times the median | Two slow addresses cost a p99 of 158 ms in place of 173. But a starved process hedged its own pauses, and failed 12 to 21% of its calls in place of 2% |

Left open: when three or four processes share a full store, each with only 500 to 700 reads a second, some calls still take over 250 ms long after a surge. That was so before, too.
