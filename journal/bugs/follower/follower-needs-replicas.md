# The follower needed a serving replica to end a lost ledger

Found by a model that tested 0.7.0 on real processes. Behind a balancer the ledger stayed lost for good, and one drained replica made it last six minutes. A restarted follower never posted a lost tip again. After an import it held `--state` against the wrong block.

**Cause.** It asked replicas for the chain's id, the first block and old headers, and retried each refusal for 40 s. An import lowers their first block.

**Fix.** Feeds answer those questions, from the chain and the archive, and name the fleet's own first block. Each replica is asked once, and only if no feed can say.

**Test.** `FollowerRewindIT.aRestartedFollowerCrossesADeepForkWhileNoReplicaAnswers`.
