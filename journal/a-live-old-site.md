# An old site that lives beside a restore

**Problem.** While the archive is slow or away, a tip starts once every coordinator node has synced it, as P4 asks. An old site whose nodes are all alive goes on doing so after `restore --force` at another site, and the restored fleet lacks those tips.
It had [shown in a run](a-record-in-one-round-trip.md#why-it-was-undone), and had no test.

**No rule keeps both.** Take a site that is cut off from the archive. It gets the same messages whether or not a restore has run elsewhere, since only the archive tells it. P4 has it serve the next tip if none has, so it also does if one has.
To wait instead would stop the tip in every outage of the archive. A lease on the archive would stop it a little later, and would trust clocks. Both were rejected by argument.

## What becomes of the blocks

Two sites of three coordinator nodes and two replicas shared one bucket. The old one's link to it was cut, the other was restored, and the old one served 300 more tips. We looked 70 s after it had learnt of the restore.
In a second run, the restored fleet served 300 blocks of another branch meanwhile.

| Question | In both runs |
| --- | --- |
| Are the blocks kept? | Yes. One replica's folder exports all 300 |
| Do they reach the archive? | Yes, all 300, once the link is back. The restored site can then export them by hash too |
| Does the old site write over the other's history? | It published no catalog, and an outbid leader writes no page of the log. It did write runs and parity, under other names |
| Can they be posted? | `export` and `publish` brought the restored fleet to the last one. In the second run that was refused as too deep, and the tip stayed |
| Does anything say so? | No. The alarm said only to turn the hosts off, and the manual to empty their folders |

In the second run the old replicas also replaced the objects under `members/`, whose names are only heights. Their entries are keyed by the blocks' digests, so the other branch finds none of its own there. We did not query logs afterwards.

## Decision

No rule of recovery changes, so no model does. When the founder finds that a restore has left its nodes, it compares their last served tip with the archive's record.
If the record's history lacks it, the log and the alarm `recovering` name that tip, and say to keep the replicas' folders.

While the restored fleet's tip is lower, they also give the two commands. The export begins just above that tip, so the file attaches only if it extends what the fleet served then. A whole export could take the fleet to a branch that the ledger has left.
Posting the blocks by itself was rejected: the old site knows neither the new feeds nor the ledger's present branch.

## What remains

- Clients of the old site see tips that the restored fleet lacks until they are posted to it. `LiveOldSiteIT` has that as an expected failure.
- An old site that never reaches the archive again, as after its keys are rotated, raises only `archive_away`. Its folders are then the only copies.
- The restored fleet raises no alarm, and its log does not name those blocks, so `backup` is not known to copy them.
- If the ledger forked below the restored tip, the suggested export begins too high, and its first block does not attach.
- If the restored fleet takes a newer fork after the alarm is read, the commands [take it to the old site's dead branch](replays-and-returns.md#trials-on-real-fleets). The alarm warns of both cases.
