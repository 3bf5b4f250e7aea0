# One node without the archive blocked `restore`, or made it fail and go ahead

Found by a model that tested the operator's tools.

**How it showed.** One of three new coordinator nodes lacked the archive's mount. If it was asked first, no restore ever began. If it was asked last, the command ended with 1, and the fleet was restored all the same.

**Cause.** The loop over the nodes passed over a node that did not answer, but not one that refused. The other commands' loop, just below it, did both.

**Fix.** Both loops share one attempt, and the message names the node. It costs nothing.

**Test.** `AdminClientTest.aRestoreGoesPastANodeThatLacksTheArchive`.
