# Once a fleet has evicted old headers, an outage of the archive stops its tip at some block

Found by a model that tested the fixes to publishing. With a budget of 20 MB and 9,400 blocks of history, blocks 192 and 305 of
two outages got 503 until the archive was back. Release 0.5.0 took all 1,200.

**Cause.** A new hash [needs somebody's word](bug-record-k1-reused-hash.md). Replicas rule most hashes out by the filters of their
evicted runs. The tester inferred that the block's hash was a false positive, for which every replica needs the archive.

**This stays.** A filter cannot tell a false positive from a reused hash, and taking the block unchecked is the wrong answer that
the check is for. Queries go on, the post's error names the cause, and so does `TipfleetArchiveAway`. A larger `--disk-budget`
puts off the eviction of headers.

**Test.** `FeedNodeTest.aNewBlockIsTakenThoughTheArchiveIsAwayAndNoReplicaHasAllOfHistory`, which is expected to fail.
