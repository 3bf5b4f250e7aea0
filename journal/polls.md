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

## A wrong guess

I expected a failed poll to need no further effect. `ForksIT` then found `/health/ready` saying 200 for most of a second while every query was refused, because the lease was still
running. A failed poll now makes the replica unready until its next grant. At first it ended the lease, but then one slow direct read made a replica refuse its gateways too,
which happened hundreds of times in an overloaded swarm of 400.
