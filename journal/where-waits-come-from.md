# Where the slowest requests wait

**Outcome:** two things set the p99 on one-core machines. The hypervisor stops every replica at once when a block arrives too fast, and
nothing hedges a stall of the gateway's own host. A slower push removes most of the first. The second belongs to the host.

All figures are from 40 one-core replicas at 450 requests/s each, with a bare fleet beside them. The hosts are shared and drift, and each figure
is from one stretch of one to four minutes. Where it says *groups*, four groups of ten replicas ran different settings at the same time.

## The roofline

| For one request | Least | Why |
| --- | --- | --- |
| Its wait | 1.3 to 1.5 ms | One round trip, as the bare client sees it. A cached answer needs one too, to prove the tip |
| Its wait if its replica has stalled | about 5.5 ms | The hedge leaves after 4 ms. Over 1% of bare requests are hedged, so this is the bare p99 |
| At the replica | two packets, three system calls and no sync | The gateway's cache answers 37%, so a replica gets about 300 calls a second |
| The replica's processor | about 0.25 ms in the tunnel, and 0.1 ms in the query thread | At this rate every processor cache is cold. The bare server's thread takes 0.015 ms |

| For one block of 19.5 MB | Least | Measured |
| --- | --- | --- |
| Bytes through the host | 19.5 MB in and as much out | the same |
| Packets of 60 KB | 650, and their acknowledgements | about 1,500 in all |
| Hashing; copies | once; from the socket, to the file, and to the children | relay thread 50 to 90 ms, against the bare relay's 30 |
| Syncs | one | about 25, with the marker, folders, chain and log |

The tunnel is the largest cost of both, and is the same for a bare server. These are shares of one core, on a replica and on a bare
server a few seconds apart:

| | Tunnel and its kernel threads | Relay | Queries | The kernel's page monitor | Compiler | The rest |
| --- | --- | --- | --- | --- | --- | --- |
| Replica | 16 to 22 | 2.6 to 4.5 | 3.3 to 3.9 | 2 | 1 to 2 | 3 to 6 |
| Bare | 18 | 1.5 | 0.7 | 0.3 | | 1 |

So a replica with no cost of its own would still be 19% busy. But the mean is not what matters. The quota is one core in each 100 ms, and also
counts what the hypervisor does for the machine. Whoever passes it is stopped for the rest of the 100 ms.

## How we looked

A throw-away patch made the gateway write a row for every request: its route, when its tip was proved, which replicas were asked when, and
which won. From another host, a probe timed `/health/live` on every replica, and a bare request on every bare server, 25 times a second.
Hedges cut the first short, so only the probe shows how long a stall lasts.

With two gateways at 9,000 requests/s, polls, and blocks pushed at 42 MB/s, the client's p99 was 10 to 20 ms and the bare one's 5 to 6.

| The slowest 1% at a gateway | Share, from minute to minute | What was happening |
| --- | --- | --- |
| Waited for the proof of the tip | 30 to 75% | The gateway's host had stalled. Bare round trips from it stalled at the same moments |
| Were hedged once or twice | 25 to 65% | A block was arriving. Then 14% of attempts were late, against 3% between blocks |
| Named a tip that had just changed | 1 to 3% | |
| Were late and never hedged | 0 to 4% | |

No route stood out. The client added 0.3 ms to the gateway's median and about 1 ms to its p99.

## Blocks

A sleeper on a replica woke 20 to 35 ms late while blocks arrived, at moments 100 ms apart, and the time showed as stolen. A hedge cannot hide that, since
both owners of a key receive the same block. The bare servers had a little less to do, and stayed just under the quota.

| Pace, MB/s | Probes over 10 ms: replicas; bare | Client's p99; in the worst 10 s | Tip lag p50 |
| --- | --- | --- | --- |
| 42, two gateways | 4.3 to 6.6%; 0.8% | 18; 26 ms | |
| 28, three minutes later | 1.0 to 1.6%; 0.9% | 8.9; 11 ms | |
| 28, in a new fleet with four gateways | 2.5 to 4.0%; 0.1% | 8.9; 15 ms | 489 ms |
| **22**, in the next 70 s, which had no fork | 0.9 to 1.4%; 0.05% | 7.3; 9.1 ms | 547 ms |

