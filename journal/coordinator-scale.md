# How many replicas one coordinator can lead

## The problem

The targets: a leader under a quarter of a core at 400 to 1,000 replicas, and past 5,000 on two cores, through a mass join, an
election and the loss of a third. `ScaleBenchmark` drives real coordinator processes with real replica sessions over sockets.
[The figures of 0.4.0](figures-of-0.4.0.md#the-coordinator-alone) have the result, and [docs/protocol.md](../docs/protocol.md#checking-and-measuring) has today's commands. At `5b9b689`, the leader of 400 replicas took 0.22 of a core with a block every 2 s.

Everything here is from single runs on a 32-core host at a load average of 17 to 60. A difference of a tenth is noise.

## The first attempt

The CPU target was met at 400 replicas (0.20) and **missed at 1,000 (0.33)**. 5,000 are served in the steady state, but a
failover at that size drops a third of them for some seconds, so "past 5,000" is **missed** too.

At 1,000 the leader reads 4,600 messages a second and writes 6,000. Its main thread spent 0.12 of a core in the kernel and 0.11
in Java, where no method stood out: Netty's write path was about twice Jackson's encoding. A leader of only 20 replicas used
0.11 in its first minute, on compiling and on Raft's timers. The next gain is fewer messages (a renewal every 300 ms is most
of them), not quicker code.

## What broke, in order

1. **Quorum rounds ran back to back.** The leader now gathers renewals for 15 ms unless a read waits, and ran 14 rounds a
   second at 1,000 replicas. We expected to save 0.08 of a core, and could measure nothing (0.33 before and after): the peers'
   thread was mostly busy with heartbeats. MicroRaft's unchanged heartbeats are now thinned out, which took that thread from
   0.05 to 0.03.
2. **Joining crawled at 100 links a second** beyond 3,000 replicas, and in one run had not finished after a minute. Netty
   accepts 16 connections for each turn of the loop, and a loaded loop turns slowly. It now accepts 256.
3. **One thread saturated at 5,000** (0.87 of a core, half of it system calls).
4. **After an election at 5,000, nobody served for 53 s.** Our reading of the code: once replies are later than the silence
   limit, the leader answers each stale renewal with an announcement, which draws another renewal at once; every timed renewal
   adds one more to those going round, so the overload feeds itself. A renewal now replaces one of the same link that is still
   queued. The next run had everyone serving after 3.6 s, 3 s of which are the benchmark's own wait. The collector and the
   pinning changed in that run too.
5. **Collector pauses of 230 to 540 ms caused elections** at 5,000 on contended cores.

## Choices

| Choice, at 1,000 replicas | Leader's cores | Otherwise | Kept |
| --- | --- | --- | --- |
| Links on the coordinator's own loop | 0.34 | saturates at 5,000 | up to 1,200 links |
| Links spread over two loops | 0.42 | | beyond that (`SpillingLoops`) |
| Serial collector | 0.32 | pauses of up to 110 ms | |
| ZGC | 0.34 | longest safepoint 26 ms, at 5,000 | yes |
| C1 only, against tiered at 0.33 | 0.43 | no quicker after an election | |
| A new leader's first 10 s, cold | 0.55 | longest pause at a tip change 68 ms | |
| The same after `Rehearsal` | 0.38 | 14 ms | yes |
| Renewals 300 ms after the last | 0.34 | pause at a tip change 9.0 ms | yes |
| Renewals at a fixed phase for each replica | 0.54 | 3.2 ms | |

The last was one line in `ReplicaSession.renew`. Replicas all acknowledge a cut at once, and so renew in step afterwards. That
is cheap, since one wake-up serves many, but every round trip is then queued, and the pause at a tip change is the best recent
round trip. Spreading them tightened it and cost 60% more CPU. Then we saw that the benchmark was at fault: its replicas held
each block at the same instant. With imports spread over 150 ms, as real ones are, the reports give tight round trips by
themselves: 4.3 ms at 0.33.

