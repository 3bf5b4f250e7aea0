# A new replica served a history that a restore by release 0.5.0 had ended

Left open by [the stamps](lost-history-put-back.md), and shown on real processes by a model that read them. Release 0.5.0 restored a fleet, which took other blocks and was upgraded. A backup of its first life took the
archive's place, and a wiped replica started. It gave 176 wrong answers in 1,146.

**Cause.** The replica skipped to the backup's catalog. When its peer had mended the archive it skipped again, to the right one, but joined the two and kept the lost history's runs.

A backup that was longer than the fleet's history did harm too. It covered every height, so no replica saw a shortfall or uploaded its blocks. The collector could publish it again, under the fleet's own stamp.

**Fix.** `FleetStanding.believes`. A stamp proves nothing if 0.5.0 founded its generation, since a restore could use the number again. There, and where there is none, the catalog's last entry is put to the chain, the disk and then the peers, by a route that 0.5.0 has too. If no peer can say and none serves, the parents in the
archive's log must lead from that entry to the chain. A catalog of no generation that the chain names counts as absent while it is ahead of a leased chain. The same run now gives no wrong answer.

A backup copied such a catalog too, and gave it the chain's stamp. It now fails unless the log leads on from its catalog (`ArchiveBackupTest`). At first it checked only the last entry of the joined catalogs. A test then showed that a lost catalog's runs came in under a longer one's last entry, whether it lay in the
source or in the copy. Now each catalog that adds anything is checked.

**A wrong guess.** My first version took the catalog when nobody could say, since a replica cannot settle a block on the wrong parent. The second skip gets round that check.

**Cost.** Until this release has founded a generation and sealed in it, a new replica may ask one peer, and waits if none of those that serve answers. While eight catalogs of a lost history are ahead of the chain, they hide the fleet's, and the alarm stays
until an operator deletes them.

## Other content under the same hashes

**No rule can be right in every run.** Take two runs of release 0.5.0. Both serve block 30 with content X, are backed up to B at block 100, and are restored to block 20. The same hashes are then posted again. In the first run block 30
has X again, and in the second it has Y, of the same size. Both go on until the coordinator has forgotten block 30 and compacted its log. Then every replica's and feed's disk is lost, B takes the archive's place, and the fleet is upgraded.

A chain of 0.5.0 has the digests only of the entries that it remembers, and a header does not cover its parent's content. So every byte that is left is the same in both runs. In the first, B is a true copy, and the promises ask the fleet to serve from it. In
the second, that same answer is wrong. Refusing every catalog of 0.5.0 would be safe, but then nothing that it stored would open.

**A replica that still has its folder knows more.** Its headers have Y's digest. After the upgrade to 0.7.0 the replicas give the chain a [log hash](../../log-hash.md), and from then on no folder is needed. A new replica hashes the block
records of a catalog that has neither a hash nor a stamp that proves it, and passes over the catalog if they differ.

That alone would not do. Release 0.5.0 names a run for its last hash, so both histories' parts have the same names, and each passes its own checks. The repair would find every part in place, and publish the right hash over the wrong runs. So before
a catalog with a hash follows such catalogs, the publisher compares their block records with its own, and deletes the runs that differ (`ForeignRuns`). The usual repair then supplies them.

**Until that repair**, a running replica could read or download such a part. No catalog has a part's checksum, so `TwinRuns` looks for something that the backup cannot have. A read of a run that 0.5.0 may have named counts only if a
catalog with a log hash was listed before it, and is still there after it. Otherwise it is refused.
A first version refused as if the object were unreadable. The scrub then overwrote the block records, which were the evidence, and the other foreign runs stayed; an older test caught it.

That adds a look-up to each such read of the archive, and so about doubles its time, until merges have replaced those runs. Fleets that a later release created pay nothing, unless they had over 64 foundings before level 2.
A replica that starts between the chain's log hash and the first catalog with one refuses those reads until that catalog is there.

Release 0.9.0 [closed the following at feature level 3](../../binding-the-archive.md).

**What stays.** Nothing is noticed if the backup is copied over the archive, leaving the fleet's newer catalogs, or takes its place before the upgrade has ended, or if only runs that the backup had not yet sealed differ.

| Remedy | Why not |
| --- | --- |
| A checksum of each part in the catalog | The upgrade can only take it from the archive, so a swap before or during the upgrade is recorded as true. A year has over three million parts, and every replica holds the catalog. |
| Guarding reads before the upgrade has ended, too | Tried. No catalog can vouch for the runs until they have been read, so every upgrade in `CatalogUpgradeTest` stopped. And the two runs above stay alike. |
| Cutting all history again | It is sound once it has ended, but every fleet would read all its blocks twice, and the case stays open until then. |

None closes the case, and deleting those backups does. The changelog's upgrade steps say so. Any backup from after the fleet's last restore by 0.5.0 is safe.

**Tests.** The cases of `PutBackTest` that name release 0.5.0, and `DroppedBlockTest.aPeerConfirmsOnlyItsOwnFinalBlocksAndOneThatServesMustAnswer`.
