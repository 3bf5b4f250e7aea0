# A miss on an unmounted folder counted if the folder was back a moment later

Found by a model that tested faults of the archive. The scrub once called a sound block lost just as the archive's folder was mounted again. The same race could have shown a
founder no records. Its mirror image confirmed a write that went to the bare mount point.

**Cause.** The marker was read on one side of each call only: after a miss, and before a write.

**Fix.** In a folder, a miss is repeated after the marker has answered, and the marker is read again after it and after each write. A bucket is not asked more often, since it does not look empty while it is away.

**A folder that went and returned within one call** still deceived that, and one that did so twice deceived a further look at the marker. Any number of looks by path can be deceived.
So the folder's store now opens the folder, and looks for the marker, the draft, a missing object or a listing through that one handle. A draft can be named only in the folder that it was written to.
It costs an open and up to three look-ups for each write, miss and listing, and nothing for a read that finds its object.
Comparing the marker's inode was rejected, since the marker is written again when the feature level rises.

**Tests.** `FolderStoreTest.aFolderThatComesAndGoesAllTheTime...`, `aMissWhileTheFolderWasAwayDoesNotCountOnceItIsBack`, `aWriteToTheBareMountPointIsNotConfirmed` and `aWriteToTheBareMountPointIsNotConfirmedThoughTheFolderIsBackAtOnce`.
