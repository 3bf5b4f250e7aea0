# One hub for each gateway

**Outcome:** one thread has a gateway's links, and load keeps calls in their cell. In the simulation, three times the capacity gets 0.83 to 0.88 of it answered within 300 ms, and calm returns in 2 s.
With real processes on starved replicas it was only 0.24 to 0.30, against a goal of 0.8. On fast cores a gateway costs 5 to 25% more for each request. The goal of half as many constants was missed.

## The problem

Each thread of a gateway had its own links, so a replica of a large fleet had 90. Their packets filled its core, and calls that spilled to other zones under load added more.
Forty-five small replicas failed 41% of their requests when a zone was lost. Routing had over ten preferences, and needed a Netty loop, so no simulation ran it.

## The design

`Hub` runs a pure `Forwarder`. Clients' threads hand it calls in batches, and get outcomes back with the generation that proved them. The cache keeps the arrays that came from the links, so no body is copied between threads.

One estimate of a new call's wait replaced warmth, the three states of the pool and most preferences. It is the link's last delay, plus the calls ahead as a part of the window's 50 ms.
Probes and gaps between hedges went too. All attempts share one delay, so a plain queue has the next to be late, and the timer cannot be set too far ahead.

## What the simulation showed

`SimulatedOverloadTest` runs the product's forwarders, shares, windows, slots and link clocks. Its replicas are one core each, with 0.35 ms for a frame, 0.65 ms for a mean call, and imports that take a quarter.
Clients ask again after 250 ms, twice at most. Capacity leaves out the frames, so it is an upper bound. *Timely* answers came within 300 ms of their own attempt, and were still needed. Each figure is one seed, and the rows are of several stages of the code.

| Rule | Without it | With it |
| --- | --- | --- |
| A stall must outlast twice the link's last frame. Load rises from 0.3 to 0.6 of capacity, with 6 gateways | 3% hedged; p99 178 ms | none; 89 ms |
| The same with 30 gateways | 24% hedged, and an overload | none; 108 ms |
| Slices, with 30 gateways for a cell: timely answers in 10 s at three times the capacity | 0.53, and the overload outlasts the surge | 0.83 |
| The same with 90 | 0.40, likewise | 0.83 |
| Another replica takes a slow owner's calls. One in ten has half its speed | p99 458 ms, and failures | 99 ms; 75 with none slow |
| The same at 0.3 of the speed | 578 ms, and failures | 111 ms |
| A replica that refuses everything is passed over for 1 s, and not 100 ms. A whole zone refuses | 11% retried, which is over the budget | 7% |
| A replica's overflow may leave its cell in its first minute. A zone returns at 0.4 of its speed | over 1% failed | none; p99 279 ms |
| Waiting calls move to replicas that get room. A burst meets a replica that has nearly stopped | 47 of 1,387 refused | none |
| The hedges' delay stretches. Each replica stalls for 30 ms four times a second | 8.6% hedged; p99 169 ms | 0.1%; 114 ms |

With six gateways for a cell the timely answers were 0.88 of capacity: about 0.57 in the first 2 s, while queues still serve the oldest first, and 0.95 after that. The longest wait for a refusal was 1.01 s.
When a zone fell silent, its calls were answered within 100 ms by hedges, and within 250 ms with the budget empty.

Slices cost something in calm, since owners outside them are replaced by the archive: with 90 gateways at 0.3 of capacity, the p99 was 116 ms against 40.

**Wrong guesses.**

- That the stretch was a second budget which could go. The row for it says no. In that run, no hedges at all gave the same p99 as the stretch did, since most slow calls there also wait for the archive.
- That hedging only to a replica with room would end hedging under load. The median follows load slowly, and each gateway has 2,000 hedges saved. Also asking that the target be quicker than the call's age changed little.
- That an owner's lead matters. 8 ms gave the same results as 20.

## What real machines showed, and the simulation did not

Forty-five small replicas ran the first version twice, and stayed overloaded both times.

