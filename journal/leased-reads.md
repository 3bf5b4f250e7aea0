# Leased reads and the handover

## The problem

Confirming each read costs a round trip, and load on the coordinator that grows with traffic. A lease removes both, but
the tip must then move every 2 s without two replicas ever answering from different tips.

## Four designs

All four run the production classes in the simulation. The rivals are small edits to the handover, kept in
`Rival.java`, and `scripts/simulate handovers` prints this table. There are 100 blocks for each row, and imports take
only their sync (1 to 30 ms), so the lag is the protocol's own. Round trips are 1.3 to 4 ms.

- `SCHEDULED`: cut every lease at a time F a little ahead, and slide F for whoever is late.
- `NO_CUTS`: log the tip at once, to start when the longest lease ends.
- `STOP_ACKNOWLEDGE_GO`: revoke every lease, wait for all, commit, and grant again.
- `ABORT`: like `SCHEDULED`, but start over when someone is late.

| Design | Fleet of 400 | Tip lag p50 / p99, ms | Reads delayed | Longest wait, ms | Refused |
| --- | --- | --- | --- | --- | --- |
| SCHEDULED | calm | 105 / 112 | 0.165% | 6.2 | 0 |
| SCHEDULED | each pauses 20-200 ms every 10 s | 376 / 587 | 0.189% | 91.2 | 0 |
| SCHEDULED | one dies every 10 s | 104 / 1050 | 0.168% | 6.0 | 0 |
| SCHEDULED | 5 replicas; the leader fails, 1000 times | | invisible 989 times | 473 | 0 |
| NO_CUTS | calm | 1225 / 1241 | 0.225% | 6.6 | 0 |
| NO_CUTS | each pauses 20-200 ms every 10 s | 1308 / 1401 | 0.191% | 185.6 | 0 |
| NO_CUTS | one dies every 10 s | 1226 / 1243 | 0.229% | 6.5 | 0 |
| NO_CUTS | 5 replicas; the leader fails, 1000 times | | invisible 974 times | 671 | 0 |
| STOP_ACKNOWLEDGE_GO | calm | 54 / 58 | 0.629% | 15.8 | 0 |
| STOP_ACKNOWLEDGE_GO | each pauses 20-200 ms every 10 s | 285 / 381 | 6.399% | 492.8 | 0 |
| STOP_ACKNOWLEDGE_GO | one dies every 10 s | 54 / 1058 | 3.765% | 700.4 | 11431 |
| STOP_ACKNOWLEDGE_GO | 5 replicas; the leader fails, 1000 times | | invisible 989 times | 513 | 0 |
| ABORT | calm | 105 / 112 | 0.165% | 6.2 | 0 |
| ABORT | each pauses 20-200 ms every 10 s | 1151 / 7067 | 0.102% | 4.6 | 0 |
| ABORT | one dies every 10 s | 104 / 1060 | 0.161% | 6.2 | 0 |
| ABORT | 5 replicas; the leader fails, 1000 times | | invisible 989 times | 473 | 0 |

`SCHEDULED` was chosen. `NO_CUTS` adds a whole lease to the lag: 1.1 s, where the whole target is 1 s.
`STOP_ACKNOWLEDGE_GO` is 50 ms quicker, but one dead replica stops everyone's reads. `ABORT` seldom finds a moment when
none of 400 is paused, and at 1,000 replicas it misses P4 in 10 of 10 seeds.

The weak spot of `SCHEDULED` is a leader that fails between the cut and the grants. That was 11 of 1,000 failures, with a
wait of at most 473 ms and no refusal. `NO_CUTS` should have no such spot. Its 26 visible failures here probably come from
how I built it: a new leader knows only an upper bound on F, and replicas wait for that.

**A miss:** 0.165% of reads are delayed, by up to 6.2 ms. The target is 0.1% and 5 ms on one machine. The gap cannot be
less than a round trip, and the round trips here are those of separate machines: 2 ms in every 2 s is already 0.1%.

## Times: 1.2 s leases, and silence logged early

Our first design had 1.5 s leases, renewed every 0.5 s, and logged a removal when the lease had ended. A leader that
dies just before that makes its successor wait a whole lease again.

| Option | Longest hold, with a 0.5 s election | Lease left at a failover |
| --- | --- | --- |
| 1.5 s, logged at its end | 3.5 s on paper; as a planted bug it breaks P4 in 26 of 500 seeds | 1.0 s |
| 1.0 s, renewed every 0.25 s, logged at its end | about 2.85 s on paper, for a replica that cannot hear | 0.75 s |
| 1.2 s, renewed every 0.3 s, logged after 0.9 s of silence | 2.6 s on paper; under 2.6 s in all but one of [100,000 seeds](simulation.md) | 0.9 s |

The third was chosen. A removal says how much of the lease is left, and each coordinator node counts that from when it
applies the entry. This turned out simpler than waiting. Leases are tracked apart from membership, so benching needs no
revocation first, and safety never depends on a replica's state. The same idea lets a new leader wait only for what is
left of the last handover, which is usually nothing.

## One message each way

A grant replaces every earlier one, so a cut is just a grant that ends sooner, and an acknowledgement is just a renewal.
Registrations and tips ride on grants. That leaves one sequence number to get right.

Grants carry times on the leader's clock. The replica keeps the tightest bounds on that clock that it has seen, and not
those of the latest message, because the handover's messages are the ones that queue.

## Wrong guesses

- **A drift allowance of 1%** seemed free. With 1,000 sessions on real sockets, on a shared machine, the gap was 7 to
  9 ms at best, about what 2 × 1% of the time between the clock readings and F comes to. The lease clock is one that no time daemon
  slews, so the allowance is now 0.2%, ten times what two crystals need.
- **One quorum round at a time** seemed like enough batching. At 1,000 replicas the rounds ran back to back, over 1,000 a
  second, for about 0.08 of a core. A renewal whose lease has time in hand now waits 15 ms for others.
- **The last replica to acknowledge stalled** for up to 226 ms. Its lease had been cut to an earlier F, and the tip
  committed before its extension was sent. Replicas that confirm, in a mixed fleet, waited for F too. But once the
  handover is committed, the old tip is certain until F, with no lease. Using that (ea0664e) took the longest wait among
  pausing replicas to 91 ms. It also made `NO_CUTS` a fair rival: before, it delayed 1% of reads by up to 233 ms.
- **"Committed" is not "the tip".** The feed's `?wait=tip` and the status both named a tip before F, so a read that
  followed could get the one before. A fault run on real processes found this; the simulation has no such client. Both now
  wait for F.
- **One renewal in flight** made a confirmed read wait for two round trips. With the leader delayed 100 ms each way, 20 to
  50% of reads were refused on real processes. A second renewal now leaves after 50 ms.

## The leader's cost

`scripts/simulate leader`, on a heavily shared machine. The share is real time in the leader's decisions and the
simulated sends, without sockets, encoding or Raft. Messages count both directions.

| Replicas | Share of a core | Messages/s | Tip lag p50, ms | Entries: all join | an election | a third lost |
| --- | --- | --- | --- | --- | --- | --- |
| 400 | 0.84% | 3992 | 104 | 5 | 1 | 1 |
| 1000 | 1.11% | 9607 | 134 | 5 | 1 | 1 |
| 5000 | 6.81% | 47572 | 333 | 9 | 1 | 2 |
