# The Raft library, and what had to be built around it

We use MicroRaft, because its threads, clock and store can all be handed in, and add the log file, the timers and recovery ourselves.

## The problem

The coordinator needs a replicated log that fails over in well under a lease (1.2 s), confirms leadership for thousands of
renewals a second, and survives a member coming back with an empty or old disk. No library does the last.

## Options

Throw-away trials before the project began, with three processes and an fsynced log on a shared host:

| | SOFAJRaft 1.4.1 | MicroRaft 0.9 | Ratis 3.3.0 |
| --- | --- | --- | --- |
| Commit p50, ms | 1.0-2.6 | 0.7-0.9 | 2.3-5.3 |
| Failover after kill -9, ms | 535 | 340 | 578 |
| Stale "linearizable" reads on a resumed leader | 0 of 36 | 0 of 36 | 9 of 28 |
| Votes from an old disk, and loses commits | yes | yes | yes |
| Brings log, transport and TLS | yes | no | yes |

Ratis was out on its stale reads. Our first design preferred SOFAJRaft because it is complete. We took MicroRaft
because it is not: with our own transport there is one TLS stack and no Hessian, second Netty or second RocksDB; we decide
when a member starts to vote; and executor, clock, store and randomness are all injected, so the real library runs in a
seeded simulation. The price is the package `coordinator.raft`, in which 260 lines only convert messages to plain records.

## What reading its source changed

| Found in MicroRaft | Consequence | What we do |
| --- | --- | --- |
| It fsyncs on the thread that sends and answers heartbeats | A 300 ms fsync, ordinary on a disk shared with imports, looks like death; two slow followers depose a healthy leader | A second thread sends *pulses*, injected at the far end as empty appends. They stop when the log's thread has been stuck for 400 ms, so a stuck leader still gives way |
| Its linearizable query rides on appends, one in flight for each follower | Every renewal would queue behind the fsync of each tip | Probes of our own, answered from the volatile term on the thread that reads them |
| Heartbeat settings are whole seconds | Failover of seconds | Its "second" is a 25 ms tick. The clock advances at most two ticks between tasks, so a member that was starved does not blame the leader |
| One scale for all timers would resend after 25 ms, and drop the reply to the earlier send | A snapshot would never install over a longer round trip | Millisecond timers are scaled by 5 only, and election timers are ours |
| A new term and the vote in it are two fsyncs | Elections twice as slow | The flush is put off until the next message leaves |
| A follower's position is found one entry at a time | A new leader needs a round trip for each missing entry | The answer to a pulse carries the follower's commit index, which the leader takes as a match |
| It refuses proposals when many are pending, and logs and skips exceptions from the state machine and the transport | A gap among a term's proposals; a silent divergence | One entry in flight, with later commands batched behind it; our callbacks stop the process themselves |

## What the simulation changed

`FailoverTest`, three members, 101 seeds, 1 ms syncs; simulated milliseconds until another member leads, as median (worst):

| The leader is | First version | With jittered ticks and `VoteBackoff` |
| --- | --- | --- |
| silent | 339 (533) | 263 (356) |
| killed, so that its sockets close | 91 (188) | 16 (103) |
| stuck on its disk | 721 (933) | 659 (747) |
| unable to hear | 573 (663) | 502 (703) |
| handing over | 7 (38) | 7 (12) |
| silent, and every sync takes 500 ms | no leader after 20 s | elects on all 20 seeds |

Wrong guess: that followers' timers would be out of phase by themselves. Recovery releases all members at the same instant,
so they timed out together and split nearly every vote. MicroRaft also lets a member stand right after it has backed
another, so the window for a split was a whole fsync, not a round trip.

Two rules of our own then caused elections on a disk that was slow for everyone. The leader counted as stuck during a
snapshot, which syncs more than once; the limit now grows with its usual sync time. And a leader with a slow disk hands over
to a follower with a quicker one, but we compared the best of three recent syncs on both sides, and the followers' best
dated from before the slowdown. The heir is now judged by its worst.

A closed socket from the leader skips the timeout. It is only a hint, since a pre-vote still needs a majority that has lost
the leader too.

Two followers whose pre-votes crossed still backed each other, and a seed in which that happened twice running broke the
limit of a second. Now only the one whose name comes first is answered. With three members, the worst of 101 seeds fell from 387 to
287 ms for a silent leader, and from 206 to 35 ms for a killed one.

## Slow links

A leader whose delay rose by 50 ms every 250 ms never fell silent, so it kept its place while every read was refused. And with 150 ms
each way between all nodes, a new leader stepped down before its followers' first answers came. Both needed a measured round trip.

| Option | Result |
| --- | --- |
| Count only quick replies to probes | On paper: it deposes the leader of nodes that are all far apart, too. |
| The leader measures, and hands over | On paper: its request must cross the link that is full. |
| A follower ignores a leader that is far from it | On paper: one slow link would leave that follower behind for ever. |
| **Followers ignore a leader that a majority finds far slower than each other** | Built. It needs nothing from the leader, and one slow link changes nothing. |

Wrong guess: that answered pings would be enough to measure by. Behind a full link the queue grows faster than the answers come, and
one seed of twenty took over 2.5 s. Pings that are still open now count as a lower bound. Time-outs grow by the round trip to a
quorum; MicroRaft's silence is a fixed setting, so we slow its clock instead. `SlowLinksTest` keeps a leader at up to 400 ms each way.

With real processes (`SlowLinksIT`, one run), another node led 2.3 and 2.7 s after the delay began to rise. With 200 ms added each way
at once, the first new tip took 5.7 s and later ones 1.5 s each. A sudden jump still costs an election, since for its first 250 ms it
cannot be told from a cut.

## The log file

One file: each sync appends one checksummed frame, and each snapshot (every 256 entries) rewrites the file. Segments
would avoid the rewrite, but the state is small and a rewrite is atomic. One frame for each sync matters: a power loss may
persist a later page and not an earlier one, so with a frame for each entry a sound frame after a bad one would prove
nothing. As it is, it proves damage, and the member then vouches for nothing until it has recovered.
