# Serving on one core

**Problem.** One core must answer twice what PostgreSQL does, and keep its waits short while it imports. The first
version (tag `baseline`) answered 18,000 requests/s of the standard mix and 6,500 history pages/s, beside nginx at 70,000
to 100,000.

Every figure here is from a 32-core virtual machine that other builds kept at a load of 15 to 60. The same program varied
by a factor of two between minutes. Differences under about 20% are noise. Unless it says otherwise, a figure is wrk with
64 connections against the real store (36 blocks of 25 MB), with a gate that checks nothing and no imports.
[The figures of 0.4.0](figures-of-0.4.0.md#one-core) are those of a real replica.

## Where the time went

| Share of the core, standard mix (perf) | `baseline`, 54 µs a request | After, 28 µs |
| --- | --- | --- |
| `send`, which on loopback includes delivery to the client | 29% | 39% |
| The store | 36%, of which `pread` 15% | 33% |
| JSON | 13% | about 2% |
| HTTP parsing and routing | 6% | 7% |

I expected Netty's HTTP parser to need replacing. It is 4% of the core, so it stays, and `/v1/tip` runs at 0.96 of nginx.
Response heads were encoded once a tip from the start. I did not compare transports: the kernel's TCP work dominates, and
earlier trials had epoll and io_uring level.

| Step, in one run | History pages/s, Zipf | Balances/s, Zipf |
| --- | --- | --- |
| Jackson's generator, hex through strings (`baseline`) | 8,700 | 53,000 |
| `JsonOut`: hex eight digits at a time into a reused buffer | 10,800 | 54,000 |
| And a cache of each tip's repeated answers | 15,800 | 50,000 |

The cache does nothing for balances, so only history pages use it. It is off the heap, and takes a page only at its second
miss. Mapping the newest block files, in the store, then removed most of the `pread` share. Writing JSON straight from
the file's bytes was planned and dropped: decoding a transaction was 3% of a history page.

## The compiler was the largest cost

The first run of a real replica on one core managed 6,700 requests/s. Its C2 thread had used 16 s of the core, more than
the query thread. Thousands of requests/s in successive 2 s after a cold start:

| Options | Rates | C2's time |
| --- | --- | --- |
| Defaults | 1.6, 4.0, 6.0, 8.5, 11, 26, 31, 40 | 5.9 s |
| Less inlining (depth 6, size 120) | 2.4, 5.0, 13, 25, 24, 34, 26, 26 | 3.1 s |
| C1 alone | 5.4, 15, 12, 12 | none |
| C2 alone | 0.9, 1.9, 3.2, 9.3, 21, 20, 22, 26 | 4.2 s |
| Depth 9, size 150, after a warm-up of 2 s | 2.7, 4.8, 10, 19 | 3.8 s |
| The same with lower thresholds, after 7 s (**chosen**) | 13, 22, 30, 34 | 5.0 s |
| The same with speculation off, to avoid deoptimising | 6.0, 12, 26, 36 | 6.0 s |

Once compiled, less inlining was within noise of the default (1.10 on the mix, 0.98 to 1.34). So were compact headers,
huge pages, Netty's pooled allocator and letting it use `Unsafe`. Compact headers and huge pages stay, since they cost
nothing; I cannot show that they help.

The warm-up runs at nice 5 so that the compiler gets the core. My first version also waited for those threads. On a busy
machine they starved, one replica took 54 s to serve, and another exited when the warm-up's own socket timed out. It now
waits for the budget at most, and a failure is only logged.

### Speculation stays on

`-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` cured the load client's stalls at its first fork. Every replica meets that
fork at the same moment, so no hedge could hide such a stall in them. We tried both ways on `a36b2b6`, alternately: a fresh replica
on one core, 25 MB blocks, a first fork one block deep at 38 s, and then the only coordinator paused for 2 s. The machine was at a load
of 11 to 37, and was a faster one than above. No request failed, and no answer was wrong.

| Three runs at each rate | As it is (**chosen**) | With the flags |
| --- | --- | --- |
| Traps in the 4 s from the first fork (`-Xlog:deoptimization=debug`) | 3 to 5 | 2 to 4 |
| C2's time in those 4 s | 19 to 45 ms | 21 to 103 ms |
| Longest wait in them at 450/s, ms | 1, 2, 6 | 3, 6, 2 |
| The same at 15,000/s | 6, 5, 21 | 4, 8, 6 |
| Longest wait at the first lost lease, at 15,000/s, ms | 1,180; 1,106; 1,106 | 983; 1,147; 971 |
| Traps from the first query on | 86 to 109 | 10 to 17 |
| Warm-up, median and range of all six | 4.7 s (4.2 to 6.6) | 4.8 s (3.5 to 9.8) |
| wrk's rate of the mix afterwards, thousands/s | 97, 91, 96, 93, 88, 74 | 84, 95, 80, 74, 70, 65 |

So a replica does deoptimise at its first fork, but about as often as in any other 4 s, and it does not stall. The waits at the
lost lease are the pause itself, and the difference is too small to read. The flags lowered the highest rate in five pairs of six, by 16%
at the median. We did not try a deep first fork, or a rate near the core's limit.

## The collector

The serial collector's young pauses were 1.3 to 2.0 ms at the median, with one of 50 to 100 ms: the first, which copies
what start-up made. It falls in the warm-up. Anonymous memory is far below the target, so I tried no other collector.

## Waits while importing

This is the miss. The rates are met, but p99 at 20,000 requests/s is not. Sampling the scheduler's counters every 200 ms
showed two causes.

- **Bursts.** Receiving and adding a block takes 25 to 40% of the core for about 300 ms, and a merge 21% for 4 s. At
  20,000/s queries need about 65%, so the core is full at those times. Lowering those threads' priorities from outside
  gave p99 of 89 and 449 ms against 203 ms before: nothing can be read from that, so they were left.
- **Backlog makes requests dearer.** An open-loop client opens a connection for each waiting request. With 2,000
  connections each one's state is cold in the processor's caches, a request costs about 45 µs and not 30, and the backlog
  drains slowly. The profile is then flat, with no symbol over 8%.

The query thread asks the scheduler for a 0.5 ms slice, so that it can interrupt an import's 2.8 ms one. That follows the
kernel's documented rule. It went in together with the JVM options and leases, which took p99 at 450/s from 11 ms to 3 ms;
I did not measure it alone.

## Cold reads

Reads run on the event loop, since handing each to a pool would cost more than most reads do. A read from disk then
stops every connection of that loop, and cold history pages came out at a quarter of PostgreSQL's rate. The cheap remedy
is several loops even on one core, so that reads overlap. One run each, with a real replica and 23 blocks:

| Query loops | Cold history pages/s | The mix in the next 5 s | The mix, warm, while importing | p99 at 450/s; at 10,000/s |
| --- | --- | --- | --- | --- |
| 1 | 3,600 | 7,200/s | 28,600/s | 1.9 ms; 21 ms |
| 4 | 14,400 | 24,900/s | 31,600/s | 2.1 ms; 143 ms, with a fork in that window |

The four-loop run came second, so a cache below the virtual machine may have helped it.

### Readers, only while the data is cold

Several loops cost something all the time: four busy threads outweigh the importer nineteen to one, and a cached answer still
waits behind its own loop's disk read. So we built the other design too. One query in eight asks the kernel whether its thread
read from disk. Once about a tenth have, queries go to a few low-priority reader threads, and they return to the loop when that stops.

Uniform history pages, 16 blocks, nothing in the page cache, 64 connections. One run each, at a load of about 20:

| | Pages/s in the first 2 s; p99 | In the next 3 s; p99 |
| --- | --- | --- |
| One loop | 1,300; 1,290 ms | 3,400; 43 ms |
| Four loops (one constant) | 4,000; 322 ms | 9,400; 27 ms |
| One loop and four readers (**chosen**, `e43a085`) | 3,900; 75 ms | 8,900; 18 ms |
| One loop and eight readers | 4,000; 98 ms | 9,000; 23 ms |

With any overlap the core is full, at about 120 µs a cold page, so more threads gain nothing. Readers match four loops' rate and
leave the warm path as it was. They were at nice 5 here, and are now at 7, which favours imports.

The store then began to preload its newest files at a start. With both, two runs gave 2.0 and 2.5 times PostgreSQL's cold balances, and 4.2 and 4.1
times its cold history pages. The history was about the size of the preload, so most of that gain is the store's.

## Why the search's fourth step failed

The fourth step of `./tipfleet bench --duration 30s --warm-up 15s` had failed in 11 runs of 12, even at 12,500 requests/s
([baseline.md](baseline.md)). We lined up each second's p99 with the blocks, each thread's scheduler counters and the replica's
`-Xlog:deoptimization=debug,class+load`. The ledger is seeded, so each step meets much the same events in every run.

| Step | Meets |
| --- | --- |
| 2, at 20,000/s | A fork of two blocks, or the end of the first merge. The first read from the base and the first backlog each throw compiled query code away |
| 3 | A fork of seven blocks at once |
| 4 | The 89th block, with which the feed begins to ask replicas whether a hash is old: the coordinator remembers only 64 settled blocks |

That question was the first request on the replica's internal port. It loaded 102 classes and was compiled, at the queries' priority, just as
its block arrived. In a fleet with a longer history it comes with the first block after each restart.

| Guess | |
| --- | --- |
| The first merge falls in the fourth step | Wrong: it ended in the first or second. A later one ran in the fourth, mostly after the stall. |
| The replica needs the trap-limit flags | With them, 0 searches of 12 passed 20,000/s, against 2 of 12. Not kept. |
| The benchmark's client needs them | Not the cause: with them, and before the fix, the step failed in both searches that tried 17,500/s. The result was higher in three pairs of six and lower in one, which shows nothing. Not kept. |
| Ask through a server of the warm-up's own | Its low priority could pass to the virtual threads' carriers, which the relay shares. Not built. |
| **The replica asks its own port once, at its start** (`0cfe98b`) | The classes are loaded before it serves. |

To get more samples, we ran four searches at once on a quiet machine, on eight cores each, with `--replicas 2 --rate 5000 --search-steps 5`. They
disturb each other, so compare them only among themselves. The first pair of columns includes the searches with the flags, equally on both sides.

| 12 searches each | `988e340` | With the fix | 0.2.0 | `b084097` |
| --- | --- | --- | --- | --- |
| Passed 20,000/s | 1 | 1 | 0 | 0 |
| Passed the third step at 15,000/s | 6 of 11 | 6 of 11 | 1 of 12 | 7 of 12 |
| Passed the fourth at 12,500/s | 0 of 5 | 5 of 5 | 4 of 11 | 4 of 5 |
| Passed the fourth at 17,500/s | 0 of 6 | 3 of 6 | 0 of 1 | 1 of 7 |
| Result in thousands/s: median, range | 15.0; 11.2 to 20.0 | 15.0; 13.7 to 20.0 | 11.2; 11.2 to 15.0 | 15.0; 11.2 to 18.7 |

Then the benchmark itself, alone on that machine. No answer was wrong.

| In order | 0.2.0 | `b084097` | 0.2.0 | `b084097` | 0.2.0 | `b084097` |
| --- | --- | --- | --- | --- | --- | --- |
| Requests/s on one core | 15,600 | 16,200 | 16,200 | **11,800** | 20,000 | **14,300** |
| One core at 20,000/s: p99, ms | 252 | 208 | 247 | 373 | 5.5 | 155 |
| The fourth step: thousands/s; p99, ms | 17.5; 138 | 17.5; 113 | 17.5; 46 | 12.5; 281 | 30; 1,360 | 12.5; 4.0 |
| Five replicas: wait, p99 in the worst 10 s, ms | 1.70 | 1.78 | 1.68 | 1.65 | 1.83 | 1.82 |
| Five replicas: tip lag, p50 and p99, ms | 251, 283 | 321, 595 | 297, 614 | 166, 179 | 167, 178 | 169, 195 |
| Five replicas: fork lag, p50 and longest, ms | 778; 2,354 | 250; 574 | 561; 2,053 | 157; 171 | 564; 1,883 | 161; 182 |

The two comparisons with 0.2.0 point opposite ways, so **no change in the rate is shown**, and the target is still missed. The fix removes one
stall, and the fourth step still fails often. In the one trace that we took after it, the same question still threw away `Queries.answer` and
`Layers.account`, at a type check and a lost compare-and-set that had never been seen. We did not trace the 281 ms at 12,500/s.

At 20,000/s queries take about 70% of the core, and a block with the compiler leaves them little more. So any slow moment starts a backlog. We
expect that only a cheaper request would move that.

The fix loads about 700 more classes at the start, mostly the JDK's HTTP client. On one core with small blocks, nine starts each, `b084097` was ready after
7.3 s (7.2 to 8.4), and 0.2.0 after 7.1 s (6.6 to 8.0).

Three more runs a side gave 15,000, 14,300 and 14,300 requests/s for `9d03457`, against 16,200, 16,200 and 15,000 for 0.2.0. So we suspected the rehearsal of the internal
port, and took it out: 16,800, 16,800 and 11,800 without it, against 15,600, 18,700 and 15,600 with it. The same commit moves by more than these differences, so it stayed.

## The whole comparison, again

`91cefb5` against the run that the docs had before, on the shared machine, one run each. Balances went from 0.70 to 0.82 of nginx and from 2.6 to 2.9 times
PostgreSQL, and history pages from 3.6 to 4.2 times. Three figures fell: `/v1/tip` from 0.96 to 0.85 of nginx, the rate with the tip check from 1.04 to 0.92 of
that without, and cold balances from 2.5 to 2.1 times PostgreSQL. The first two are inside the spread of the rounds. Cold rates fell to between a third and a half,
for PostgreSQL and the replica alike. We read no change into any of it.