The first row's replicas had been restarted three minutes before, so some of its excess is the compiler's. The wait ranks before the lag, and
pushing a block while it is still being posted had just made room for this.

## The gateway's host

In [the long run](figures-of-0.5.0.md), every host noted its stolen time every 10 s. This is the median p99 of those windows, over the first 55 minutes:

| Stolen from the client's host | under 0.5% | 0.5 to 2% | 2 to 4% | over 4% |
| --- | --- | --- | --- | --- |
| Four clients with their gateways | 8.8 ms | 9.3 | 10.5 | 18 |
| The bare client | 4.5 ms | 4.7 to 5.1 | 6.0 | 9.9 |

So the wait is about twice the bare one on equal hosts, and the target of 1.3 times is missed. Our hosts were in the last column for 23% of the time, and the bare one for 7%.
By calculation a hedged request takes 6.7 ms here: two medians of 2.1 ms, one more for the hedge, and the client's hop to its gateway. The bare client spins on its core, so its round trip is 1.4 ms, and it has no such hop.

Folding the balances was the largest cause in the replicas during that hour, since all of them do it in the same minutes. During the first fold even the best client had windows of 14 and 19 ms. Giving a key's
owners different times would let a hedge hide it, and has not been built. Forks added 0.3 to 1.3 ms to the best client's median window.

The last 20 minutes of that run were worse for another reason, which was not traced. All four clients had 20 to 28 ms alike, so it lies in the replicas. The second level of merging
began about then, on every replica at once, and at four replicas calls to other owners were two to five times as frequent as before. A merge may be evicting parts that queries need.

## What else was tried

| Change | Result | Kept |
| --- | --- | --- |
| Cutting and merging stand still while a block arrives | Groups, during a merge: 2.05% of probes over 10 ms without it, and 0.9 to 1.4% with it. Before the merge the groups were alike | yes |
| Background threads under `SCHED_IDLE`, or with long or short slices | Groups: late attempts stayed at 9 to 13%, in the same order as before | no |
| One sync at a block's end, in place of one every 2 MiB | Groups: a quarter fewer late attempts at 42 MB/s, and nothing clear at 28. A sync every 512 KiB changed nothing | no |
| Parts uploaded at 20 MB/s, and synced every 1 MiB | Groups: no difference | no |
| Sealed blocks dropped from the page cache (`9076027`) | Harmful; see below | no |
| Hedges after 1.5 or 1.25 medians, or to a non-owner when the other owner is silent | One gateway changed its rule every second for 275 s: p99 11.5 ms as it is, and 13.8 to 16.8 with the others | no |
| A lease in place of polls, at two gateways of four | p99 11.1 and 12.5 ms, against 10.0 and 11.6. A cached answer's median stayed at a round trip | for other reasons |
| 1, 2, 3 and 6 gateway threads at 9,000 requests/s, sharing their links | p99 32, 13 to 16, 9 to 13 and 25 ms, in different minutes | 2 to 4 |

The standing still was first limited to 1.2 s after each 2 ms slice. Reading the code showed what that gives under a download that never ends, or blocks with no gap
between them: 0.2% of a core, by calculation, where the job should have a quarter or an eighth. The limit is now 6 s until a gap is seen, which covers a fork of seven blocks.

## Wrong guesses

**That the page cache was the trouble.** Sealed blocks took 2.7 GB of it, and over half of the balances had been pushed out. So we dropped each block when it was
sealed, which left 1.4 GB free. Then the relay's time doubled on four hosts of ten, all of it in the first touch of new pages. These guests presumably hand
free pages back to their hypervisor, and pay for them again. A full cache recycles its own pages for nothing, and a cold read takes only 0.2 to 0.4 ms here.

**That priorities would help.** The query thread waited for the core twice as long as it ran. But a stopped machine runs no thread of any priority.

**That the bare fleet had been flattered.** Every host sends a few hundred packets of its own every 2 s, all at the same moment. When a block met that, 11% of calls took over 10 ms,
against 2% in other blocks. The bare blocks came exactly 2 s apart, and so never met it. Their intervals now vary like the ledger's, and the bare p99 stayed at 5 ms.

**That a bystander only watches.** We restarted a fleet with every shard moved to a new owner, so all old history came from the archive. With the 18,000 requests/s stopped,
the bystander's 400 still kept all 40 replicas full, since it sent each slow request again every 100 ms. It now waits for a second.
