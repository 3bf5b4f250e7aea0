# Recovering a coordinator whose disks are empty or old

One rule replaced five mechanisms: no node votes from its own disk, and a lost quorum returns as a new Raft group, seeded with the archive's help.

[docs/recovery.md](../docs/recovery.md) states the rule. Below, A, B and C are nodes, and T0 and T1 are successive tips.

## The problem

Raft assumes that a disk keeps its promises. Ours may come back wiped or restored. If an entry is on A and B only, A dies, and B
forgets it, then B and the lagging C elect a leader and the tip moves back. All three [libraries that we tried](raft-library.md) did
that. An old disk cannot be recognised from the inside, so every start has to be treated as one.

Release 0.4.0 had grown five answers, one for each hole that a check found: a starting node compared logs with a majority *without
it*; [seals and inode times](restored-logs.md) guessed at restores; [replicas gave tips back](tips-from-replicas.md); [the feed
vouched for the log](rolled-back-volumes.md); and [half of the replicas had to know of each tip](quorum-of-replicas.md). Together
they guarded against a fault outside the promises, most disks going back unseen, by breaking promises inside them:

- With one node of three dead, a restart of another, disk intact, was a total outage until an operator wrote the first off.
- With three of five replicas dead, the tip never moved.
- After each replica had been replaced once, a restart of everything refused every query.

In the simulator, turning off the last three mechanisms broke 0 of 3,000 seeds of ordinary faults, 0 of 1,000 file restores, 1 of
1,000 volume rollbacks, and 242 of 1,000 rollbacks that took the feed back too. All of that machinery was a search for a witness
that does not go back with the coordinator. The archive, which history needed anyway, is one.

## What cannot be had

A minority of old disks cannot always be survived. In one run C, a replica and the archive are cut off, so the rest must serve T1.
They die, B returns with a disk from before T1, and the cuts heal. A second run is the same, but T1 was never posted and B's disk is
intact. The survivors see the same in both, and must serve T0 in the second. The model finds this in 2,105 states, and the promises
now name the exception.

## Options

| Option | Why it lost |
| --- | --- |
| Start Raft with votes withheld until caught up | MicroRaft's leader never resends what a follower once acknowledged, and after a full restart there is no leader. |
| Rejoin under a new identity, by a membership change | It needs a quorum without the member, so a whole cluster could never restart. |
| Compare logs with a majority of peers, and resume the old group (0.4.0) | Sound with one bad disk, but it needs both peers of three. |
| Catch up from the archive, and resume the old group (our first plan) | A and B commit T1. Before its record lands, B goes back, catches up from the archive and elects C. Even with every term in the archive, the model fails in six steps. Tried on MicroRaft 0.9, it left A on a history of its own. |
| Skip the archive when every node answers | All of them may be old. |
| **Rejoin a running majority, or else found a new group** | Chosen. The old group can never commit again, so nothing has to be reconciled with it. |

The order of the record and the commits was a second choice:

| Order | Result |
| --- | --- |
| **Commit the choice, record it, commit the start** | Safe. Chosen. |
| The same, with the start as a message outside the log | Safe too, in the model. It saves a commit of a few milliseconds, and adds state that Raft does not carry. |
| Commit once, then record | One old disk can lose a served tip while the archive works. |
| Record, then commit once | The record is of an uncommitted entry, and a later term's log that lacks the entry outranks it. |

## Each detail is there because the model fails without it

`ModelCheckTest` prints every counter-example in full.

| Without | What happens |
| --- | --- |
| A key for each record | A late write of T1 hides T2. |
| Comparing by position | A history that was given up has the higher epoch, and wins. |
| The marker | An empty bucket "proves" that there is no newer record. |
| Claims on disk and in the archive | A half-founded generation 3 outranks a later generation 2 that served T1. |
| Listing after the nodes have stopped | The old group serves a tip between the listing and its stop, and the nodes that knew go back. |
| The second round, when there is no archive | C answers, serves T1 with A in another generation, and A goes back and answers too. |
| Nonces | A node that went back joins one generation twice, or rejoins a replaced one on old answers. |
| A seed that keeps its old position | A founding that never got a quorum hides the tips served after it. |
| Silence until a start of the present generation | A seeded node names the tip before one that was served. |
| Silence until the copied log is applied | A and B serve T1. C holds it unapplied and is elected, B restarts and copies C, and the two prove T0. This needs no bad disk, and our first wording had it wrong. |
| Ordered start numbers | With mere nonces, two processes of one name can both rejoin. |

The models treat an election as one step, so five nodes keep 0.4.0's tickets in `PeerSender`: a candidate retries in ever higher terms
without a new pre-vote, so spending a restarted member's vote in the highest term seen is not enough. `VoteCounter` does the same
for a vote from a replaced process.

## What building it added

- **A replica's chain has no log index.** Carrying one through the leader to every replica would have touched each message. Within
  a term, chains compare by their version, so the replica stores only the term. A seed from a chain gets the lowest position of
  that term. We changed the models to match, and they still hold, with up to 13% more states.
