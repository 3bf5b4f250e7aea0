# Moves reached nodes that should not have had them, and missed those that should

Found by a model that tested the operator's tools, but for the last row, which was a known issue. Each stopped the fleet, and none lost a tip.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| An old host booted for 3 s after a restore. At its next founding the restored fleet went to the lost site's addresses | Each node uploads its moves when it starts | A node uploads only while the newest record has not left it | `MovesTest.anOldHostDoesNotPutTheLostSitesMovesBack` |
| A host at an unchanged address returned with its old folder, and the restored fleet stopped at once | Its greeting taught its moves | A greeting names its sender's restores, and a left sender's moves are ignored. The left node takes the moves of a dialler that has a leader in place of its own, and so rejoins | `PeerLinksTest.aRestoredNodeTakesNoMovesFromAnOldHostThatItDials` and `anOldHostThatTheRestoredFleetDialsForgetsTheLostSitesMoves` |
| One flipped bit in a move on MinIO stopped foundings, records and `restore` | The store's error counted as an outage | Moves are read like records | `MovesTest.aMoveThatTheStoreCannotReadStopsNoFoundingAndNoRestore` |
| With one node down, a wiped node never found the replacement that dialled it | [It believed only a dialler with a leader](bug-core6-restores-and-moves.md), and that needed the wiped node | A node with no leader believes a dialler's own move if the archive has it | `PeerLinksTest.anEmptyNodeFindsAReplacementThatHasNoLeaderByTheArchivesMove` |
| A node with an old log, whose settings led to no peer, learnt no move | The same | The same | `PeerLinksTest.soDoesANodeWithAnOldLog` |

**Other fixes that I weighed, by argument only.** A restore could issue a move for every seat, or a mark that voids all earlier moves. The first would override the settings for good, also at the gateways. The second must be set
before the restore is known to happen, so a mistaken command would void a live fleet's moves.

**What is left.** A move does not name its history. So a copy of the archive from before a restore, put back, teaches the restored fleet the lost site's moves at its next founding. `members replace --force` mends that.
`MovesTest.norDoesACopyOfTheArchiveFromBeforeTheRestore` is expected to fail. By reading, a left node that joins a founding before any leader has dialled it keeps its moves too, and a host on 0.5.0 is still believed.
