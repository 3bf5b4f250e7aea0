# A leader whose path to the replicas slowed by degrees kept the lead

Found by a model that tested the core. The delay from the leader to the replicas grew to 0.8 s, while its links to both followers stayed quick.
The replicas were given up and came back again and again, and 14% of queries were refused for as long as the delay lasted.

**Cause.** [The earlier fix](slow-leader-keeps-lead.md) counted a renewal from its arrival if its proof of hearing was under 0.9 s old. At 0.8 s the answer to an announcement passes that test.
So the replica counted as reached for 0.6 s more, though the leader found it silent after 0.1 s.

**Fix.** A renewal counts from when a quick path would have brought it: one renewal interval after its proof. A replica is then reached exactly as long as it is not silent. That replaces the test of the proof's age.

**Cost.** A leader hands over, at most once in 30 s, whenever most replicas are silent, also if the slowness is their own.

**Test.** `SlowLinksIT.soDoesOneWhoseDelayGrowsToJustUnderTheSilence`, which failed without the fix. In the tester's script, none of 199 queries was refused afterwards.
