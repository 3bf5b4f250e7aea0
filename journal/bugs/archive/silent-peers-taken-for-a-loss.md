# A replica reported a block as lost because its peers had sent nothing for 4 s

Found by models that overloaded a fleet. The replica said that neither a peer nor the archive had the block, and asked for a new post, while busy peers held it.

**Cause.** The relay has no way to say no, so silence was the only sign of absence.

**Fix.** When the archive lacks the block, the replica asks each peer that it fetches old blocks from, at `/v1/files/HASH`. It reports a loss only if all answer that they lack it. The leader stops naming a peer that is dead or paused.

Letting the leader drop the report was rejected, since it knows which blocks a replica holds only near the tip. Peers of release 0.7.0 lack the route, which counts as a no.

**Tests.** `ArchiveFetcherTest.aBlockThatTheArchiveLacksIsNotLostWhileASlowPeerMayHaveIt` and `DroppedBlockTest.aPeerLacksAFileOnlyIfItSaysSo`.