## Past 5,000

At 5,000 a failover now sometimes passed, so we profiled at 6,400, where the benchmark's process has 19,200 of its 20,000
descriptors in use. The kernel took 43% of the leader's samples, and no Java method over 6% of the rest. The counters said more: about 13
messages to each replica for each block, and about three slides. A handover had 125 ms to send 6,400 cuts and read as many
acknowledgements, missed that, and sent everyone an extension, which delayed the acknowledgements further.

| At 6,400, one run each | Messages a block | Steady: lag, p99 pause | The leader is killed |
| --- | --- | --- | --- |
| Before (cores shared a little differently) | about 13 | 943 ms, 435 ms | pauses of 2.4 s; 1,134 serving |
| Before | 14 to 19 | 2,082 ms, 1,725 ms | pauses of 4.8 s |
| The handover's lead time allows for three broadcasts; acknowledgements get no answer | 9.0 | 899 ms, 96 ms | 957 ms; 5,284 serving |
| And a new leader plans sources only once it has heard the fleet | 9.1 | 840 ms, 114 ms | 399 ms; 6,377 serving |
| And it does not take overload for a partition | 9.2 | 852 ms, 30 ms | 39 ms; all serving |

The last step came from logging why leadership moved. In a storm of joins the leader heard under half of its links in 0.6 s,
concluded that it was cut off, and handed the storm to the next node, three times over. It now draws that conclusion only if it
had been hearing nearly all, or hears under a tenth. We cannot credit that step with the whole last row: the host was noisy.

**Still poor:** a join of 5,500 took from 3.4 to 14 s, and in some runs moved the leadership. After a *paused* leader, the
failover itself passed at 5,500 (no pause in one run, 213 ms in another), but some 12 s later both runs lost replicas and changed
leader again. In the one where we measured it, the benchmark's own threads ran 0.9 to 1.0 s late then, so its replicas really were silent, perhaps from
5,500 sockets redialling a full backlog on three cores. We did not prove that; it needs more machines.

In the simulation, dropping the answers seemed to cost three refusals. Over 21 seeds there were 6 with the change and 11 without.

## A paused replica, with real processes

The simulation said that a replica paused in a handover stalls no other. `PausedReplicaBenchmark` disagreed: 111 and 329 reads
were refused by healthy replicas in two runs of 15 trials. Merging starts when the next tip commits, but the old tip is served until
the switch, which slides had put 250 ms away. The gate had dropped its spare pin of the old tip, and when a grant adjusted the
permit, the store could no longer make that snapshot. The simulator's disks have no pins. The gate now keeps the outgoing
snapshot (`GateTest`), and 25 trials refused nothing.

## Wrong guesses

- **That a warm-up at the lowest priority is free.** With `Rehearsal` at nice 19 on saturated cores, a leader was unresponsive
  for over 2 s at start and a join took 32 s. A starved thread can hold class-loading locks and delay safepoints, so it now runs
  at normal priority. We did not isolate the cause: a later run on the same two contended cores also lost its leader.
- **That 50 ms is time enough for an election.** On a busy host, candidates timed out before cold or starved voters had
  answered, and a late one then deposed the winner. The first timeout is now 100 to 200 ms. With all three nodes and a busy
  loop on one core, a run of 70 s had only the one election that we caused.
- **That a leader with a quorum is a useful leader.** One that is cut off from the replicas alone kept the whole fleet refusing.
  Silence cannot tell that from paused replicas, and open links can but take 3.5 s to close, so `Audience` uses silence once in
  30 s and links always.
- **That only the loss of most replicas matters.** A leader that alone had lost the feed, or 45% of the replicas, stayed for ever.
  It now gives way after 2 s to a node with the feed or a twentieth more links, unless it is still gaining links itself.

One run showed leases lapsing for 14 s with no election, while other jobs were saturating the disk that all three logs
shared. We took it for an fsync stalled between cut and grant, but could not confirm it; slow syncs are logged since.
