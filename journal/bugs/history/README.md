# Sealed history

**Invariant:** Nothing of a history that the fleet has left is served or sealed, and every settled block stays readable.

**Usual causes:** Objects did not name their history, and a replica assumed that the archive only moves forward.

- [Exports and imports guessed where a state begins](starting-states-are-guessed.md)
- [A funded creation in a file's first block let an older import revive an emptied account](creation-hides-starting-state.md)
- [When a backup took the archive's place, replicas evicted the only copies of served blocks](backup-archive-put-back-loses-blocks.md)
- [A file that the disk could not read was never fetched again](bad-sector-not-mended.md)
- [The collector deleted a backup's runs in favour of a merged run that the archive lacked](collector-deletes-restored-runs.md)
- [A cut-off replica published its lost history into a restored archive, and sealing stopped for good](cut-off-replica-republishes-lost-history.md)
- [A replica's folder was believed until proved wrong, so it served and sealed a history that the fleet had lost](folder-of-a-lost-history.md)
- [One flipped bit in the newest catalog kept new replicas out](history-damaged-catalog-not-mended.md)
- [After a long outage of the archive, wiped replicas never served again](history-long-outage-forgets-order.md)
- [A store's folder that was lost while the replica ran was never made again](history-lost-folder-not-remade.md)
- [The scrub checked about one block file a second, so a store of small blocks took far longer than a day](history-scrub-one-file-a-second.md)
- [A new replica served a history that a restore by release 0.5.0 had ended](history-that-050-ended.md)
- [A replica that was cut off during a restore kept the lost history's catalog](lagging-replica-keeps-lost-catalog.md)
- [A backup of a lost history, put in the archive's place, gave wrong answers](lost-history-put-back.md)
- [A mended block was refused for another minute](mended-block-stays-refused.md)
- [Once history had outgrown the disks, merges fell behind for good](merges-fall-behind.md)
- [This release's import stopped the counts of a fleet that still ran 0.7.0](new-import-stops-old-counts.md)
- [An archive that was put back during a sealing never got that segment's blocks](put-back-during-sealing-loses-blocks.md)
- [After a backup took the archive's place, nobody wrote the window's pages again](put-back-lacks-log-pages.md)
- [An abandoned tip whose file had given way could not be found or read](released-tips-not-found.md)
- [While the archive was away, a restarted replica did not serve again if it had let abandoned tips go](released-tips-stop-restart.md)
- [After a restore, a backup kept the lost history's numbers, and `export --chain` printed too many blocks](restored-headers-keep-lost-numbers.md)
- [After a restore, corrected blocks were sealed with the lost history's past balances](restored-runs-keep-old-content.md)
- [After a restore, a running replica added the new history's events to the lost one's chain](reused-generation-mixes-histories.md)
- [A foreign file among the catalogs ended replicas, and stopped every founding](stray-among-catalogs.md)
- [Paying a look-alike address made an account's sealed count wrong](twin-address-spoils-count.md)
- [A replica could take up a lost history's catalog before its folder was proved](unproved-store-takes-any-catalog.md)
- [After 70 minutes, merging took more time and waits rose by half](waits-rise-after-70-minutes.md)
- [An import dropped the end of a gzip file, and let one hash name two blocks](import-drops-or-repeats-blocks.md)
- [An import passed over an empty input, and balances read 0](import-passes-over-empty-input.md)
- [An import whose lowest range was shorter than its starting state lost accounts](import-cuts-starting-state.md)
- [An import deleted or overwrote the history of another import, or of a fleet](imports-spoil-each-other.md)
- [A shared import took the notes of another attempt, import or machine for its own](import-takes-stale-notes.md)
- [A repeated import kept the blocks that it had read with other settings](import-repeat-ignores-settings.md)
- [A corrected import below a fleet said "Imported", and changed nothing](corrected-import-is-ignored.md)
- [`export` printed the blocks of an import that was refused](refused-import-spoils-export.md)
- [After an older import, balances above it were wrong](older-import-shows-through.md)
- [After `export --chain` and `import`, no balance of an imported past could be read](export-hides-imported-balances.md)
- [A tip got a past that its replicas could not answer from](past-marked-too-early.md)
- [After an import, a cursor of an account's assets skipped tokens](assets-cursor-skips-after-import.md)
- [From a folder, `export --chain` took time by the square of the history](export-chain-is-quadratic.md)
- [An older import that overlapped an earlier one could not be repeated](overlapping-import-cannot-be-repeated.md)
- [A backup lacked an import that had finished](backup-forgets-finished-import.md)
- [A narrower repeat of an unfinished import gave wrong counts](narrower-repeat-of-an-import.md)
- [A replica that had missed a rewind deleted the new branch's runs](cut-off-collector-deletes-new-branch.md)
- [Merging one account's tokens exhausted the heap, at every start](assets-merge-exhausts-the-heap.md)
- [Putting back a backup from before an import lost the imported blocks, though every replica held them](put-back-loses-imported-past.md)
- [A replica never mended its file of an imported block](imported-block-never-mended.md)
- [After a rewind into a segment that only a dead replica had sealed, sealing stood still](sealing-stalls-after-rewind.md)
- [A replica that was down during a second rewind kept refusing counts](old-folder-refuses-counts.md)
- [After a rewind of over 1,000 blocks, counts were refused until every block had been read](counts-after-a-deep-rewind.md)
- [A peer that had not heard of a rewind could give the dead branch's entries](peer-gives-dead-branchs-log.md)
- [Replicas kept reading a history host's damaged block, and the host was never told](damaged-host-is-asked-again.md)
- [A page of history stayed refused after its block had been repaired](repaired-block-stays-refused.md)
- [An old folder kept an import that a restore had undone](old-folder-keeps-undone-import.md)
- [Three results of an import that stopped between its catalog and its mark (one open)](unfinished-import-below-a-fleet.md)
- [`export` gave no way to print a former tip whose hash had two contents](two-tips-under-one-hash.md)
- [A catalog that landed just after a put-back hid it](late-catalog-hides-put-back.md)
- [An unmarked later starting state brought an account back](unmarked-state-revives-account.md)
- [A backup brought back an import that a restore had undone](backup-revives-undone-import.md)
- [Folding two bases that overlapped could stop sealing for good](straddling-bases-stop-sealing.md)
- [An import that ended during a return by rewind gave one block two answers](import-during-a-return.md)
