# A full replica offloaded an unserved block to where nobody looked for it

Found by a model that tested forks on disks smaller than the window. One replica was a fork block's second copy, and the feed lost its disk. The block stayed `missing` and the tip stood, though the archive had its bytes.

**Cause.** Once its child was the head, the block was no longer staged. So the replica made room as it does with any block of the window, under `blocks/`, and not under `pending/`. Feeds looked only in the latter.

**Fix.** A feed looks for a missing block in both places, and at the spare. Each key names the registered digest, so it cannot take other content.

A third upload by the replica would have made a full disk slower still, and left the blocks of release 0.7.0's replicas stranded.

**Test.** `FeedNodeTest.anAcceptedBlockThatAFullReplicaHasOffloadedOutlastsItsFeedsDisk`.
