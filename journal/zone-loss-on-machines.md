# A zone's loss on real machines

## The question

On real one-core hosts and a real network, does a year-old fleet keep a p99 of 300 ms while one of three zones falls silent at twice the usual load?

One machine cannot say. There, nine replicas under a processor quota share one page cache and one disk, packets cost little, and blocks have
500 KB. A real replica has 4 GiB of memory for a full disk of 8 GiB, imports 25 MB every 2 s, and merges runs on the core that answers.

The smallest fleet that answers it has 15 replicas in each zone, so that every zone has its own copy of shared history. It gets 450 requests/s for
each replica, as 400 do, and twice that at the peak. The computed year ends ten minutes before a merge of 2,048 blocks, so the disks are full when that merge begins.

The plan was rehearsed on one machine, with nine replicas and 100 KB blocks. The loss had a p99 of 289 ms there, and all five promises held.

## The first run: a collapse with no fault

This is `94223e04`, with six gateways on three cores each, and ten hosts that served the computed year over SeaweedFS. We expected the usual load to be easy,
since 160 such replicas had carried 180,000 requests/s over a young ledger. The run failed 8% of its requests before the warm-up had ended, so we stopped it before any fault, and tried single rates.
Every answer was right.

| Requests/s for each replica | p99 | Failed | One replica's host, busy |
| --- | --- | --- | --- |
| None | | | 37% |
| 450, of recent keys only | 35 ms | none | 45% |
| 200 | 264 ms | none | 96%, while it still compiled |
| 450 | 150 to 260 ms | none for a minute, then 2 to 6% | 92%, then full |
| 900 | | nearly half | full |

**Packets are the limit.** These hosts send them through a tunnel in user space, and a full core moved about 6,500 a second, acknowledgements included. Java got a third of the core.
Just before it tipped over, one replica answered 300 calls a second, since the gateways' caches take a third of the requests:

| For each call | Measured | What 1,350 requests/s can afford |
| --- | --- | --- |
| Packets on gateways' links | 3.9 | 1.2 |
| Searches at other replicas, of 2.9 packets at each end | 0.6 | 0.2 |
| Reads of the archive; packets for each | 0.43; 5.5 | 0.43; 3 |
| Reads of the disk | 1 | 0.4 |
| Processor time in Java, with a profiler running | 770 µs | 250 µs |

The right column is a budget, not a measurement. `bench/aged` had counted only reads of the archive, and those were as it said.

**Once full, the fleet stayed full.** Four things fed each other:

- A call that waited for an owner or the archive no longer counted against its link's window. So replicas began twice the calls that they finished.
- Those calls ran at a lower priority than the loop that admitted new ones.
- Gateways spilled over to other zones and to replicas that did not own the key, so a call took over two searches in place of 0.6.
- Sealing starved. A replica then allowed four reads of the archive at a time, and made 20 a second in place of 340.
