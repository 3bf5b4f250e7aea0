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

## The second run: the peak holds, and the loss does not

This is `ed1e3920`, with four cores for each gateway. Many changes went in together, so none is measured alone here:
[a limit on old calls](admission.md), filters in memory, no search for a base that a peer lacks, no second search for one key,
no pings while a call waits for the archive, and polls to a bare majority. The computed archive also began to answer in one write, which was a cost of the rig and not of the product.

| For each call | First run | Second | Third |
| --- | --- | --- | --- |
| Calls a second, at a host that is 81 to 92% busy | 300 | 610 | 620 |
| Packets on gateways' links | 3.9 | 2.4 | 1.7 |
| Searches at other replicas | 0.6 | 0.35 | 0.18 |
| Packets for a read of the archive | 5.5 | 2.6 | 2.6 |
| Reads of the disk | 1 | 0.62 | 0.47 |
| Processor time in Java | 770 µs | 375 µs | 360 µs |

The first column is of one replica, and the others are means of all. Before the plan began, the fleet carried 40,000 requests/s for 45 s with none failed.

| Period | p99 | Failed | p99 of recent keys |
| --- | --- | --- | --- |
| The usual load | 96 ms | none | 32 ms |
| The peak | 2.6 s | 0.09% | 317 ms |
| The 10 s of the loss | | 13% | 369 ms |
| The zone is away | | 7% | 422 ms |
| It returns, for 80 s | | 20% | 1.2 s |
| The usual load, with the large merge due | 356 ms | 9 requests | 81 ms |
| The second peak | | 5% | 1.1 s |
| The second loss; away; an empty return | | 44%; 45%; 41% | 1.5 to 2.3 s |
| The usual load again | | 9% | 2.1 s |
| 60% killed, for 100 s | | 17% | 1.3% failed |

The new limit throttled too hard. A replica that refused 1,200 calls a second made 110 reads of the archive, and one that refused 150 made 450.
Sealing fell 111 blocks behind, and stood still for minutes. We found [why](sealing-on-a-full-core.md) only later. Live heaps reached 600 MB, so the caches of indexes moved off the heap.

The checker called P1 broken for one block that "was never published". It is the parent of the first block in the publisher's record. An earlier publisher, which kept no record, had posted it for the single rates.

## The third run: emptier disks, and still a miss

This is `ec3d4c48`. A bare server beside it had a p99 of 6.5 ms. It is kinder than the second in three ways: about 700 blocks waited for a fold in place of 1,800, which
is as 400 replicas stand in the middle of a period; no large merge came; and no client asked the replicas directly. So its fewer searches are not all the code's doing.

| Period | p99; in the worst 10 s | Failed | p99 of requests that need no archive | Tip lag, p50 |
| --- | --- | --- | --- | --- |
| The usual load | 165; 393 ms | 1 of 2.4 million | 41 ms | 0.92 s |
| The peak | 264; 322 ms | none | 64 ms | 1.3 s |
| **The 10 s in which a zone is lost** | infinite | **11%** | 545 ms | 1.4 s |
| While it is away | infinite | 11% | 330 ms | 1.3 s |
| The 80 s after it returns | 4.7 s; infinite | 0.9% | 2.9 s | 1.4 s |
| The usual load | 451 ms; 1.1 s | 1 of 2 million | 69 ms | 0.98 s |
| A second peak | 4.1 s; infinite | 0.5% | 1.7 s | 1.5 s |
| A zone is lost; is away | infinite | 11%; 20% | 1.6; 1.7 s | 1.5; 1.3 s |
| The 90 s after it returns with empty disks | infinite | 18% | infinite | 1.7 s |
| The usual load | 3.0 s; infinite | 0.3% | 3.9 s | 1.8 s |
| The 70 s after 60% of the replicas are killed for 20 s | infinite | 17% | infinite | 1.8 s |

A post took 1.0 to 1.3 s, and a bare relay at the same pace took 0.89 s. None of 24.6 million answers was wrong or out of order. `tipfleet check` finds P1, P2, P4 and P5 kept. It finds **P3 broken**, since 68 attempts in the overloads waited over 2 s.

