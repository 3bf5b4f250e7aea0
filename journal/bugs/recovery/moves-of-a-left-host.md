# Moves reached nodes that should not have had them, and missed those that should

Found by a model that tested the operator's tools, but for the last row, which was a known issue. Each stopped the fleet, and none lost a tip.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| An old host booted for 3 s after a restore. At its next founding the restored fleet went to the lost site's addresses | Each node uploads its moves when it starts | A node uploads only while the newest record has not left it | `MovesTest.anOldHostDoesNotPutTheLostSitesMovesBack` |
| A host at an unchanged address returned with its old folder, and the restored fleet stopped at once | Its greeting taught its moves | A greeting names its sender's restores, and a left sender's moves are ignored. The left node takes the moves of a dialler that has a leader in place of its own, and so rejoins | `PeerLinksTest.aRestoredNodeTakesNoMovesFromAnOldHostThatItDials` and `anOldHostThatTheRestoredFleetDialsForgetsTheLostSitesMoves` |
| One flipped bit in a move on MinIO stopped foundings, records and `restore` | The store's error counted as an outage | Moves are read like records | `MovesTest.aMoveThatTheStoreCannotReadStopsNoFoundingAndNoRestore` |
| With one node down, a wiped node never found the replacement that dialled it | [It believed only a dialler with a leader](restores-and-moves.md), and that needed the wiped node | A node with no leader believes a dialler's own move if the archive has it | `PeerLinksTest.anEmptyNodeFindsAReplacementThatHasNoLeaderByTheArchivesMove` |
| A node with an old log, whose settings led to no peer, learnt no move | The same | The same | `PeerLinksTest.soDoesANodeWithAnOldLog` |

**Other fixes that I weighed, by argument only.** A restore could issue a move for every seat, or a mark that voids all earlier moves. The first would override the settings for good, also at the gateways. The second must be set
before the restore is known to happen, so a mistaken command would void a live fleet's moves.

**A copy of the archive from before a restore**, put back, taught the restored fleet the lost site's moves at its next founding, since a move did not name its history. Now each one in the archive has the fleet's restores, and a reader
passes over those that are left. A node with an empty folder goes by the newest record's restores. That record is read only when a move is news, so a usual founding makes no more requests.
`MovesTest.aCopyOfTheArchiveFromBeforeTheRestoreTeachesNoMoves` was expected to fail, and now passes.

**An old host whose log was damaged**, and whose `moves.json` was intact, greeted like a newcomer, and the restored fleet took its moves. A model that tested the core found it. Moves that a node has read from its folder now make it
greet as one with a past, so it counts as left, and it forgets them as one with a log does. The cost: a replacement in a restored fleet that restarts before it has joined, and alone was told of its move, must be told again.
`PeerLinksTest.anOldHostWhoseLogIsLostTeachesNoMovesEitherAndForgetsThem` shows it.

**Such a host also told replicas, feeds and gateways**, in the moment before it forgot its moves, and they never give a move up. The same model found it. A node now tells them the moves from its folder only once the archive has shown that it is not left, or it runs.
My first fix waited also while the archive was away. A tester then showed that replicas could not find a moved founder, whose seed lacked their tips. My second told them at the first failed read, and an old host whose settings named the lost archive again stopped the fleet. Now a node that cannot ask tells them once it takes part in a founding, which one beside a running fleet does not. `MovesTest.frontsHearOfTheMovesInAFolderOnlyOnceNoRestoreIsKnownToHaveLeftIt` shows it. The node's own poller is such a front, so
before this a host that had rejoined proved no tip when it led.

**A copy from before a move** stayed without it until some node restarted, so the replaced host was not kept out. A founder, or a leader that finds its record gone, now uploads what the archive lacks. If blocks keep coming and no request fails, that still waits for the next start of a node.
`MovesTest.aCopyFromBeforeAMoveIsGivenItAgainWithTheNextClaim` shows it. A model that tested that fix found that it missed a copy of the running generation, for which the leader made no claim.
It now makes one (`RestoresTest.anIdleLeaderClaimsAgainEvenIfTheCopyIsOfItsOwnGeneration`).

**Two more ways**, which a tester showed. A left node that joined a founding kept its moves, and was then believed. And an empty node took a left host's moves, and passed them on.
Both judged a greeting by their own restores alone. Now a node that has no past, or lacks its greeter's restore, first asks the archive for the fleet's. It ignores a left greeter's moves, and if it is left itself it takes the greeter's in place of its own.
A node is greeted before it can answer a claim, so this comes before any founding. I did not give each move its restores, since a restore in place must keep its moves, and would have to rename them at every front.
The tests are `PeerLinksTest.anOldHostForgetsThemBeforeItCanJoinAFoundingOfTheRestoredFleet`, `butNotOnAPeersWordAlone` and `anEmptyNodeOfARestoredFleetTakesNoMovesFromAnOldHostThatItDials`.

**Both came back while the archive was away.** A node's moves counted as those of whatever log it had, and an empty node's as an operator's. Now they have an origin: the restores of the log that the node started on, or of the peer that it heard them from (`MoveOrigin`).
A greeting names the origin, so restored nodes ignore such moves. A node that then runs on a later log takes a peer's moves in their place. Until then it stores none, and tells no front.
If no peer has newer ones for 5 s, the fleet was restored where it stood, and they hold. `MovesModel` came first, and fails without each of the three rules.
The tests are `PeerLinksTest.butItPassesThemOnToNoRestoredNodeAndNoFront` and the two after it, and `MovesTest.anOldHostThatJoinsAFoundingStoresNoneOfTheLostSitesMoves`.

**Rejected.** A restore could outbid each of the archive's moves with one to the new address, which would need no origins. But a clone's folder would then lead the real fleet to the clone.

**A greeting could outlive its link.** It waited up to 2 s for the archive, and then seated a process that might have gone. A model that read the fix saw that. `PeerLinksTest.aGreetingIsDroppedIfItsLinkClosesWhileTheArchiveIsAsked` shows it.

**What is left.** The first three have tests that are expected to fail.

- If the archive is silent, an empty node believes an old host's moves for its own use. It hears the same in a fleet that was never restored, where it must believe them to rejoin. They can keep it out until the archive answers. If it and that host hear no restored node, they also tell the fronts.
- If the archive is a copy from before the restore, an empty node believes that too. An idle leader ends this within a second.
- A moved node that starts only after `restore --force` stays out. The operator has said that it is dead, and it looks like a lost site's host whose folder was emptied. Taking that one's move would unseat a live node.
- By reading, a host on 0.5.0 is still believed, and so is an old host that restarts in the moment between joining and being greeted.
