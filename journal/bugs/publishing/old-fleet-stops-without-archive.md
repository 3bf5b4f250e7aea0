# Once a fleet had evicted old headers, an outage of the archive stopped its tip at some block

Found by a model that tested the fixes to publishing. With a budget of 20 MB and 9,400 blocks of history, blocks 192 and 305 of
two outages got 503 until the archive was back. Release 0.5.0 took all 1,200.

**Cause.** A new hash [needs somebody's word](reused-hash.md). Replicas rule most hashes out by the filters of their
evicted runs. At a false positive, or after a restart, every replica needs the archive.

**Fix.** Each feed keeps a 64-bit fingerprint of every settled hash, in a file that only grows. It takes new entries from the chain, and
any that it has missed from the archive. A hash with no fingerprint there is new. A false positive needs the archive as before, and after
a year of 2 s blocks one hash in 10^12 is one.

The index must never call a used hash new. So it answers only when it has just read a sound page for every entry that the chain has forgotten.
A restore may replace entries, so each page names the chain that it was written under. After a start, or a chain that does not continue the last,
the file is cut to what the lineage says is common, and its last entry is compared with the fleet's. A model that read this saw that
the comparison could itself need the archive, so the parent of the chain's first entry counts too.

With 10,000 blocks and that budget, real processes stopped at block 401 of an outage before the fix. With it they took all 1,200, across a
restart of the feed. Three reused hashes got 503, 409 and 409. Each is one run.

**Rejected.** A filter that replicas never evict would break their disk budget, and still has a false positive in every few hundred blocks.
A table in the feed's heap would grow for ever. The file is read whole instead, and only when no replica has answered in 100 ms.

**Cost.** 143 MB of the feed's disk a year. A new feed reads the whole settled log from the archive once, in the background.

**A feed that was down.** A later model saw that the file held only whole pages of 64 entries, and the chain remembers 64. So if even two blocks settled after a lone feed had died,
it could need the archive. A page is now 16 entries, and 49 blocks may settle. With every feed down, only those that were ahead of the tip can.

**What remains.** The archive is away, the replicas have evicted old headers, and every feed that saw the recent blocks has lost its disk or is down.
If the feeds that are left are new, the old hashes exist only in the archive, so no fix is possible. Taking the block on trust could give one hash to two blocks.

A feed that missed more than 49 blocks has the old hashes, and the replicas have the newer ones. Two ways to join them were studied, and neither was built. A replica's `/v1/settled` gives no sealed entry,
since runs are sorted by hash. Asking a replica about the newer runs alone would work. But after a start the feed must first prove that its file is of this history, and for that it needs the
entry at which the file ends, which is sealed too.

Either way would only move the bound of 49. Replicas have a disk budget and history has none, so a feed that was down for long enough has missed hashes that only the archive has, and is no better off than a new one.
For shorter absences a fix is possible, and none was tried. The result is a retryable refusal, and a mistake in the fix would give one hash to two blocks.

A feed's index has no imported past either. Adding it would mean reading every imported run at each feed, and proving that second file after each restore. That was not built.

**Tests.** `SettledHashesTest` and `FeedNodeTest.aNewBlockIsTakenThoughTheArchiveIsAwayAndNoReplicaHasAllOfHistory`. For what remains,
`aFeedThatLosesItsDiskWhileTheArchiveIsAwayTakesANewBlockThatNoReplicaVouchesFor` and the next are expected to fail.
