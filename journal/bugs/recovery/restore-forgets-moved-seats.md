# A restore on the same hosts left the replaced nodes out

Found by a model that tested the core. Seats had been moved with `members replace`, and no settings had changed. Then every coordinator disk was lost. With one moved seat, `restore` succeeded and that node stayed out. With two, it failed.
No tip was lost, and no answer was wrong.

**Cause.** An empty node asks the archive for a move only when a dialler names its own, and with every folder empty none does. `ArchivedMoves.forgetUnknown` then takes the true moves for a lost site's, and deletes them.

**Fix.** An empty node that its peers ignore takes the archive's move of its own seat, if that leads to its own address. It then introduces itself again, and its peers look the move up as they would any dialler's. A move is so taken only if a running node is where it leads, which no lost site's is.

**A second restore left it out again**, as a model that read the code saw. The kept move was stored with the restores from before, so it counted as a lost site's until some node restarted. A node now stores its moves again when their [origin](moves-of-a-left-host.md) changes.

**What is left.** A node that starts only after `restore --force` needs `members replace` again, as its log says.

**Tests.** `PeerLinksTest.aRestoreKeepsTheMoveOfAnEmptyNodeThatRunsWhereItLeads` and `MovesTest.aMoveThatOutlastsARestoreIsStoredAgainAsTheRestoredFleets`.
