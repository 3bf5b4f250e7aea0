# A starved gateway

**Outcome:** a gateway times its own queues. While they stay long it bounds them by refusing, and turns unready if the other gateways keep up. Two bugs that made its delays worse are fixed.
**P3 still breaks** at a gateway that gets about as many requests as it could refuse. The real hosts' failure of 2% was not reproduced, and none of this has run on real hosts.

## The problem

[Two of five losses of a zone](three-zones-and-a-cell.md) failed 2% of the requests beside starved gateways, and a few refusals took just over 2 s.

The rig had three gateways, two replicas and the clients on four cores of a busy machine, with only the quick compiler. Clients sent 4,500 requests/s, of which 30% read an archive 25 ms away, and asked again after 250 ms.
A gateway used about 0.65 of a core for its part, and one then got a quota. The machine's speed varied widely between runs.

## What we found

| Finding | Evidence | Change |
| --- | --- | --- |
| A balancer that counts open requests copes by itself | With 0.14 of a core: p99 298 ms, and no refusal. Over a young ledger, the load client gave such a gateway 8% of the requests. On real hosts, one that lost 42% of its time got half as many as the others | None |
| Nothing bounded the queues of the hub and of the archive's loops. The port refused only after its own sockets had been 0.5 s behind for a second | With a balancer that draws at random, thousands of replies took over 2 s | Laps |
| Deadlines were looked at in every fifth sweep, and a starved hub seldom sweeps | In the simulation, refusals took 3.1 s with a sweep every 300 ms | By time: under 2 s |
| A hub that had not read its sockets took its replicas for silent. Such retries are free, and go to other zones | 95 to 609 retries in 10 s at a starved gateway | Silence ends at the loop's last poll: none |
| The load client spent its budget on slow requests, which had an attempt open, so that refused ones failed | In an overload of real hosts: 987,000 slow, 163,000 refused, 315,000 retries and 81,000 failed | Its reserve is for requests with no open attempt. This was not timed |

## Shedding early was wrong

We first refused as soon as laps took 100 ms, and aimed at 50. But half of a refusal is the kernel's, and large batches make answers cheap, so a refusal costs most of what an answer does. It also costs the same two packets.
These are single runs of 10 s, in which all three gateways had 0.22 of a core.

| | Answers a second | Of those, within 300 ms | Failed by the end |
| --- | --- | --- | --- |
| Before | 3,800 | 1,660 | 5.6% |
| Aiming at 50 ms | 2,390 | 1,920 | 28% |
| **Aiming at 200 ms,** twice | 3,940; 3,390 | 3,100; 1,940 | 12%; 15% |

So shedding only bounds the wait, and it fails requests sooner than a queue does. What moves load is readiness. A gateway cannot decide that alone, since in an overload of the whole fleet all would leave together.
The coordinator already hears every gateway, and lets at most a fifth stand aside.

## One starved gateway, behind a random balancer with health checks

But for the first row, the builds took turns, with gateways that had just started. No request failed. Each cell has the p99 in ms, and the replies that took over 2 s.

| Its quota | Before | Now |
| --- | --- | --- |
| 0.14 of a core, on a quieter machine and an earlier form of the change | 338; 3,069 | 289; none |
| 0.14, three times | 1,598; 1,816. 1,267; 4,133. 1,510; 3,749 | 297; 658. 1,316; 2,501. 298; 1,650 |
| 0.24, twice | 1,748; 1,076. 297; none | 1,272; 200. **594; 1,611** |

The last run was worse than its partner, and we did not find out why. We suspect the clients' new connections, since each slow request opens another, and accepting one costs more than an answer.

## Lists of a part of the fleet

Such gateways were not counted. Now all are, and one with a short list reports no rate, so that it takes no cells from the others. It uses so much of its list that replicas have 12 loaded links on average.
A line for each distinct list would be exact for equal lists, and no bound at all for overlapping ones.

## Not changed

A surge can still make a replica late with a block that needs most of its core. To stay within the grace, queries would have to get about a fifth of the core during every import of an overload. By calculation that costs the p99 of a zone's loss, so it was not built.
