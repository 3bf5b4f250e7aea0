# A clone's folder gave a quiet fleet the clone's blocks, or stopped a fleet

Left open by [the first fix for rehearsals](rehearsal-folder-erases-tips.md).

## A clone made by copying every disk

**Cause.** Its log has every tip of a quiet fleet and a higher generation, so it was the seed.

**Fix.** A founding leaves a trace in the fleet: a claim in the archive, or else a note in every node's log file. A founder takes a generation only if the record, a claim, such a note or most logs vouch for it. Otherwise it waits, and names the folder.
Stopping that node ends the wait. So does `tipfleet restore`, which goes on from that folder.

**The model came first.** `HistoriesModel` has the fault `COPY_IN_AN_IDLE_FLEET`. Without the rule the clone is adopted. Without the notes, one bad disk stops a fleet that has founded without the archive.

**Cost.** If the archive and most disks go back past a founding, and a replica or one log knows better, the fleet needs `tipfleet restore`. It used to go on by itself. A founding without the archive takes one more sync.

**What no design can do.** In that case every byte is as it is beside a clone's folder, and the promises forbid the older tip. So the wait stays. A founder without the archive cannot tell such a log from that of a founding which one node missed and another has forgotten, and must go on.

## A clone made by `restore`

**Cause.** Nothing recorded whether a restore replaced the fleet or rehearsed that.

**Fix.** A restore [beside running nodes](restore-needs-no-word.md) is refused until the operator says which. The id of `restore --clone` has a tag, and a founder whose record lacks that id takes the folder for an empty one. The model's fault is `DECLARED_CLONE`.

**That first version lost tips.** A model that attacked it put a clone's archive back to the copy. The record then lacked the id, so the clone disowned its own intact disks. Now a log must agree with the record, and most logs must not be the clone's. The model has that fault as `CLONE_PUT_BACK`.

**Rejected.** A new fleet id for the clone: the marker, every folder's label and the shards' salt all come from it.

**Tests.** In `RestoresTest`, from `theFleetGoesOnBesideTheNodeOfADeclaredCloneThoughAnotherIsDown` to `aGenerationThatWasFoundedWithoutTheArchiveIsNotTakenForAClones`.
The two waits are `theFleetGoesOnBesideTheReplicaOfAnUndeclaredClone` and the test after it, which are expected to fail. The founder hears the same in both, so only one of them could ever pass, and it would break a promise in the other.
