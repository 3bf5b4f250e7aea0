# One client of the bucket

Outcome: queries' reads of the archive wait in one pure schedule for each process, `ReadSchedule`. It has a window that falls when the store throttles, fair turns, whole calls,
a budget for retries, and hedges. No read holds a thread. Nothing here has run against Amazon.

## The problem

Our test archive answered in 25 ms and never refused. A mock that follows Amazon's documents showed four faults in 0.8.0.

| The mock | 0.8.0 |
| --- | --- |
| Allows 460 reads a second; clients need 370, and three times that for 5 s | 45 s later it still got 1,800 a second, and 99% of pages failed. Each read had ten attempts |
| Takes 2 s for one read in 1,000 | 7 or 8 of 20 large pages were refused |
| Gives 502, or breaks off, once in 1,000 | 8 to 12 of 20 large pages were refused |
| Has two addresses, and the first dies | Nothing more was archived |

Gateways now read for replicas too, about 5,000 times a second each, so a thread for each read was no longer affordable.

## A window, and not a rate

A limit on reads at once was needed anyway, for an archive that is slow. Lowering that same limit on `SlowDown` gives a rate with no second mechanism.

| Option | Verdict |
| --- | --- |
| A token bucket that is cut to the present rate at each refusal | Not built. Amazon refuses stray requests too, and each would cap a gateway just before its load triples |
| Refusing locally once requests are twice the answers | Not built. The store still throttles half, and so half of sealing's requests |
| A window for each prefix | Not built. The busy prefixes have equal loads, so they throttle together. The newest runs are the exception, and [go apart](throttled-runs.md) |
| **One place less for each refusal, and 1/50 more for each answer** | **Chosen.** It holds at 2 to 10% throttled, and 1% of stray refusals leave it open |

A throttled read keeps its place during its pause, even if it has failed. Otherwise a store that refuses at once is asked as often as before, whatever the window.

Requests that are no query's never wait, and are repeated whatever the budget holds. They still draw on it, and their refusals lower the window. That is all the priority that they needed:
the slowest took 0.5 s in the simulated surges below. The older limit was halved while a replica's sealing was behind. A gateway cannot know that, so the allowed queue is now always 0.3 s, where it was 0.4 or 0.2.

## Whole calls

`ReadScheduleTest` offers 2.4 times the store's limit, half in look-ups of two reads in a row and half in pages of 25. A call that fails is tried twice more, as a gateway may.
The figure is the share of the store's limit that went into calls which were answered, over six fleets of 1 to 60 processes.

| Order within a client's queue | Useful |
| --- | --- |
| First come; when one read has waited too long, refuse the whole queue | 28 to 58% |
| Earliest deadline first, with the same refusal | 32 to 83% |
| **Earliest deadline first; a call that has begun may wait to its deadline, and one that has not is refused at half** | **80 to 92%** |

The first was our guess at keeping pages whole with no name for a call. It failed 80 to 100% of look-ups, whose second read always met the next refusal. But a call has a name already: its deadline.
With the last, the store got 1 to 7% over its limit, and nothing failed 10 s after the surge.

Two gaps are left. Rounds of one call that have different deadlines count as separate calls. And among thousands of clients, a call's second read waits for its client's next turn. Both waste reads only in an overload.

## Hedges and retries

A read is hedged at 2.5 times the moving mean, which is about one in 30 with a median of 25 ms and a p99 of 100. Twice the mean, as for the tip's records, would use two thirds of the budget.
We wrote a budget of our own before noticing that the gateway's `RetryBudget` was the same rule. Here it also earns with time, or a quiet process would have no hedges for long after an outage.

`HedgedStore` stays, since it hedges writes and listings. So does the feed's `RetryingStore`, which repeats after timeouts and on folders too.

## Processor time

`ServedReadsBenchmark` made 3,000 of the mix's reads a second, of 13 KB on average, on one core of a busy shared machine, with a gateway's options. The server was on loopback, behind HAProxy for TLS.
The old client ran as 0.8.0 used it, on a virtual thread behind its limit. Old and new took turns three times, and each gave three periods of 10 s after one to warm up. These are µs for a read, for the whole process.

