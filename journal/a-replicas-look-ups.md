# A replica's look-ups, and its cores

**Outcome:** a busy replica with memory to spare reads its hot pages with no system call, and one table stands for the window's filters. A call on one core costs an eighth to a quarter less, by the measure, so the goal of 0.8 [N](beside-nginx.md) is missed.
On eight cores it costs half of what it did, and the rate is about seven times that on one.

## Method

Two replicas shared one core of an overloaded Xeon virtual machine, behind gateways, with 52 full-size blocks standing still. They got the standard mix without tips and blocks, from a client
that checked only statuses. Each figure is the median ratio of their loops' time for a call, over eight to ten turns, with its range. A call took 20 to 45 µs there. Gateways did not split the
calls evenly, and the replica with more calls has larger batches, so trust a figure to about five points.

## The profile

| Before, % of the loops' time | |
| --- | --- |
| Reading files that are in memory: 2.7 system calls a call | 18 |
| The window's filters, and prefetching | 13 |
| The link: parsing, routing and writing | 20 |
| A history's search for derived parties | 10 |
| Making lambdas, in all parts | 7 |

That search is probably the tenth that a request had lost, though we did not bisect. It nearly always finds nothing, but set up five streams, a new SHA-256 and a look-up in a weak cache to do so.

## Changes

| Each against the one before | A call's cost |
| --- | --- |
| Copies of hot pages. Reads fell to 0.2 a call | 0.83 (0.65 to 0.86) |
| No streams in that search, and one scope for a query in place of three | 0.95 (0.90 to 1.03) |
| One table of the window's filters | 0.92 (0.87 to 0.98) |
| The JVM's own limits on traps, **only with many cores** | 0.84 (0.76 to 0.93), and 0.78 (0.72 to 0.86) |

A ledger that stands still flatters the first row, since each new block's pages must miss twice. A frame's calls were already prefetched together.

With blocks and forks arriving and every answer checked, `bench cost` gave the replica 2.41, 1.75 and 1.78 N before, and 1.63, 1.56 and 1.20 N after. Those runs alternated on the overloaded machine, where all
costs are higher than on an idle one.

## A warm read with no system call

| Option | A hung disk | A cut or failing file | Verdict |
| --- | --- | --- | --- |
| Map, and copy in Java | No collection ends | An error | [No](cold-reads.md#options) |
| Map, and copy natively | The loop is stuck | The JVM dies | No |
| Decoded accounts and pages | Unaffected | Unaffected | Not built. Each kind needs its own cache and rule for forks, and gateways already cache what repeats |
| **Copies of pages, off the heap** | A hit is answered, and a miss is refused as before | The same | **Chosen** |

Copies lie below every checksum, so they can give no wrong answer that a file could not. A file that is replaced gets new addresses, so nothing is ever invalidated. A hit does hide damage on the disk from
queries, and leaves it to the scrubber.

A page is copied at its second miss, so a history that is far larger than the copies pays only for a look at the slot. We did not measure that case.

The memory is taken only when one loop reads 10,000 times a second, and then by another thread, since some virtual machines take 4 ms to supply each new MB. A machine with under 6 GiB takes none.

## One table for the window

An index of keys would need every block's keys scanned, which a model had put at 18 ms a block. The table needs no keys: filters and rows both divide the fingerprints evenly, so a row's word is the
union of the one to three words that overlap it. By calculation that passes about one absent key in 40, and the block's own filter then rejects it. A look-up touches one page of memory in place of one for each block.
The table takes 32 MiB, also on a small machine.

## Limits on traps

`-XX:PerMethodTrapLimit=0` keeps hot code through [a zone's loss](zones.md). It costs far more than its lambdas, since the compiler must also keep every check and cannot trust a call's profile. A replica with
many cores now has the JVM's limits, since compiling again takes a small share of it. We did not put such a replica through a zone's loss. A small replica keeps the limit of 0. Gateways have since moved to 1, which was not tried here.

## Many cores

Garbage grows with the cores, so such a replica has the parallel collector and a young generation of 384 MB. Our first launcher chose that by `nproc` alone, which would have given it to a pod with 4 GiB
on a large node, and broke `-Xmx300m`. It now asks the JVM.

A link stays on one loop, and connections are accepted in turn, so links shared loops by chance. Each now moves to the loop with the fewest. A busy gateway opens more links as it starts more hubs.

On an idle 32-core EPYC virtual machine, 16 gateways flooded a replica on eight cores, and then two flooded it on one. The mix had 25 parts of twenty balances in place of 2, to put more of the work on the replica.
The ledger stood still, and only statuses were checked. `b3614d88` and `4009c4ca` ran alternately.

| Three runs each | Before | After |
| --- | --- | --- |
| Thousands of calls a second, on eight cores | 131, 126, 130 | 201, 210, 210 |
| The same on one | 23.5, 23.6, 24.7 | 27.3, 29.6, 32.0 |
| The ratio; the goal is 7 | 5.6, 5.4, 5.3 | 7.4, 7.1, 6.6 |
| µs a call on eight cores | 49, 51, 48 | 24, 22, 22 |
| The same on one | 37, 37, 34 | 30, 26, 25 |
| Share of the time that eight cores were stopped, % | 9.5, 9.2, 9.4 | 3.7, 3.3, 3.4 |

The ratio is rough. Afterwards the eight cores were only 60% busy and the one 80%, so the rig's requests in flight probably set both rates. The eight also have the cheaper limits on traps.
The rig widened each replica's cores while it started, so that on eight cores had nine loops, and that on one had its two links on two loops. We did not time the collector or the spreading of links alone.

## What is left

| After, on one core, % | |
| --- | --- |
| Waiting for memory: hot pages, the prefetcher, and filters of blocks and runs | 18 |
| Sockets, and the loop | 12 |
| Parsing and routing a call, which its gateway has done already | 8 |
| Making lambdas | 5 |
| Reads that still go to the kernel | 5 |

No other symbol has over 3%. With none of these five, a call would cost half as much, which is about the floor of this design. Not tried: prefetching the hot pages themselves, and sending a parsed call over the link.
