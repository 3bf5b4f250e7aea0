# An old folder kept an import that a restore had undone

Found by a model that tested the operator's tools.

**How it showed.** A backup was taken, a past was imported, and the fleet was restored from the backup. The past was imported again with corrected balances. A replica that then returned with its folder served the first import's balances,
under the same tip as the others. If the second import began lower, the replica published its own runs over it, and every replica refused counts.

**Cause.** A folder was proved by its settled log and that log's hash. An imported past is in neither, and `ImportedPast` names heights but no content.

**Fix.** After a restore, or a recovery that lost tips, `PastProof` compares the folder's imported runs of assets with the archive's. Those are never merged, and are named for their content. If they differ, or the chain lacks that past, the replica
starts again from the archive. It keeps heights that the chain has and the archive lacks, since it may have their only copy. For the same reason, no folder is now given up while the archive lacks the chain's past.

A digest in `ImportedPast` would need no archive, but pasts that 0.7.0 imported have none. Later ones [got one](backup-revives-undone-import.md). Comparing at every start would stop replicas that restart while the archive is away. The cost is one reading of the catalogs after a restore, and a new start for a replica that ran through it.

**A first try failed.** The replica started again for ever, since `StoreRewind` counted a folder with only a past as having nothing sealed, and deleted nothing.

**Test.** `UndoneImportIT`, which fails without the fix.