- **Start numbers begin at the date.** Counting alone is safe, but not live. Restore B and C from backups while A is down, and they take
  numbers below those that A remembers. When A returns, both would learn of a "later" process and stop for good. The date is not
  needed for safety, and a clock that is behind costs one more round trip.
- **A node listens only to the process at a seat's address.** By the plain rule, a twin started by mistake on another host would
  stop the healthy node, and then never be spoken to itself. Now it is ignored, and prints the command that would move the seat.
  Letting it take the seat by itself was rejected: an old host that reboots would take the seat back.
- **Founders take turns by name.** Any moment to claim is safe, but nodes that start together all claim one number, and each then
  refuses the others. A node also waits 3 s while a majority runs without a leader, since that is usually an election.
- **The two seconds for replicas are always waited.** Skipping them on a clean restart would save most of a founding. But a
  restart that looks clean is exactly what a rollback of every disk looks like.
- **Wrong guess:** that the permission given by `tipfleet restore` could live with the founding. A seed of `RandomFaultsTest` lost it
  to a full disk, and the operator's command did nothing. It now belongs to the process.

## Replacing a machine without changing the membership

Since an empty disk can recover, a replacement is the same seat at another address. Raft's membership never changes, which removes its
most delicate part and keeps "a majority" meaning one thing to an old disk. The move spreads by gossip, so it works while there is no
quorum, which is when it is needed. The cost is that a coordinator cannot grow from three nodes to five.

## A full disk

A node used to exit when a write failed, since after a failed sync nobody knows what the file holds. That is safe, but a supervisor
would loop, and a node that is down cannot say why. Retrying in place was rejected: MicroRaft stops for good after some failed
flushes and carries on after others. So the node leaves its generation and recovers as if it had crashed, once it can write the
whole file anew. That needs more room than an append, so a nearly full disk does not flap.

## Evidence

- **Models.** With three nodes, one block and two foundings, the rule holds in 0.4 to 6.9 million states for each kind of fault; with
  polls in up to 2.4 million; with twins in up to 8.8 million. All 34 flaws of these three models are caught. Seven larger runs,
  with a second term, block or backup and up to 32 million states, hold too. The other large bounds were last run before the change to
  the ranking of chains.
- **The whole fleet, simulated.** `scripts/simulate recoveries 3000` runs the real log under real replica sessions, pollers and leader:
  12,000 runs in four trials, two of them 0.4.0's rollback workloads on default settings, broke no promise. Eight bugs planted in the
  recovery code are caught.
- **The log alone.** `RandomFaultsTest` lost nothing that was owed in 300 seeds at each of its eight settings.
- **Real processes.** [The coordinator's page](#what-recovery-costs) has the costs. Of a restart's 3.4 s, two are the
  wait for replicas, and most of the rest is links being made and the first election.
- **Wrong guess:** that an upgraded fleet could be restored from the archive as soon as its blocks were there. 0.4.0's log keeps only the
  last 64 settled entries, so the order of older blocks is on the replicas' disks alone until their first segment is sealed.
- **A lesson from the planted bugs.** Two of them, a seeded or rejoined node that answers polls too soon, passed 100 seeds at first. The
  wrong answer lasts milliseconds, when replicas are refusing anyway. So the simulator now checks the rule underneath, after every
  task of every node: it never names a tip older than a served one that it named before. That catches them in 4 and 38 seeds of 100.

## What recovery costs

| Measure | Result |
| --- | --- |
| From a post to its first answer, with no time spent importing | 10.5 to 11.9 ms with records in a folder on the same disk; 7.2 to 8.9 ms without |
| All three nodes restart: from when they listen until reads resume | 3.4 s (3.3-3.8) |
| One is dead and another restarts: the same | 3.5 s (3.3-3.7) |

So a record adds about 3 ms to each tip. On a bucket it adds a read, a write and two listings, in three round trips, and never more than 250 ms while every node is up. A request that takes twice as long as usual is sent once more. While the ledger is quiet, the leader makes a listing and two reads every second.

These figures and those below are as of `dbc1841`. They are from three real coordinator processes on loopback, with replicas that store nothing, on a 32-core host
that was busy with other work. `FailoverBenchmark` ran 8 trials of each signal and 3 of the cut. `RecoveryBenchmark` ran three
alternating pairs of 300 tips, whose medians are given, and 5 trials of each restart. The simulated rows are from `FailoverTest`.

| The leader | How it is noticed | Until another leads: median (range) |
| --- | --- | --- |
| gets SIGTERM | It hands over before it exits | 63 ms (46-106) |
| is killed | Its sockets close | 152 ms (109-249) |
| is paused or cut off | 250 ms of silence | 274 ms (241-424) |
| loses most replicas | Another node reaches twice as many | 798 ms (698-942) |
| cannot hear its peers | It steps down, and then falls silent | 0.5 s, simulated |
| is stuck on its disk | Its heartbeats stop after 400 ms in the disk | 0.66 s, simulated |
