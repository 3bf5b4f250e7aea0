# A repeated backup ended with 0 on a copy that had rotted

Written down as "not covered" by the model that [rewrote the backup](backup-copy-lacks-its-tip.md).

**Cause.** An object that both sides listed with one size was never read again.

**Fix.** Each backup reads the copy's blocks, parity and parts, and replaces those that fail their checks. Bundles, claims, moves and marks have no check here, and are still compared by size.

**Choice.** Reading a share each time by default would have kept large backups quick, but status 0 would then not mean that the copy is whole. So that is the option, `--recheck-within`. It keeps no cursor: each key has a moment in the
period, from its hash, and the copy records only when its last backup began.

**Cost.** By default a repeat reads as many bytes as the copy has, and holds the source's collector for that long.

**Tests.** `RepeatedBackupTest.damageThatKeepsAnObjectsSizeIsMended` and `dailyBackupsThatShareTheReadingCoverTheCopyWithinThePeriod`.
