# Getting lost tips back from the replicas

Release 0.4.0 made a leader wait for replicas and adopt their chain. That is gone: [one recovery rule](coordinator-recovery.md) took its place.

## The problem

P5 says that old disks never move the tip back. We had noted that two old disks of three "can lose commits". Looking closer:

- If the third node is up to date, nothing is lost. A starting node needs both peers, and copies the best log.
- If the third lagged, or all three are old, the commits are gone from Raft, and no log shows it.
- The replicas' epoch guard then made things safe only for replicas that knew better. They refused until an operator told them
  to forget, which moved the tip back. One that was wiped or had been down answered from the older tip at once.
- If the lost log had reached the term that the new leader took, a running replica would have dropped that leader's grants
  as old ones. We found this by reading, and did not reproduce it.

## Options

These were weighed on paper; only the last was built.

1. **Five nodes.** Moves the limit to three old disks. Restoring a whole cluster from one backup is the likelier accident.
2. **Rebuild the chain from the replicas' block files.** They do not say which blocks were served, in which order, or at which epoch.
3. **An operator's command that copies a replica's state.** The older tip is answered from until someone notices.
4. **Replicas store the chain, and the leader adopts a newer one.** The chain is small, and anything that a replica has heard
   was committed. It takes the place of the epoch file, at the same number of syncs.

## When may a new leader grant?

Adopting is not enough, since the replica that knows least may be heard first. Waiting for half the fleet after every election
would cost a large fleet its invisible failover, and stop the survivors when most replicas die with the leader. We looked
for a sign in Raft that a log is suspect. The node that lagged, and is then elected, may never have restarted, so it has none.

The replicas have one. A disk goes back only across a restart, and a restart outlasts a lease. So a replica with a grant
from the last 1.2 s proves that no quorum has restarted, and an ordinary failover waits for nobody. After a longer outage the
leader waits for more than half of the replicas.

## Details that matter

- **A higher epoch is not enough.** A coordinator that carried on alone can reach a later block in fewer epochs. A chain is
  adopted only if it has served the coordinator's own tip.
- **Versions repeat across a lost history.** A replica could take block 12 of the new history for its own block 12, and claim
  to hold it. Its hello now names its head and tip, and a mismatch gets a whole copy.
- **Leases on the older tip may be running** when a late replica speaks. They are left to run out, which stops reads for 1.2 s.

## Evidence, and what remains

`OldDisksTest` cuts the simulated log back in 150 seeds for each read mode, with up to 28 lost blocks, a lost fork, and
under half of the replicas wiped or old and first to start. `RestartsIT` does it with real processes: two old disks, a
lagging third, and a replica that had missed everything. With the wait for half the replicas taken out, the simulation
breaks P2 in both modes.

At first the wait ended after 4 s, so that a lone survivor could serve. A separate check broke that with real processes: all three
coordinator disks and two of five replica disks were 8 s old, and the three good replicas started 12 s late. The old ones gave
2,181 answers from 33 blocks back. The wait now has no limit, at the price of an operator, who drains the absent, whenever most
replicas stay away after an outage. Absent replicas are logged as gone meanwhile, so a second election would have expected fewer;
the log therefore keeps the fleet's size since the last tip.

If half the fleet is as ignorant as the log, the older tip is still served until a better replica is heard. The chain file is written behind the tip, so a power loss of every replica on top of all this can lose the last
one. Syncing it first would put a disk write in every handover. [A later change](restored-logs.md) took up both.

## A second loss, found in review

The chain kept the last 64 settled entries, and replicas may be 1,024 merges behind. If all were over 64 behind and all
restarted, the entries between were nowhere, and the fleet never served again. The simulation had missed it because its
replicas read the settled log from an oracle; they now read it from a live peer, and the wedge reproduced at once.

Lowering the replicas' limit, or holding the tip for merges, would stall the fleet whenever a busy machine starved the merger.
So replicas report what they have applied, and the chain keeps every entry that a holder of the tip has not.
