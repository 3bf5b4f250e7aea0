# One folder from a rehearsed restore took the live fleet's tip back to the backup

Found by a model that tested the core. A clone was restored from a backup, with its own archive. Later one of its folders, a replica's or a coordinator's, was started in the fleet while the coordinators restarted. The tip fell from 149 to 29.

**Cause.** The clone's generation was the highest, so it became the seed. [The rule for two histories](two-histories.md) compared only generations, and the fleet was still in the one that the clone had come from. Its model gave a generation one tip.

**Fix.** A lineage now has the epoch at which each generation was left. A seed that left a generation before the record's tip, or before one that a log has started, has passed over that tip. The clone's claim is not in this archive, so the founder stops and names both histories.
`tipfleet restore` keeps the fleet's, and so does stopping the stray. This covers a clone that was made from disk snapshots too, with no restore.

**When it stops.** The founder hears the same if the restore was real, and the archive and the disks that answered have since gone back to the history that it ended. The one folder then has the fleet's last tips, and the promises say that a replica must be believed.
They do not say so of one coordinator's log against the record and most logs. The founder would go on if that node were silent for two seconds, so it now goes on when it answers too. In the model, letting the record alone outvote a log loses a tip in six steps.

**Cost.** That stop. It also comes if the archive is exchanged, while the coordinator is down, for a later backup of a history that a restore has ended.

**Two more losses, in the restore that settles it**, were found by a model that attacked this fix. The clone's log disputed every log of the fleet, since they lacked its restore, so only the record was kept. Now a log that has passed over a tip disputes none. That missed a fleet which had founded since the rehearsal, so neither does one that the record outranks.
And only the newest replica's chain was tried, so a stray's hid the fleet's own. Now the newest of each history is. The tests are `aRestoreThenKeepsTheFleetsUnrecordedCommitsToo` and `inARestoreTheChainOfAClonesReplicaHidesNoneOfTheFleets`.

With `records/` emptied, the first of those left no state at all, and the restore began an empty ledger and deleted the catalogs. The same fix ends that, and a restore that would keep nothing is now refused: `soItDoesWithNoRecordAtAll` and `aRestoreThatWouldKeepNeitherHistoryIsRefused`.

**A fleet that had served nothing since the copy** still adopted the clone's state, with any blocks that were posted to the clone. It cannot be told from a fleet whose archive and disks have gone back, so we first called it a limit.
But the founder need not choose. It now stops if the seed has a restore that a log lacks, and that neither the record nor most logs know. In the model, my first draft let a later `restore` keep the clone, in three steps, because it compared only the logs that nothing disputed.

**What is left.** A clone that was made by copying the coordinators' folders has no restore of its own. Such a quiet fleet adopted its state until [a later fix](clone-folders.md).

A model that tested the core also saw `restore` keep a restored clone's log against two intact logs of the fleet, with `records/` emptied. That happens if the fleet has founded since the rehearsal: its logs lack the clone's restore, and no record outranks the clone's log.
Two hosts of a lost site beside one of the restored fleet look the same, so no choice is safe. A restore is now refused if it would give up a log's tip and neither the record nor most logs speak against that log.
`HistoriesModel` now judges what a restore keeps, and loses the tip in four steps without this. It also caught my first draft, in which a log that had merely *forgotten* the record's generation could be given up.
`butItIsRefusedIfTheFleetHasAlsoFoundedSinceTheRehearsal` shows the refusal, and the test after it the remedy.

**Why a clone's replica cannot simply stay out.** [A later check](../../independent-check-0.7.md) asked for that, since a folder of another fleet must. Take two runs with the same steps:

1. Site A is backed up, and the copy is restored at site B. Each serves blocks of its own.
2. Every node stops. A's nodes start with A's archive, and so does one replica with a folder from B.

In the first run, B was a rehearsal. In the second, A was cut off, the clients moved to B, and B then lost all but that folder. Every disk and message is the same in both.
The second run forbids serving A's tip, because a replica that knows a later one has answered. So no founder may serve it in the first. Counting replicas does not help, since the promise holds for one.
Only the operator knows which run it is. A `restore` that gave a rehearsal another fleet id would record that, but only if it was asked for, and none was built.

So the stop stays. The alarm used to say "a replica's chain" and to ask for `restore`. It now names the replica, and says to stop it.
With real processes, the fleet served its own tip 7 s after that replica was stopped. A clone's folder that met the fleet while it was running followed it, raised `replica_trouble`, and did not stop the next restart.

**Tests.** `RestoresTest.theFolderOfAClonesNodeTakesNoCommitFromTheFleet`, `norDoesThatOfItsReplica` and `theAlarmNamesThatReplicaAndStoppingItIsEnough`. `HistoriesModel` has the fault `CLONES`, and loses a tip in two steps without the epochs. `aFleetThatHasServedNothingSinceDoesNotAdoptTheClonesTips` and the fault `STRAY_IN_AN_IDLE_FLEET` cover the quiet fleet.
