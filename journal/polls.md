# Learning the tip by polls

Every read now proves its tip by a poll of the coordinator nodes, so no clock can cause an older answer, and the timed handover is gone.

## The problem

Release 0.4.0 answered under leases, and moved the tip at a scheduled instant when all leases on the old one had ended. That needs every clock to run
within 0.2% of every other. With one replica's or the leader's clocks 20% fast or slow, clients got older blocks. A replica that was paused for 2 s with its
clocks frozen, as a virtual machine is, gave one after 12 of 18 pauses. The other mode, `confirm`, needed no clock, but sent every batch of reads to the leader,
and each election stalled all reads for about half a second.

No front can fix this alone. It may have been frozen and cut off while the tip moved, and cannot tell. So every read needs a round trip to another machine.

## The options

The waits are simulated, for a gateway at 10,000 requests/s over 400 replicas with round trips of 1.5 ms.

| Option | p50 and p99, ms | Outcome |
| --- | --- | --- |
| Leases with a timed handover | 1.51, 4.08 | Wrong with one bad clock |
| Ask two replicas under that handover | | Wrong too: all replicas take the handover's time from the leader's clock |
| Leases timed on two machines' clocks, and no polls | 1.53, 48 | Reads stall while a dead replica's lease is counted out |
| The same, with polls during a handover | 1.53, 4.11 | Safe unless two clocks are wrong, but needs all of the polls' code and more |
| Polls alone | 2.22, 4.14 | **Chosen.** Safe with every clock wrong |

Three looser wordings of the poll failed in the model. Epochs alone cannot be compared, since two generations may give one epoch to different blocks. A seeded
node must be silent until it has applied a start of its own generation. A node that has rejoined must be silent until it has applied as far as it copied, since
holding the log is not enough.

## Why two commits

| Order | Result in the model |
| --- | --- |
| Commit the choice, record it, commit the start | Safe. **Chosen** |
| The same, with the start as a message outside the log | Safe with one more rule. It saves a commit of a few ms, and adds state that Raft does not carry |
| Commit once, then record | One old disk can lose a served tip while the archive works |
| Record, then commit once | Loses a recorded tip with one old disk, since a later term's log outranks the record of an uncommitted entry |

## Decisions made while building it

**A choice is the chain's tip, and is never taken back.** The design let a later choice replace an earlier one. But a new generation must start its seed's
last choice, so replicas would have had to keep chosen blocks apart from served ones, and learn of both. Making the choice the existing `TipMoved` event needed no new
state in the chain. It also means that replicas hear of a tip, and pin it, a whole record and commit before any poll can prove it. The price is that a
block which the ledger abandons in those few milliseconds is still served briefly.

**Versions jump with the generation.** Release 0.4.0 compared marks of chains to notice a copy from a lost history. Now a generation begins at version
`generation << 32`, which counts as a fork, so reports about a lost history are void and no order is used twice. The roster's version does the same.

**The coordinator polls itself.** A publisher that is told of a tip will read next, so `?wait=tip` may answer only when most nodes have *applied* the start. Raft tells
a leader only what they have *stored*. Carrying applied positions in quorum rounds would have been a second proof to get right. The node just runs a front's poller.
The simulator catches the version that announces at the commit.

**A reply to a later poll counts for an earlier one.** It too was given after the earlier poll was sent. So a front keeps only each node's last reply, and polls overlap freely.

**Gateways and replicas are spaced apart.** At first one count of active fronts set the spacing for all. A monitor that asked each of 400 replicas would then have made every
gateway poll only each 20 ms.

**The lease grew from 1.2 s to 1.6 s.** It no longer delays the tip, so its only limit is P3's 2 s, and it now outlasts two elections. It is counted on the ordinary
monotonic clock; the raw clock that was corrected for suspends is gone.

## What polls cost

On loopback, with three replicas, one gateway and a host that was busy with other work, so that the waits are only upper bounds:

