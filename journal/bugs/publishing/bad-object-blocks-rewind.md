# One damaged object blocked a rewind

Found by a model that tested 0.7.0 on real processes. The block's parity and the replicas' files were sound, and the dead branch was served with no alarm.

**Cause.** The check tried only the feed's spool and the block's own object.

**Fix.** It also tries the spare, the parity and the replicas, and then lists the block as `missing`. Blocks that are given up unsealed get parity before the commit, since replicas drop them.

**Test.** `PostsAtAnyDepthIT.aServedBlockThatTheArchiveHasLostComesFromAReplica`.
