# A replica that met a damaged part waited hours or days before it repaired it

Found by a model that tested the store. Past balances stayed refused, with no alarm.

**Cause.** The replica left each one with an earlier turn the whole time of a rebuild, which is 11 hours for a run of three days. Nobody told those replicas.

**Fix.** All turns fall within 30 s. So that many replicas do not then cut the same part for hours, the one that begins keeps rewriting a small object under `rebuilding/`, and the others wait while that changes.
Each of them reports the part as its trouble meanwhile.

Telling all peers was rejected: it needs a message to every replica, or a listing by each every few seconds. So a peer's sound copy is still used only if that peer meets the damage or scrubs the part.

**Cost.** One small write for each segment's worth of a rebuild, from feature level 2. Two replicas that begin at the same moment both finish.

**Test.** `ArchiveUpkeepTest.aPartThatAQueryMissesIsMendedWithinTwoMinutesWhateverTheReplicasTurn`.

A repair that failed, say because the part's headers were still missing, was then forgotten until the next query or pass. It is now repeated at ever longer gaps: `aRepairThatFailsIsTriedAgainWithNoOtherQuery`.
