# Recovering a coordinator whose disk is empty or old

## The problem

Raft assumes that a disk keeps its promises. Ours may come back wiped or restored from a backup. If an entry is on A and B
only, A dies, and B forgets it, then B and the lagging C elect a leader and the tip moves back. All three libraries that we
tried did exactly that. `RecoveryTest.withoutRecoveryThatMajorityLosesCommits` shows it on today's code with the check
bypassed. An old disk cannot be recognised from the inside, so every start has to be treated as one.

## Options

These were weighed on paper, against MicroRaft's source; only the last was built.

1. **Start Raft with votes withheld until caught up.** MicroRaft's leader never lowers a follower's match index, so it never
   resends what the follower once acknowledged. And after a restart of everything there is no leader to catch up from.
2. **Rejoin under a new identity, by a membership change.** Sound, but it needs a quorum without the member, so a whole
   cluster could never restart. An old disk also has an old idea of who the members are.
3. **Recover before Raft starts.** Ask the peers, take the most up-to-date log whole, and start with the vote in the highest
   term spent. The state is small, so copying it costs little. A live leader's match index is true again, because its own log
   was copied. Starting peers can answer too, so any order of restarts works.

## The rule

A member needs answers from intact logs that are a majority *without it*: two of three, three of five. With three members
that is everyone, and nothing more is needed. With five, one peer may be unheard, and it may be holding a promise that the
lost disk gave:

- **An acknowledgement.** An unheard leader has it for entry X, and gets a second from a witness just after that witness
  answered. X commits on a quorum of which one has forgotten it. So if neither everyone nor the leader of the highest term has
  answered after 2 s, the witnesses are moved to a later term, and only their answers from there count. It costs one election,
  in a case where the leader is usually gone anyway.
- **A vote.** We first thought that spending the vote in the highest term seen, or the one after, was enough. It is not: a
  candidate retries in ever higher terms without a new pre-vote, so it and the lost member may have been any number of terms
  ahead. Hence the tickets in `Postbox`: a witness ignores requests for votes that were made before it answered.

The second needs so narrow an interleaving that we do not count on random faults to find it; both have scripted tests.

## Where we are stricter than the starting design

It counted every starting peer. We do not count one whose log is missing or damaged until that one has recovered itself. With
two of three wiped, the survivor may be the one that lagged, and nothing can tell. The cluster then waits and says for whom,
and `tipfleet members write-off` is the operator's word to go on. One wiped disk during a restart of everything still needs no
operator: the wiped member recovers from the other two, and then vouches for them.

What remains: two disks that are *old* at the same time cannot be told from good ones. Three members can then lose commits.
Five lose none if all answer within the 2 s. The replicas are the second line: see [tips-from-replicas.md](tips-from-replicas.md).

## Replacing a machine without changing the membership

Since an empty disk can recover, a replacement is just the same seat at another address. Raft's membership never changes,
which removes its most delicate part and keeps "a majority" meaning one thing to an old disk. The move spreads by gossip, not
through the log, so it works while there is no quorum, which is when it is needed. It is safe because nodes answer only by
dialling a seat's address: the newcomer recovers only once a majority talks to it, and so no longer to its predecessor.

The cost: a cluster cannot grow from three to five. The data folder's label names the seats, and a node with other seats
refuses to start.

## A full disk

A node used to exit when a write failed, since after a failed fsync nobody knows what the file holds. That is safe, but `up`
restarts nothing, a supervisor would loop, and a node that is down cannot say why. It also cannot vouch for a peer, so in a
cluster of three one full disk and one restart meant no quorum.

Retrying the write in place was rejected: MicroRaft stops for good after some failed flushes and carries on after others.
Recovery already assumes that a disk has forgotten its promises. So the member drops its MicroRaft node, reads the file again
and goes back to recovery, which ends in writing the whole log to a new file. That write is also the test for room, and as it
needs more than an append does, a nearly full disk does not flap. With a real full tmpfs, under `tipfleet chaos`, one leader
and then two nodes at once stepped aside and returned with no promise broken. `RandomFaultsTest` now fills disks too, with torn
appends: 500 seeds at each size lost nothing.

## Evidence

`RandomFaultsTest` runs the real MicroRaft under crashes with torn writes, pauses, one-way cuts, loss, delays of up to 2 s,
slow disks, hand-overs, restarts of everything, and one wiped, old or bit-flipped disk at a time. 10,000 seeds at each of 1,
3 and 5 members lost no commit, confirmed no stale read, and resumed progress. With recovery bypassed in the simulated
network, the same test reports a replaced commit.

An earlier run stalled on one seed of 1,000. The simulator had taken a member as recovered while its write was still in
flight, and damaged a second disk; the cluster was rightly waiting for an operator.