| Fault | Why the simulation missed it | Fix |
| --- | --- | --- |
| In a fleet that had just started, 45% of the bytes crossed zones | Its replicas serve frames in order. Real ones serve links in turn, so a spare link is quick on a full host | A receipt says whether the host is full, and overflow goes only to one that is not |
| Behind gateways with no archive, calls piled up to their deadline | Its needs cost a replica nothing while they wait. A replica's own rounds do, after they have left the window | `OwnRounds` |
| A full archive fed itself, through hedges and retries of calls that waited for the gateway | Its archive is never full | Neither happens to such a call |
| Sweeps over waiting calls took 38% of the hub | Its gateways take no time | They look every 50 ms, unless the replica has stalled. A call waits 100 ms for the budget, and not 1 s |
| Polls were 5,100 packets a second | The same | They keep half a median call apart, up to 4 ms |

Only `OwnRounds` was measured alone, on one machine: three replicas with 0.3 of a core and packets of 125 µs, and six gateways. Two calls in five read an archive 25 ms away. These are single runs.

| A surge of 4,000 requests/s for 10 s, and then 700 | Answered within 300 ms, a second | Calm again |
| --- | --- | --- |
| Replicas read the archive, with no limit | 219 | not in 12 s |
| With `OwnRounds` | 2,659 | after 6 s |
| Gateways read the archive | 3,965, which is all | never lost |

## A true overload with real processes

The same rig had 0.15 of a core for each replica, gateways that read the archive, and 6,000 requests/s. It answered 3,900 to 5,400 attempts a second, and clients' repeats made the load over three times that.
No reply took over 1.8 s, and an earlier surge of 5,000 was over within 6 s. But most answers were late. Variants took turns on one fleet, for 7 s each, on a busy machine.

| In a lasting overload | Timely answers, over all answers |
| --- | --- |
| The product | 0.29, 0.25, 0.30, 0.24 |
| Half of the window | 0.35, 0.38 |
| A third of it | 0.46 |
| Refusals after 50 ms, and six for each start | 0.35, 0.37 |
| That, and half of the window | 0.53 |

A call with needs passes its replica two or three times, and each pass waits for the full windows of all links. At that quota, replicas also seem to fall silent for 150 ms often: gateways retried thousands of calls that no replica had refused.
Half of the window with refusals after 50 ms lowered the simulation's figures, from 0.88 to 0.82 and from 0.84 to 0.75, since frames get smaller. So neither was kept. Real small hosts should decide.
A better lever may be to have a replica run the calls whose needs are met before new ones, and reply for them at once.

## What the hub costs on fast cores

A gateway with two client threads had three cores, in front of three replicas. It took turns with release 0.8.0, three times, on a busy machine. This was before polls were spaced.

| | 0.8.0: gateway, µs a request | Hub | 0.8.0: replicas | Hub |
| --- | --- | --- | --- | --- |
| Standard mix, 3,000 requests/s | 119, 114, 118 | 125, 131, 161 | 102, 85, 79 | 112, 85, 81 |
| Standard mix, 10,000 | 66, 62, 71 | 72, 69, 67 | 52, 73, 53 | 47, 78, 40 |
| A flood of uncached balances | 18.2, 18.2, 19.0 | 22.5, 23.5, 22.5 | 11.8, 10.5, 11.9 | 11.0, 12.1, 14.8 |

The flood gave 83,000 to 92,000 answers a second before, and 80,000 to 85,000 with the hub, whose thread was then two thirds busy. Cache hits rose from 40% to 44%.
The hub's profile is flat, and its largest parts are the first touches of what another core wrote. The rest is one more thread that wakes. So the hand-off is not free, as a trial with three threads had suggested.

A larger gateway needs several hubs, each with a part of the cell or of the keys. `Forwarder` has no shared state, and a `HubBackend` would choose among them.

## A gateway that restarts under load

One core carried 10,000 requests/s from clients that give up after 250 ms and connect again. After a restart it gave no reply for over 20 s, since every connection that it accepted was already closed.
`ConnectionFlood` refuses the listener's queue without making channels. Refusals then came within 2 s of listening, and failures ended after about 12 s, with no trained cache. The goal was 10.
Leaving the optimising compiler its full priority did not help: 12 and 16 s.

## What is left

- The gateway and its queue have 50 numeric constants, against 45 and five that moved here from the link.
- `OwnRounds` is a smaller form of a limit that had just been deleted. It leaves out rounds that a gateway declines.
- A zone that is slow for longer than a minute, or gets most of the clients, refuses calls while others are idle. With the flag for a full host, overflow could be allowed at any age. That is untried on real machines.
