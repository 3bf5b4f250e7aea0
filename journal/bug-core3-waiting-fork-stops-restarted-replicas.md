# While a chosen fork waits for the archive, a replica that restarts serves nothing

Found by a model that tested the coordinator's fixes. **Not fixed.** With the archive away and a node down, the next block was a fork. Each replica that was then restarted refused every query, until none served. No answer is wrong, and it ends when the archive or the node returns.

**Cause.** It is a cost of [the wait that keeps the tip](bug-excused-k11-one-old-disk-loses-tip.md). A restarted replica takes the started tip only if that is an ancestor of the choice, since its holdings say nothing of older branches. The leader also names no started tip if it has
been restarted since the choice.

**What was tried.** Taking it whenever the replica has every served block failed six simulated seeds in 2,000. The next thing to try is to have `Holdings` list the last started tip too, and to keep that tip in the replicated state.

**Test.** `ReplicaSessionTest.itDoesSoTooIfTheChoiceIsAFork` shows it, and is expected to fail.
