# A peer that had not heard of a rewind could give the dead branch's entries

Suspected by a model that read the code, and never seen in a fleet. A wiped replica reads forgotten entries of the settled log from any serving peer.

**Cause.** The request named only an entry's number, and after a rewind or a restore the same number is another entry.

**Fix.** It names the asker's generation too, and a peer of another refuses. The asker then tries other peers and the archive. A peer of release 0.7.0 ignores the parameter.

**Test.** `DroppedBlockTest.aReplicaGivesItsLogOnlyToPeersOfItsGeneration`.