| Load | Polls a second at each follower | Median wait |
| --- | --- | --- |
| Gateway, 1,000 requests/s | 650 | 1.0 ms |
| Gateway, 15,000 requests/s | 740 | 2.0 ms |
| Direct, 1,350 requests/s over three replicas | 1,180 | 1.0 ms |
| Direct, 15,000 requests/s | 1,790 | the client itself was starved |

So fifteen times the requests cost the coordinator a seventh more. A replica at 450 requests/s used 15% of a core when asked directly, and 5% for 330 requests/s through the gateway.

On one-core cloud machines, a follower's answering thread took 13 to 15% of a core for 2,100 polls a second. A cached `/v1/tip`, which waits for nothing but its poll, took 2.8 ms at the median
and 7.5 ms at p99, where a bare server took 1.6 and 5.2. Of those reads, 3.5% waited over 5 ms for a stalled follower, the 3 ms of patience and then the leader. So fronts now ask all nodes at once while the nodes have room.

**Spacing by a constant was wrong.** The design's 50 µs for each front allows 20,000 polls a second. That is more than such a machine can answer, and a fraction of what a large one can. Each node
now measures the cost, and asks for the spacing that keeps gateways within 40% of its core. The thread's own time misses what the kernel and an overlay network spend, which is why the share is low.

**At 400 replicas, that share was still too high for two cores.** Eighteen gateways sent each node 7,000 polls a second. The node took 35% of a core, as it was paced to, but the overlay network took
another 38%. The hosts were 66% busy, with 25% stolen, and a poll from an idle gateway took 5.3 ms at the median and 16 to 22 ms at p99. A bare server's p99 was 4 to 5 ms. So the pacing bounds the node's load and
not its host's, and the run was begun again with nodes of four to six cores.

**Pings cost more than idle polls.** Three idle poll links with a ping each second each way were 6 of a replica's 18 control frames a second. They now ping every 30 s, and a link that owes a reply for 3 s is dialled afresh.

**Quorum rounds** ran 45 times a second under 40 replicas, since a renewal waited only 15 ms for company. One that changes nothing now waits 60 ms, which allows at most 17. At 400 replicas on loopback
that made no measurable difference to the leader: 0.227 and 0.225 of a core.

## Leases on two clocks were not built

[They were later](leases.md), in another form.

They would take the poll off most reads. By the figures above, that is worth at most 1.2 ms at the median and 2.3 ms at p99 with a few gateways, and about half the spacing more with many: 18 gateways
on small nodes are spaced by about 2.5 ms. On nodes whose hosts stall, as in that run, it is worth over 10 ms at p99, which makes them the first thing to try next. Against that, each tip would wait for a revocation to reach every replica and come back, a dead replica would hold the tip for a lease, two wrong clocks would again
give old answers, and all of the polls' code would stay. They have not been model-checked together with the recovery rule. Fewer and larger gateways, or faster coordinator nodes, remove the part that grows with the fleet.

## What mutation testing found

PIT made 1,094 mutants of the leader, the log, the poller, the roster and the replica's session. The unit tests, the scripted stories and 60 simulated seeds killed 776. Most survivors only cost time, since a push that is
dropped is repeated by the next grant. These mattered, and now have tests in `CoordinatorTest`, `ReplicaSessionTest` and `TipPollerTest`:

- A new generation wrote no record before its first start.
- Tickets were still handed out for a poll that had been sent.
- A silent feed, or one that lacked a lower block of a whole branch, counted as the second copy.
- Holdings from before a fork still counted, and so did a renewal that a later one had overtaken.
- A leader went on after a later term had begun, or after a snapshot.

The simulator found one bug of its own, at 1,000 replicas. The leader limits how many roster entries it sends each second, and gave that budget to whoever came first in each quorum round. Renewals keep their phase, so the same
65 replicas came late every time, and never got the roster. They now queue for it.

## A wrong guess

I expected a failed poll to need no further effect. `ForksIT` then found `/health/ready` saying 200 for most of a second while every query was refused, because the lease was still
running. A failed poll now makes the replica unready until its next grant. At first it ended the lease, but then one slow direct read made a replica refuse its gateways too,
which happened hundreds of times in an overloaded swarm of 400.
