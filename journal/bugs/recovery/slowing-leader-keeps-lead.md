# A leader whose path to the replicas slowed by degrees kept the lead

Found by a model that tested the core. The delay from the leader to the replicas grew to 0.8 s, while its links to both followers stayed quick.
The replicas were given up and came back again and again, and 14% of queries were refused for as long as the delay lasted.

**Cause.** [The earlier fix](slow-leader-keeps-lead.md) counted a renewal from its arrival if its proof of hearing was under 0.9 s old. At 0.8 s the answer to an announcement passes that test.
So the replica counted as reached for 0.6 s more, though the leader found it silent after 0.1 s.

**Fix.** A renewal counts from when a quick path would have brought it: one renewal interval after its proof. A replica is then reached exactly as long as it is not silent. That replaces the test of the proof's age.

**Cost.** A leader hands over, at most once in 30 s, whenever most replicas are silent, also if the slowness is their own.

**Still open.** A model that tested this fix found that it does not help at 0.66 s: 9 to 11% of queries were refused. At 0.72 s the leader handed over.
Just above 0.6 s a replica is silent for about 60 ms at a time. That removes it from the fleet, but the hand-over needs a low reach in two hellos in a row.
Two mends were considered, and neither was built. Counting a replica as unreached for a second after each lapse would also count every replica after an election, so each new leader would hand over.
A shorter limit than the leader's own would move the lead whenever most replicas pause for 0.4 s.
A test at 0.8 s failed without the fix and passed twice with it. On a busy machine it then saw no hand-over for a minute, and the logs did not say why. So the issue is listed up to 0.9 s, and that test may fail.

**Tests.** `ReachableReplicasTest.aReplicaIsReachedOnlyWhileItIsNotSilent` has the rule, and `SlowLinksIT.butOneWhoseDelayGrowsToJustUnderTheSilenceMayNot` what is left. In the script that showed it, none of 199 queries was refused afterwards.