The loss still failed a tenth of the requests, and **it was not only a lack of processor time**. Failures came in two spells, in the first 5 s and from 15 to 40 s. Between and after those, under 1% failed.
In 20 s that began 25 s after the loss, the survivors refused 186 calls a second each with `history_unavailable`, and those with the most idle time refused the most: about 400 a second at 10 to 17% idle, and none when full.
The second run had almost no such refusals in its first loss. We had two guesses:

- `ArchiveTurns` allows 32 searches at once. Those replicas made 440 to 760 reads a second, and the limit on old calls is off while a host has over 7% idle time.
- `OwnerSearches` refuses a search whose owners are silent once its hedges are spent.

Retries then doubled the work, since the standard client asks again after 250 ms. The harsh client, which retries at once, failed nothing in either loss, and had a p99 of 1.2 s.

## The fourth run: the first guess was right

A trial build of `f3a4900f` counted each refusal's cause, and three replicas in four had 160 turns at the archive in place of 32. It also put merges off on busy replicas, and
let returning ones ask the archive first. It had no trained cache, and its peak was worse than the third run's.

Over the minute of the loss, the seven survivors with 32 turns failed about 149,000 searches for want of one, and the 23 with 160 about 7,000. Silent owners did not show among the causes.
The seven had only half of their turns nearly throughout, since a replica yields those to its upkeep. One client failed 1.6% of its requests in the 10 s of the loss, and 0.06 to 7% in each 5 s afterwards.
The p99 stayed above 1.7 s, so more turns would not meet the target: the hosts are full too. The returning replicas that we looked at caught up in 6 to 16 s, but 31% of requests failed in the first 5 s of the return.

That limit protects sealing from queries at a slow archive, so it cannot simply be raised. It should probably give way to the limit on old calls.

## What was left after four runs

| Problem | What has been tried |
| --- | --- |
| Searches run out of turns at the archive | The fourth run |
| Returning replicas take 30 s for 43 blocks, pull them from the full survivors, and are then benched every 13 s | Asking the archive first, in the fourth run |
| Merges run on full and on returning replicas | Putting them off, in the fourth run, which had no large merge |
| In the overloads, 68 attempts of the third run waited just over 2 s for a refusal, which breaks P3. The second run had such waits too | Nothing. Some came at several gateways in the same instant, so a client's host may be the cause |
| At the peak, idle time ranges from 3 to 38% between hosts, and calls for hashes from 250 to 510 a second | Nothing |

The product now gives queries as many turns as the archive has lately finished in 0.4 s, from 32 to 256, so a stalled archive still leaves room for sealing. It also puts merges off on busy replicas, and
earns that delay back only by quiet time. Neither change has been measured under load.

The four runs took 185 core-hours.

## The question at full size

Do 400 replicas behave as 45 do, when each has links from 48 gateways, a smaller share of history, and 133 peers that fall silent together?
A sixteenth of the fleet runs first, to check the rig and the size of a client's host.

## The rehearsal: nothing was sealed

This is `69c8e6f4`, on 24 replicas. So few disks hold little history, the four hosts of the archive were 90% busy, and the hypervisor took a fifth of each replica's core.
It failed 2.4% at the usual load and 44% in the loss. It showed that the archive needed more hosts, and one bug: **no block was sealed in six minutes**, since sealing's low priority left it 1 to 2% of a full core.
Sealing got the priority of queries before the large run, and kept up there.

## 400 replicas: no

