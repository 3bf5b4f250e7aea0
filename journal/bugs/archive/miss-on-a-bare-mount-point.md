# A miss on an unmounted folder counted if the folder was back a moment later

Found by a model that tested faults of the archive. The scrub once called a sound block lost just as the archive's folder was mounted again. The same race could have shown a
founder no records. Its mirror image confirmed a write that went to the bare mount point.

**Cause.** The marker was read on one side of each call only: after a miss, and before a write.

**Fix.** In a folder, a miss is repeated after the marker has answered, and the marker is read again after it and after each write. A bucket is not asked more often, since it does not look empty while it is away.

**A folder that went and returned within one write** still deceived that. So the folder's store now looks for the marker between writing a draft and naming it. A draft can be named only in the folder that it was
written to, which ties the two together. It costs one look-up for each write. A miss or a write can now go wrong only if the folder goes and returns twice within one call.
Comparing the marker's inode was rejected, since the marker is written again when the feature level rises.

**Tests.** `FolderStoreTest.aMissWhileTheFolderWasAwayDoesNotCountOnceItIsBack`, `aWriteToTheBareMountPointIsNotConfirmed` and `aWriteToTheBareMountPointIsNotConfirmedThoughTheFolderIsBackAtOnce`.
