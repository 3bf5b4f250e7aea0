# A hung replica made the feed call abandoned blocks `tip`

Found by a model that tested 0.7.0 on real processes. Its importer hung through a rewind, and it went on answering the feed from its old log.

**Cause.** The question named no generation.

**Fix.** It does, and a replica of another generation refuses.

**Test.** `DroppedBlockTest.aReplicaGivesItsLogOnlyToPeersOfItsGeneration`.