This is `495932a3`. [Performance](../docs/performance.md#small-machines) has its periods. At most 500 machines were to be had, so there were 30 gateways with three threads each, in place of 48 with two. The archive's 38 hosts were 16% busy.

We expected the usual load to be easy, as with 45 replicas, and the loss to fail. But the replicas' hosts were 78% full at the usual load, stolen time included.
Then the tip waited 3.9 s for one block, for a reason that we did not find, and 126 replicas were benched within 2 s. Our first guess was the first seal, but that came ten blocks later.
The fleet never recovered. The median wait stayed above the 250 ms after which a client asks again, so the gateways got 2.2 attempts for each request.

These are means of 40 replicas and three gateways, over a minute at the usual load, after the collapse:

| | 45 replicas, third run, at the peak | 400 replicas |
| --- | --- | --- |
| Calls that a replica answered each second; refused | 620; none | 405; 109 |
| Links from gateways to each replica | 12 | 90 |
| Packets on those links, for each call | 1.7 | about 7, on one replica at the peak |
| All packets of a replica, each second | | 5,860 |
| Searches at other replicas, for each answer | 0.18 | 0.18 |
| Reads of the archive, for each answer | 0.43 | 0.34 |
| Bytes on links that crossed zones | | 66% |

**Old history costs no more at this size, but the links do.** A link with six calls a second shares no packet between calls, and each packet gets an acknowledgement of its own.
Spilling over to zones that are as full makes every link three times thinner. Fewer and fuller links are the next thing to try: one for each gateway in place of each thread, and none to other zones while those are full too.

Imports starved as sealing had. The relay's thread got 6% of a core, a block took 19 s to arrive, and replicas were benched 10,375 times.

Five clients' records were too large to be fetched with the rest, and we noticed only after the machines were gone. The one of them whose log we saw failed more requests than the ten, so the table is probably too kind.
The fleet was not shrunk towards 240, since the target did not hold at 400. With the fast ledger's run, this took 561 core-hours.

## The question after it

Which priority lets imports keep up on hosts that packets and queries fill? One machine has no such packets. 45 replicas with 90 links each are the smallest fleet that does.

## 45 replicas with 90 links: the same collapse

This is `495932a3` again, with six gateways of 15 threads. **It collapsed at the usual load, as the 400 had**, so that failure can be studied on 161 cores. The hosts were as full, with a quarter of each core stolen.

The priority of the importing threads was changed from outside, in turn, every 15 s at the usual load and every 35 s at the peak. A light client of recent keys measured each spell.

| Nice | Tip lag p50 at the usual load, s | At the peak, s | Median wait at the usual load, ms | At the peak, ms |
| --- | --- | --- | --- | --- |
| 7 | 1.4, 3.9, 3.8 | 2.8, 2.3, 3.5 | 393, 541, 469 | 317, 367, 420 |
| 4 | | 2.1, 1.6, 1.9 | | 334, 336, 217 |
| 1 (**chosen**) | 1.0, 1.3, 1.6 | 1.1, 1.2, 1.4 | 627, 467, 416 | 281, 387, 422 |

Nice 1 had the least lag in every turn, and the waits did not tell the levels apart. It has not been run on 400, where a block passes more relays and the lag was 25 s.

[Nice 7 was chosen](sharing-one-core.md) for the waits of a fast core at 10,000 requests/s. `tipfleet bench cost --only waits`, alternately, now gives a p99 in the worst 10 s of 6.0, 4.1 and 6.8 ms at nice 7, and 9.8, 5.1 and 4.3 ms at nice 1.
The medians were 0.54, 0.52 and 0.71 ms against 1.04, 0.69 and 0.50. That machine's host was busy, so a small cost is neither shown nor ruled out. A moving tip is a promise, and goes first.

Then only the gateways were restarted, over the same replicas, whose imports stayed at nice 4. These are single runs of two minutes with 30 s of peak, as one of the two clients saw them:

| Links to each replica | Median wait | Failed | After the peak |
| --- | --- | --- | --- |
| 12 | 86 ms | 5%, nearly all at the peak | recovered within 10 s |
| 90, with fewer pings to a starved replica (`27c02e6a`) | 655 ms | 26% | stayed overloaded |
| 90 | 461 ms | 17% | stayed overloaded |

So the number of links decides whether the fleet recovers, and fewer pings are no cure. Even with 12 links this fleet did worse than the third run, which carried the peak with none failed.
We did not find whether the hosts, the earlier overload or the code made that difference. These runs took 64 core-hours.

## What to try next

- One link from each gateway to a replica, in place of one from each thread.
- `ShareDealer` gives a saturated gateway more cells in every zone, so it adds links just when packets are scarcest. One gateway of the large run had links to all 400 replicas.
- An overloaded gateway's median wait should fall below a client's 250 ms, or second attempts keep the overload up.
- The third run's code beside today's, on the same hosts.
