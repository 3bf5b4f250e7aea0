# The simulation, and bugs planted in the real source

## Checking instants, not samples

A lease bug may open a window of under a millisecond, which sampled queries would miss. The checker converts each permit
to true time, and compares the first and last instants at which each epoch could have been answered. With no drift
allowance the error is at most 2.4 ms, and 289 of 500 seeds catch it.

Raft is a model that gives only what Raft promises, and is otherwise hostile. Deposed leaders go on acting, a round
succeeds if its node led when it began, and lost entries come back in later terms. The real Raft host, the store and the
relay are not simulated; tests with real processes cover those.

## Planting bugs

| Option | Verdict |
| --- | --- |
| Flags in the production classes | They would ship. |
| Wrappers that rewrite messages | They cannot reach the leader's memory, where most of the rules are. |
| Edits to the source, compiled in memory by the test | Chosen. The same mechanism builds the rival handovers. An edit whose text has moved fails loudly. |

Seeds of 500 that catch each, by checker (`scripts/simulate bugs --seeds 500`; the aborted handover runs 10 seeds of 1,000
replicas):

```
LEASE_COUNTED_FROM_RECEIPT                   {P2 real-time order=160}
NO_DRIFT_ALLOWANCE                           {P2 real-time order=289}
TIP_ENTRY_OUTLIVES_ITS_TERM                  {P2 real-time order=26}
REMOVAL_OUTLIVES_ITS_TERM                    {P2 real-time order=5}
LATE_GRANT_ACCEPTED                          {P2 real-time order=10}
LATE_ACKNOWLEDGEMENT_ACCEPTED                {P2 real-time order=49}
FULL_GRANT_TO_A_JOINER_IN_MID_CUT            {P2 real-time order=172}
FULL_GRANT_TO_A_RENEWAL_IN_MID_CUT           {P2 real-time order=208, P4 deadline=12, P4 progress=86}
GRANT_WHILE_REMOVAL_IS_UNCOMMITTED           {P2 real-time order=24}
NEW_LEADER_SKIPS_THE_WAIT_FOR_F              {P2 real-time order=42}
NEW_LEADER_SKIPS_INHERITED_LEASES            {P2 real-time order=51}
NEW_LEADER_SKIPS_LEASES_OF_THE_REMOVED       {P2 real-time order=2}
NO_QUORUM_ROUND                              {P2 real-time order=47}
HANDOVER_ABORTED_FOR_A_SLOW_REPLICA          {P4 deadline=10}
DEAF_REPLICA_RENEWS_FOR_EVER                 {P4 deadline=1, P4 removal=7}
SILENCE_LOGGED_ONLY_WHEN_A_LONG_LEASE_ENDS   {P4 deadline=21, P4 removal=5}
NEW_LEADER_RESTARTS_THE_LONG_GRACE           {P4 deadline=6}
CACHED_TIP                                   {P2 real-time order=433, P3 cut off=9}
READ_CONFIRMED_BY_AN_EARLIER_RENEWAL         {P2 real-time order=12, P3 cut off=14}
STEP_BACK_TO_THE_COMMON_ANCESTOR             {P2 no step back=211}
HOLDING_BEFORE_FSYNC                         {P4 progress=3, P5 durable=421, P5 kept=63}
MERGING_TOO_EARLY                            {P1 right answers=355}
DISCARDING_BEFORE_THE_CHAIN_IS_KNOWN         {P4 progress=1, P5 durable=4, P5 kept=110}
DISCARDING_ABANDONED_TIPS                    {P4 progress=23, P5 kept=156}
REFUSING_EVERYTHING                          {P4 progress=500}
```

`HOLDING_BEFORE_FSYNC` and `MERGING_TOO_EARLY` are planted in the model of the importer. They show that the checkers notice,
and say nothing about the real store.

## Three bugs that were not caught at first

- **A grant while the removal is uncommitted** needs silence, a return, a stalled log, an election and a partition, in that
  order, with no handover pending. Random faults gave no such seed in 300. One seed in five now scripts that order, with
  random times.
- **A replica that cannot hear** was mostly saved by benching, since it never learns of the block. The trial now also fails
  replicas just after they have the block, and requires that they are out of the serving set.
- **Silence logged late** was never really planted. Its constants had been compiled into the classes that use them. An edit
  now recompiles its whole package tree.

## The long run

The first run of 100,000 seeds (4 minutes on 4 shared cores) failed 10. I replayed each. None was a fault of the protocol,
so I changed the model and two checkers:

| Seeds | What happened | Change |
| --- | --- | --- |
| 6 | Two or more ids had a second process each. The fault ended by destroying those processes' disks, and so every copy of a block. | Those disks now stay readable. |
| 2 | In a fleet of two, a wiped replica took over 5 s to rebuild, and the tip waited for its second copy, as P4 allows. | A rebuild counts as progress. |
| 2 | A replica that was behind dropped a spare copy of a block, not having heard that it had since been served. | A discard breaks P5 only if it leaves too few copies. |

The same 100,000 seeds then broke no promise, and every planted bug was still caught. Failed replicas held the tip for at
most 2.58 s, except in one seed with 2.80 s. There the tip committed after 2.4 s, in a fleet that confirms, where the
clock runs until the next simulated query.

In all, the simulation found three real bugs: [one in the limit ahead of the tip](tip-order.md), and
[two around settled blocks](settled-log.md). None was in the lease rules, which came from an earlier small model.

Its profile also showed 60% of the time in `BlockInfo.hashCode`: nested records hash through method handles that the JIT
did not inline. Hashing the digest alone halved the time for a seed.

## The three changes, checked by a second model

Each old test was wrong, and no defect was found behind it. But each replacement excused more than the promises do.

| Change | Was the old test wrong? | What the replacement let through | Now |
| --- | --- | --- | --- |
| Disks of second processes | Yes. P5 covers restarts and power loss, not the destruction of every copy. | Each such disk was a full backup that never failed, so it could hide a later loss. | Only blocks that no replica's own disk has are salvaged. |
| A rebuild is progress | Yes. P4 lets the tip wait while a block has too few copies. | Any merge on any disk restarted the 5 s, even with enough copies. | It counts only while the next block has too few holders, or most replicas lack it. |
| Spare copies | Yes. P5 keeps the block, not each copy. | A replica could drop a block that it knew was served, and wiped disks could count as all the copies left. | The replica must not have heard that it was served, and a real copy must remain. |

The tighter checkers pass the same 100,000 seeds. Just two discards of a served block occur in them, both in fleets of
three, and both leave two real copies. A new planted bug, `DISCARDING_ABANDONED_TIPS`, breaks P5 in 156 of 500 seeds,
against 134 under the looser checkers. The six seeds that lost their disks were judged from the code, not replayed.
