# Knowing that a log was restored

Release 0.4.0 guessed at restores from inode times. That is gone: [one recovery rule](coordinator-recovery.md) took its place.

## The problem

[Asking half of the replicas](tips-from-replicas.md) was not enough. Once the others are gone, any two can carry the tip on, and
the fleet may have grown since the backup. `BackupsIT` showed it on 0.1.0: three replicas that had been away, or one that was as
old as the backup, answered from the older tip. We had written that no node can tell this from an outage in which the other replicas
died. That was wrong for most restores: a copied file is not the file that the node wrote.

## Options

| Option | Verdict |
| --- | --- |
| Always wait for every replica after an outage | One dead replica of 400 would need an operator after every power loss |
| Count only replicas that the log had as present | A returning replica would not count, though `SERVICE` is owed with half of them well. We did stop counting empty disks |
| Record the log's own change time | It moves with each append, and a power loss can leave it ahead of the last frame on all nodes at once |
| Record the log's inode | ext4 gives a freed number to the next file, and a copy over the file keeps it |
| **An empty seal that never changes**, made anew at each rewrite | Chosen. A log whose modification time was set back counts too, for tools that skip the unchanged seal |
| A second file with the log's length | It would also catch a plain `cp` of a very recent log alone, but adds a write to every commit |
| Replicas remember each other's names | Quadratic traffic when thousands join. The chain carries a count instead |
| The file's time of birth in place of its time of change | It would let `chown -R` pass, but also `cp -a` of a recent backup over the folder, which leaves the same traces |
| A file renamed at each commit | It would tell those two apart, but a backup of a running node would often meet a file that has vanished |
| **The feed as a witness** | First rejected, since reads should not wait for it. Chosen when the final check served old tips while an intact feed knew better. It stores only the count of replicas, so it writes almost never, and an empty feed is the operator's waiver |
| The same, with a time limit | It would keep serving after a restore with the feed down, as 0.1.0 did, but a late feed would let the wrong answer through |

The sign must reach a leader that never restarted. We thought of a marker entry in the log, but a follower cannot append one without
breaking log matching. So it is a term number that rides on every message between nodes, and so on the votes. The log keeps the term in
which all replicas were last heard, and nothing needs clearing.

## The last tip

Storing each tip before serving it would put two syncs in every handover. Instead a replica stores the chain while it fetches the block,
and the leader presumes that each held block was served. From posting an empty block to `?wait=tip`, with three replicas on seven shared
cores, the medians of three runs were 103, 102 and 101 ms on 0.1.0, and 101, 104 and 100 ms after.

The price is that the leader cannot know which of several held blocks were tips. `RestoreTrial` first failed 390 of 3,000 seeds for that: the
same block came back under a later epoch, and after a fork with another final height. Serving nothing until a new block came would break P5
with the ledger unreachable. So the promises state it, and the simulation's checker allows it for that one block, in that trial only.

## Wrong on the way

- A log of 0.1.0 has no seal, and we first took it for a copy. An upgraded fleet would have waited for every replica ever retired.
- The feed was held back only once an adoption had committed. A block registered behind it would have hidden a better chain.
- A copy that stored a peer's fencing term got a good seal before it had recovered.
- A replica that had merged blocks of a lost history ended at every start. It now stays out and says why.
- [The third review](review.md#third-review) found more. `RestoreTrial` stops every replica and drains none, so it could not have.

## Evidence

| Check | Result |
| --- | --- |
| `scripts/simulate restores 100000`, `seeds 100000` | No violation in either, when run again after the third review |
| Five planted bugs, 1,000 restores each | Caught in 24 (a copy is trusted), 11 and 7 (the chain's and the feed's count are ignored), 169 (no presumption) and 362 (reporting before storing) |
| A rolling upgrade from 0.1.0, back, and again, with three coordinators and a retired replica | 15,974 answers, none older than one before, and at most 70 ms between two. With one coordinator, 2.8 s |
| `tipfleet chaos --power-loss --seed 7 --duration 4m` | No violation, and no power loss made a log look copied |

Rolled-back volumes leave no such trace, and took [another design](rolled-back-volumes.md).
