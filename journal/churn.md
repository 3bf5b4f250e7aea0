# Many replicas leaving and coming

Outcome: on 40 real machines with seven copies, which stand in for 400, losing 60% at once fails no request, and the worst p99 is 154 ms against a
target of 300. With the two copies that 40 replicas really keep, it still fails some for 5 s, and the tip can stand for 18 s.

## The problem

At [400 replicas](proof-at-400.md), killing 60% for 20 s failed 22% of requests, with tip lag at 11 s and no recovery in three minutes. Replacing
a tenth failed 9,081. Nobody had traced either.

All runs below had 40 one-core replicas at 450 requests/s each, two gateways, 25 MB blocks with forks, SeaweedFS on seven one-core hosts, and
up to eight minutes of history. Each host logged its threads' processor time and its metrics every 3 s. Each row is one run.

Forty replicas keep two copies, so losing 60% leaves 36% of shards with no owner. Four hundred keep eight, and leave 1.7%. To get that on 40, some
builds had cells of 5 replicas in place of 50. That gave seven copies and 1.7% too, but each replica cuts about ten times the share that it would among 400.

## What the trace showed

`820f95a`, with 60% killed for 20 s:

| | Before | While they were dead | While they caught up |
| --- | --- | --- | --- |
| A survivor's host, busy | 44% | 89 to 98% | 75 to 83% |
| Its query thread | 4% | 10% | 9% |
| Its reads of the archive, a second | 0 | 133 to 163 | 0 |
| What it sent, MB/s | 11 | 17 | 39 to 47 |
| An archive host, busy | 8% | 79 to 91% | 51 to 70% |

1. **The failures were ownerless shards.** Their searches filled the archive, which gave 2,300 small reads a second in all. Nobody downloaded
   those shards, since dead replicas stayed owners for 30 s, and nobody cut them.
2. **Queries are a small part of a survivor's load.** Packets are the large one: about 40% of the core goes to the kernel and the tunnel, and the
   hypervisor takes 20% more. No thread's priority reaches those.
3. **A replica that was behind threw away the blocks that were pushed to it**, and fetched them again later. So it gained on the ledger only with
   what it pulled beyond 12 MB/s, and its sources paid twice.
4. **A new replica downloaded its window twice.** After 4 s with no whole block it raced the archive against its peers for the same blocks. The
   archive won, so the peers went on looking silent.
5. **A new process kept its core full for 25 to 94 s**, with [its warm-up](starting-without-a-rehearsal.md), and was benched again and again.

The same first cause has a state that feeds itself. A fleet that was restarted with most shares missing stayed at 30% refused for four minutes:
searches filled the archive's queues and the cores, so the downloads that would have ended them got 2 MB/s or less.

## Owners

Copies that replicas which stayed must download, counted by running `Owners` on 1,024 shards:

| Among 400 | Rendezvous with a cap on each rank | Cells (**chosen**) |
| --- | --- | --- |
| One leaves | 53, on 52 replicas, and 8 copies become 7 | 19, on 16 |
| A tenth joins | 281 | 0 |
| The tenth that they replace is given up | 1,004 | 711 |
| 60% are given up | 514, for 3 copies | 1,775, for 4 |
| Shards that then have no owner with their data | 16 | 31 |
| Most shards on one replica; most as first owner | 24; 3 | 37; 4 |

We had guessed that the cap's cascade was the main cause. It moved only 1.8 times the least. Cells won for another reason: each has an owner of every
shard, so a [gateway](gateway-shares.md) with two cells needs no hop, where a random quarter of the fleet lacked a tenth of the shards. They cost more
when a fleet halves for good, and their late ranks are less even. The cap now only orders a shard's owners, which moves no data while all copies fit.

Two designs were not built. Seats dealt by the coordinator would hand a dead replica's shards to its replacement and move nothing else, but put
ownership in the log. Having no grace is simpler, but makes 60% of the listed owners empty in the worst second.

## Repair

