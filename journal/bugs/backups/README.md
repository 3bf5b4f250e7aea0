# Backups and exports

**Invariant:** A copy that reports success restores whole, and making it never harms the source or the last good copy.

**Usual causes:** A copy was trusted without being read, and steps were not ordered for a crash between them.

- [A copy that was renewed after a rewind kept the dead branch's pages](renewed-copy-keeps-dead-pages.md)
- [A backup during which an import ended reported thousands of lost objects](import-marks-called-lost.md)
- [A backup ended with 0, and lacked the imported past that its record named](backup-drops-imported-past.md)
- [A backup ended with 0 though it lacked its tip's blocks, and deleted the last good restore point](backup-copy-lacks-its-tip.md)
- [An older release's backup ended with 0 on an archive that it could not read](old-tools-take-newer-archive.md)
- [A backup that was killed after a rewind left a copy that no longer restored](killed-backup-spoils-pages.md)
- [A repeated backup ended with 0 on a copy that had rotted](repeat-misses-damage.md)
- [A slow backup deleted what a later backup, or a restored fleet, needed](overlapping-backups.md)
- [In a fleet from 0.5.0, the first rewind stopped all backups to the existing copy](first-rewind-stops-backups.md)
- [`backup` and `export` refused the operator's settings file](operators-file-refused.md)
- [A chain copied by `export | publish` lost `stateFrom`, so funded accounts had nothing](backup-deep-fork-drops-state-from.md)
- [A backup could delete a user's own folder among the temporary ones](backup-deletes-a-users-folder.md)
- [One damaged object made a backup useless, and a killed backup left its temporary files](backup-has-one-record.md)
- [A backup that was interrupted left cut files, which no later backup repaired](backup-interrupted-copy-stays-cut.md)
- [A backup joined a lost history's catalog to its own](backup-joins-lost-catalog.md)
- [Three slips of a backup, and a wrong date that ended the collector's grace](backup-leads.md)
- [The backup rolled back whatever archive was at the copy's place, a live one too, and ended with 0](backup-overwrites-newer-archive.md)
- [A backup is refused once its copy is over 64 foundings old](backup-refused-after-64-foundings.md)
- [The next backup copied the archive's damage over the good copy](backup-repeat-destroys-good-copy.md)
- [`restore` deleted a live archive's true catalogs, and then took the replicas' later tip](backup-restore-deletes-live-catalogs.md)
- [`restore` said "Restored" for a copy with no usable catalog, and the fleet never served](backup-restore-takes-stale-catalogs.md)
- [A backup trusted its copy in four ways](backup-trusts-its-copy.md)
- [A backup kept an unfinished copy's runs of a history that the fleet had left, and the restored fleet gave wrong balances](copy-keeps-left-historys-runs.md)
- [Ctrl-C during a backup between rclone paths often left `hold` in the archive](ctrl-c-leaves-hold.md)
- [One cut part of a newly merged `BLOCKS` run made the next backup spoil a good copy](damaged-merge-spoils-copy.md)
- [`export --chain` left out the start of the chain, and exited with 0](export-chain-cut-short.md)
- [With a damaged record, `export --chain` left out `stateFrom`](export-drops-state-from.md)
- [`export` printed blocks that were staged for a rewind, and never served](export-prints-staged-branch.md)
- [A backup took its own full temporary folder for blocks that the archive had lost](full-temp-called-archive-loss.md)
- [A warning of the JVM could land in the output of `export`](jvm-warning-in-export.md)
- [`publish` could refuse the export of a block that had been posted in binary](publish-export-cannot-be-published.md)
- [The feed uploaded a post that was never registered, beside the block that was served under its hash](publish-export-prints-unserved-content-feed.md)
- [`export` printed a post that was never served, in place of the block that was](publish-export-prints-unserved-content.md)
- [On a quiet ledger, a backup with its two places swapped pruned the live archive](reversed-backup-prunes-live-archive.md)
- [A full or read-only archive could not be backed up](full-archive-not-backed-up.md)
- [After a rewind, a gap in the copy's log stopped every backup](gap-in-copy-stops-backups.md)
- [A repeat missed damage in small objects, and frequent backups could starve the collector](small-objects-and-frequent-holds.md)
- [A restored fleet served half of a fork that had been posted in a burst](restore-ends-half-a-burst.md)
- [A killed backup could give a copy from before a rewind a run that lacked its last heights](truncated-run-mends-older-copy.md)
- [A clone's backup took the place of its original's](clone-overwrites-fleets-backup.md)