| | 0.8.0 | Now |
| --- | --- | --- |
| Plain | 99 to 145, median 111 | 77 to 91, median 83 |
| TLS | 128 to 175, median 140 | 94 to 119, median 102 |

At 5,000 a second, single plain runs gave 91 to 113 and 69 to 77. So a gateway's 5,000 reads take half a core with TLS.

We expected more. The profile is flat: the kernel has 30%, and no Java method over 3%. Signing is about 4 µs. Checking keys without a regular expression took the asking thread's share from 10% to about 2%, but neither that nor
copying headers whole showed in the total. A trial's own parser of HTTP was not taken over, since decoding is under a tenth of the Java time.

With no trained cache, a new process that is given this load at once fails 15 to 35% of its first 10 s, old and new alike, while it compiles.

These are for one loop. On a real gateway of six cores, that loop also parsed what it read, took 265 µs for a read, and was full at 5,300 to 7,700 a second. Reads now run on up to four loops, each with its own connections.
A schedule for each loop would have needed no lock, but would have split the limit, the turns and the budget. The figures above predate that change, whose gain we have not measured.

## Addresses

A bucket is the same at each address, so new connections go round them all. Taking the connection that was idle last left one of eight real servers full, so a request now takes the address with the fewest under way.
A follower must not do that, since the nodes behind one name have different heads, and that looks like a fork. It keeps the last address that worked.
Connections are reviewed about once a minute, each at its own time. Replacing all when the list changes would repeat 150 handshakes at once, and Amazon's lists change often.
While a name cannot be looked up, its last addresses serve. Otherwise replacing connections would have turned an outage of DNS into one of the archive.

## Keys

The SDK's default chain was the obvious choice. It asks the metadata address on any host that has no keys, and after a refused web identity it goes on to the node's role. So `BucketKeys` picks the one provider that the environment names.
The SDK's setting for the metadata address has a default, so a first draft took it for named on every host. Reading the setting's definition showed that before it ran. STS and its HTTP client add 0.9 MB.

## The computed archive

On real hosts it had needed 72 cores for 13,000 reads a second. Here a read cost it 580 to 640 µs, and two thirds of its Java time went into finding where the pages of a part of histories begin.
That took a pass over 39,000 entries, and the 65,536 parts needed 1.9 GB of a cache of 0.75. Their objects also made collections last 50 to 100 ms.

| Change | µs for a read |
| --- | --- |
| 0.8.0 | 580 to 640 |
| Layouts by key and not by entry, kept in arrays; short reads on the loops. Most parts still cold | 240 to 310 |
| With `--prepare` | 135 to 170 |

The first two changes were not measured apart. What is left is making hash pages and transactions, and the sockets. So 43,000 reads a second need about seven cores, before the cost of a real network's packets.

**That was not the whole cost.** On real hosts a read then still took over 1 ms. The benchmark's mix has only first pages, but the load client turns pages too, so 3% of the reads went to runs of histories beyond the base's heads.
Such a part is nearly always cold, and for a run of three days its layout took 62 ms. The rows of two bands have varints of two sizes, so each of their entries was still visited. Padding those made it 3 ms.
We inferred this from the servers' counts, and profiled none of them. They now report the time that layouts take.

## The layout of keys

Half of the mix's reads go to the base of hashes and a quarter to that of histories, each in 16 folders. The rest go to 256 folders of blocks. So at 43,000 a second the busiest folder gets 1,350, a quarter of Amazon's limit.
A run that is not folded yet has one folder, and every search of a hash would read it if no owner had it on disk. That is 21,500 a second, so such a fleet needs its disks filled before it takes the full load.

## A founding while the archive hangs

A founder that has read the archive still asks it to admit the seed, which lists the catalogs in two ways. With 5 s for each, the attempt ran out just before the call did, and queries were refused for 34 s.
A short deadline for the admission would have silenced a slow archive's objection. So one plain request comes first, and only its failure skips the admission. The attempt's time also begins again then.
