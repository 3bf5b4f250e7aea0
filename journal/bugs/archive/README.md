# The archive

**Invariant:** The last other copy of an object goes only when the archive is known to have a sound one.

**Usual causes:** A slow, absent or refusing store was mistaken for damage, or damage for one of those.

- [Replicas deleted their good copies of an abandoned tip though the archive's file was cut short, or missing](abandoned-tip-good-copies-deleted.md)
- [The archive's upkeep misjudged slow and faulty stores](archive-checks-misjudge.md)
- [Damage to an evicted block's archived file lost it, and no alarm followed](backup-archive-damage-is-final.md)
- [The scrub never read an abandoned tip's file, so its loss raised no alarm](backup-scrub-skips-abandoned-tips.md)
- [Damage that the store reported as an error stopped sealing and backups](damage-reported-as-an-error.md)
- [A block that was damaged in the archive was sealed all the same, and its good copies were deleted](damaged-block-sealed-and-evicted.md)
- [A replica that was catching up called a block file damaged that it had never had](false-report-of-damage.md)
- [The largest blocks and parts could never get through a link that carried the usual ones](large-transfer-times-out.md)
- [A sealed block of which no copy is left is not listed as `missing`](lost-sealed-block-not-missing.md)
- [A miss on an unmounted folder counted if the folder was back a moment later](miss-on-a-bare-mount-point.md)
- [A writer made an archive's folder again after it was moved away](moved-archive-folder-made-again.md)
- [Posting a block again did not mend its damaged file in the archive](publish-repost-does-not-mend-archive.md)
- [On MinIO the scrub never mended or reported a damaged block](scrub-never-mends-a-bucket.md)
- [A node whose date was ahead deleted the others' unfinished writes to a shared folder](wrong-date-deletes-drafts.md)
- [The scrub deleted sound parity after three broken reads, and a served block was lost](scrub-deletes-sound-parity.md)
- [The scrub protected only half of a damaged stripe again](scrub-mends-half-a-stripe.md)
- [A store that gave 200 for a range over a whole object stopped sealing](s3-whole-range-stops-sealing.md)
- [S3's 409 for a conditional write ended `import` and `up`](s3-conflict-not-retried.md)
- [A replica that met a damaged part waited hours or days before it repaired it](damaged-part-waits-for-hours.md)
- [Runs and parity that release 0.7.0 had deleted stayed missing, and runs of headers for good](missing-runs-and-parity-stay-missing.md)
- [The collector deleted catalogs that it had not read, and never freed a full archive](collector-and-unread-catalogs.md)
- [In a versioned bucket, sealing could stop while there were fewer than seven catalogs](few-catalogs-among-delete-markers.md)
- [A replica reported a block as lost because its peers had sent nothing for 4 s](silent-peers-taken-for-a-loss.md)
- [Unsealed blocks that a rewind had given up could be left with one copy, and lost in silence](given-up-blocks-have-one-copy.md)
- [A backup took an older catalog for one that it could not read, and left out an imported past](unreadable-catalog-passed-over.md)
- [A page that landed after a rewind replaced the new branch's](late-page-after-a-rewind.md)
- [Nothing checked that an NFS mount shows the newest record](nfs-hides-the-newest-record.md)
