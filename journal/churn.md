# Many replicas leaving and coming

Outcome: on 40 real machines with seven copies, killing 60% for 20 s no longer fails a request.

## The problem

At [400 replicas](proof-at-400.md), killing 60% for 20 s failed 22% of requests, with tip lag at 11 s and no recovery in three minutes. Replacing
a tenth failed 9,081. Nobody had traced either.

All runs below had 40 one-core replicas at 450 requests/s each, two gateways, 25 MB blocks with forks, SeaweedFS on seven one-core hosts, and
five to seven minutes of history. Each host logged its threads' processor time and its metrics every 3 s. Each row is one run.

Forty replicas keep two copies, so losing 60% leaves 36% of shards with no owner. Four hundred keep eight, and leave 1.7%. To get that on 40, some
builds had cells of 5 replicas in place of 50. That gave seven copies and 1.7% too, but each replica cuts ten times the share that it would among 400.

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

