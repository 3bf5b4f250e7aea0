# Ctrl-C during a backup between rclone paths often left `hold` in the archive

Found by a model that tested [the new backup](bug-backup-copy-lacks-its-tip.md).

**Cause.** The signal also ended rclone, so the main thread failed, and its clean-up raced with the shutdown hook's and deleted the folder that the hook needed.

**Fix.** Only the hook cleans up, however the command ends.

**Test.** None in the tree for the signal. `BackupCommandIT` checks that `hold` goes after a success and a failure, and the finder's script was run again.