| Rule | Why |
| --- | --- |
| A shard with no live owner gets a stand-in at once. Benching moves nothing. | A part costs the archive two requests, and a cold search of it four. Moving shards for lateness would add work to a fleet that is late. |
| Parts that queries are reading come at 40 MB/s, and only 4 searches at a time go beside them. | It ends the state that feeds itself. |
| Other downloads wait until the replica serves, are spread over 40 s, and take half of the idle time. | Every replica starts in the same second. The archive gave about 650 MB/s, and the tip's records go there too. |
| A serving source sends old blocks in its idle time, and one that has not served yet at full speed. | With both held to their idle time, replicas that returned together took 27 to 88 s, since none of them has any. |
| A replica that is behind keeps pushed blocks, and the archive takes blocks from the far end of the list. | Findings 3 and 4. |
| A link that is opening is not hedged. | A handshake always outlasts the hedge's 8 ms. |

The gateway changed in the same hour: [shares, a slow start, budgeted retries, and longer pauses for a full core](gateway-shares.md). The runs do not
tell those apart from these.

## Results

One of the two client hosts was short of processor time in all runs but the first, so each wait is given for both clients, and in brackets for the other alone.
No answer was wrong or stale. `tipfleet check` was not run on these, so the time limits of P3 and P4 were not judged.

| Build | Copies | Fault | Failed | Worst 10 s p99, ms | Tip lag p50; longest, s |
| --- | --- | --- | --- | --- | --- |
| `820f95a` | 2 | none | 0 | 37 | 0.86; 1.7 |
| | | a tenth replaced | 0 | 34 | 0.80; 3.5 |
| | | 60% dead for 20 s | **16,487**, until they returned | infinite | 2.7; 5.0 |
| `0ba7902`: stand-ins and pacing | 7 | none | 0 | 93 | 0.90; 1.3 |
| | | a tenth replaced | 0 | 219 (38 in 5 s) | 1.0; 2.2 |
| | | 60% dead for 20 s | 0 | 453 | 4.3; 7.8 |
| `570ef9a`: no rehearsal, pushes kept | 2 | none | 0 | 142 | 0.58; 1.2 |
| | | a tenth replaced | 0 | 214 | 0.75; 1.7 |
| | | 60% dead for 20 s, in a fork of five blocks | **479** | 2,671 | **11; 16** |
| `4b7e8f4` | 7 | none | 0 | 246 (30) | 0.73; 2.6 |
| | | 60% dead for 20 s, before anything was sealed, and their return | 0 | 144 (51) | 1.1; 2.6 |
| | | a tenth lost for good | 0 | 232 (35) | 0.76; 2.1 |
| | | 60% lost for good, and the two minutes after | 0 | 154 (112) | 1.2; 3.8 |

The 9,081 failures of a replaced tenth did not show at 40, before or after. The likely cause is the archive, which 379 replicas asked for their moved shards at once
while 40 fetched their balances and their windows, but that was not seen. A p99 of 25 ms with a tenth lost is missed, as it is here with no fault.

| A start | Target | Measured |
| --- | --- | --- |
| 24 replicas that return together after 20 s serve after | | 16 to 41 s |
| Four new replicas serve after, at `570ef9a` | 50 s | 35, 51, 67 and 68 s |
| They hold their share after | 90 s | not by then; they got 2 MB/s |
| All 40 wiped under load, until the first answers | | 110 s |

Three later changes aim at those, and were not timed on new replicas: no block is fetched twice for having queued, first copies come at 10 MB/s or more,
and balances are not paced when no replica serves. A full disk of 7 GB cannot arrive in 90 s at the 50 MB/s that these machines take.

## What is left

- **Imports do not come first on a full core.** In the run with the fork, the relay's thread got 5% of the core for 9 s, and took 5 to 9 MB/s. It runs at a
  low priority, which a process cannot raise, and holding queries to 40% of the core does nothing when they take 10%. The backlog then drained at the push's pace of 22 MB/s.
- **Replicas that are catching up are leaves in every tree**, so each survivor has ten children in place of four until they serve.
- **Only calculated for 400:** ranking takes 5 ms, and runs only when the set of names changes. The 17 ownerless shards draw about 580 searches a second, and their
  stand-ins each need one download of about 40 MB. Each survivor opens some 20 links to owners in other cells, which these machines may delay by seconds in a fleet that large.
