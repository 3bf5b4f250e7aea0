# Once a fleet had evicted old headers, an outage of the archive stopped its tip at some block

Found by a model that tested the fixes to publishing. With a budget of 20 MB and 9,400 blocks of history, blocks 192 and 305 of
two outages got 503 until the archive was back. Release 0.5.0 took all 1,200.

**Cause.** A new hash [needs somebody's word](bug-record-k1-reused-hash.md). Replicas rule most hashes out by the filters of their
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

**Cost.** 131 MB of the feed's disk a year. A new feed reads the whole settled log from the archive once, in the background.

**What remains.** A feed that is new, or was down for 64 blocks before the outage began, cannot complete its index until the archive is back.
If that is true of every feed, and no replica can vouch, nobody has the old hashes.

**Tests.** `SettledHashesTest` and `FeedNodeTest.aNewBlockIsTakenThoughTheArchiveIsAwayAndNoReplicaHasAllOfHistory`. For what remains,
`aFeedThatLosesItsDiskWhileTheArchiveIsAwayTakesANewBlockThatNoReplicaVouchesFor` is expected to fail.
