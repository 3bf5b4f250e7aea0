# With two zones cut apart, a restarted node stayed out

Found by a model that tested faults. The leader's zone reached both. The node of one restarted, and that zone refused every query while the cut lasted.

**Cause.** A rejoin needs the word of both other nodes, and nobody founds while there is a leader.

**Fix.** If a node has the leader's log and still asks, the leader repeats its inquiry to the others, and passes their answers on with their start numbers. The rule is the same, and the models already let each answer take any time. A node of 0.7.0 answers such an inquiry like any other.

**Rejected.** A new founding would stop reads in every zone for 3 s, and needs the archive or every node.

**Tests.** `RecoveryTest.norDoesOneWhileThatMemberReachesReplicasToo` and `theLeaderVouchesForNobodyWhoHasNotAnsweredIt`.
