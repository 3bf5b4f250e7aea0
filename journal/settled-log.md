# The settled log

## The problem

The coordinator must forget old blocks, or its state grows for ever. Replicas must keep every block that was ever
served, abandoned ones too (P5), and an empty replica must be able to get them all.

## Options

These were weighed on paper, and only the last was built.

| Option | For | Against |
| --- | --- | --- |
| Each replica merges by the final height, and an empty one copies a peer's RocksDB checkpoint | A rebuild does no indexing. | A second transfer path, whose bytes no registered digest covers, so damage spreads. Nothing says which abandoned blocks a replica ought to have. |
| The coordinator lists every settled block | One authority. | 43,200 entries a day, in every Raft snapshot. |
| The coordinator numbers the entries and keeps the last 64, and replicas keep the list | One count says how far a store has come. A rebuild is a replay through the ordinary, verified import path. | A rebuild merges every block again. |

## What had to be added

**An abandoned block may be out of reach.** The first rule was that a replica reports nothing until it has the file of
every settled entry, so that wiping replicas one by one keeps P5. That wedges the fleet in a case that it must survive:
the tip's only holders are down, and the ledger has forked. The others can never get that tip, and would stop for good
when it settled.

So a replica may apply an abandoned entry without its file, and goes on asking for it. It reports itself as
incomplete, and may join only if no live replica is complete. A wiped replica therefore still copies every abandoned
tip before it serves, whenever that is possible. `holdersOfASuccessorCarryOnWhenTheTipsHoldersAreGone` runs the case.

**One tip can settle more than 64 entries**, after a long hold. All the entries of one step are kept, since no replica
could have learned them from a peer.

## What failed

**A restart deleted every unsettled block.** The import plan discards files that the chain does not mention, and a
replica starts with the empty chain. The simulation's first run failed in 1,042 of 2,000 seeds, and 40 once this was
mended. The plan now discards nothing before it has heard the chain, behind a gap in the
settled log, or when the store is ahead of the chain (a713810). The mistake stays as a planted bug.

A deposed leader could do the same harm, by giving an old chain to a replica that has just restarted. So a whole chain is
sent only in answer to a renewal that a quorum round has covered, and a chain below the replica's highest epoch never
reaches the plan.

**A tip can settle in the step that replaces it.** When replicas were allowed to serve the outgoing tip until the
handover took effect (see [leased reads](leased-reads.md)), 2 of 2,000 seeds had one serve a tip that it had already
merged past or archived. It now does so only while that tip is still in the tree.
