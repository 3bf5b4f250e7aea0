# Quick and merged polls

The wait for the next poll was two fifths of a gateway's median wait, since polls were at least 1 ms apart. And a node's budget was shared among all fronts,
so the p99 wait for a proof was 12 to 19 ms with 100 gateways, and 22 to 75 ms with 400 replicas that were asked directly.

## One poll

| Option | Outcome |
| --- | --- |
| [Tip leases](leases.md) | They hid the poll, but [two frozen machines gave older answers](bugs/tip/frozen-host-older-answer.md). Deleted |
| Polls 250 µs apart, in CBOR | In a trial the median fell by a fifth, and the nodes' cost rose by 80% |
| A datagram with an HMAC | A prototype cost a node 28 µs against 86. But it needs its own keys, replay rule and retries, and UDP through every firewall |
| **Nine bytes on the present link, sent as soon as none is out** | Chosen. TLS already authenticates them and stops replays |

Nodes of 0.6.0 stay silent after a start until they have seen a peer's clock run, so the long form of a reply still has a reading.

## Many fronts

| Option | Outcome |
| --- | --- |
| More nodes or cores | Every poll goes to most nodes, so more nodes gain nothing |
| One merger in each zone | It would have 133 fronts, and so a third of the node's problem |
| Gateways merge for each other | They have no port for the fleet, and no roster |
| Merge when the nodes ask for a wide spacing | Merging narrows it, so fronts would swing to and fro |
| **√n replicas merge, once a node has over 32 links of one kind** | Chosen |

`MergedPollModel` came first. It has 3.8 million states, with no clock, and messages that may arrive at any time and any number of times. Each of four planted mistakes gives an older answer in it.

Pacing used to count the fronts that had polled, and so had to count gateways and replicas apart. A merger is both. Now the spacing follows the measured load, on each loop.

A fixed 20 ms before a front goes round its merger was a mistake. Once 400 fronts poll the nodes, the spacing is wider than that, so every merger looks late and nobody comes back. A merger now passes its own spacing on.

## Figures

`PollBenchmark` ran three real nodes under TLS, and all the fronts in one more process, together on four cores of a busy machine. Each cell is one run, with the range of its last three or four windows of 10 s.
Every row has 10,000 requests a second in all, since those cores carry no more. That is far below a real fleet's rate.

| Fronts | Before: p50; p99, ms | After | Cores of the busiest node | Of all fronts |
| --- | --- | --- | --- | --- |
| One gateway, so no merger | 0.8; 1.5 | 0.2; 1.1 to 1.2 | 0.16, then 0.31 | 0.3, then 0.6 |
| 100 gateways | 3.7 to 5.2; 12 to 13 | 0.4 to 0.6; 3.1 to 6.0 | 0.4, then 0.4 | 0.9, then 1.2 |
| 400 replicas | 3.0 to 5.3; 26 to 30 | 0.7; 4.1 to 5.0 | 0.4, then 0.4 | 1.1, then 1.7 |

The shorter wait costs processor time: a front whose core is not full polls several times as often. With many fronts the leader now takes as much as a follower, where it took a tenth of a core.

The worse runs:

- 400 cold fronts that all began at once had two fifths of their first 10 s refused, before and after. Afterwards the backlog also spoiled the second window.
- The last row's fronts had four threads after the change, and all others two. With two, their loops fell behind and waits were seconds, in three windows of four.
- 100 gateways with 30,000 requests a second had a p99 of 10 to 20 ms before, and 21 to 60 after, with the median down from 5 to 1.5. The fronts' two threads were then four fifths busy.

There the mergers share a thread with their fronts. I take that for the cause, but only a larger machine can show it.

## A bare majority, and a thread for polls

On real machines with five nodes, polls were 9,300 of a gateway's 26,000 packets a second. A front asked every follower, and the leader once a millisecond. It now asks the quickest majority of followers, and the next run there had 5,200.
The price is that a node's stall delays the polls of the next 3 ms. What counts as a proof is unchanged, and the models already let any message be lost.

`PollBenchmark` now has five nodes, 400 replicas that renew, and blocks. It ends by silencing a zone with its mergers, the leader and another node. Every proof then needs the new leader, whose loop also wrote to each replica.
These are single runs with six gateways at 300 requests a second each, on four cores. No request was refused.

| Wait for a proof, p99; longest | Calm | The 10 s of the loss | The next 10 s |
| --- | --- | --- | --- |
| Polls on the leader's loop | 3.4; 10 ms | 13.8; 43 ms | 6.2; 18 ms |
| On a loop of their own | 3.3; 9 ms | 6.2; 23 ms | 2.2; 9 ms |

So proofs do not stop for the election. They would if the leader fell silent after only some of the three survivors had heard of a tip's start. No run hit that moment; the wait would be an election's 240 to 420 ms.

Merging now begins at 65 fronts, and not 33. That is by calculation: a one-core cloud machine carried 6,500 packets a second, and a merger for five busy gateways would need over twice that. Mergers on such machines have not been tried.

**The worse tail on a full machine was at least partly the rig.** A late thread took only one of a front's due requests on each turn, so at real rates its backlog grew to a minute. With that mended, 100 gateways at 1,800 requests a second had a p99 of 53 to 70 ms
on four full cores, and 106 ms in the loss. The threads alone were 20 to 27 ms late, so the goal of 5 ms needs a larger machine to judge.

On 32 idle cores, at `d7d2ca95` and real rates, three runs with 100 gateways had a p99 of 6.0 to 6.8 ms (on a noisy host), 3.4 and 3.7. Three with 400 replicas had 4.8 to 6.1 ms. No request was refused. Those runs ended before the zone's loss.

## Links of dead gateways

A node counted its open links, and a silent one stays open for 105 s. By that code, replacing 16 of 48 gateways gave 69 fronts with the nodes' own, and began merging just as a zone returned.
Quicker pings would cost every replica packets, and a higher threshold only moves the edge. Now only fronts heard in the last 3 s can start merging.
