# `tipfleet drain A B C D` drained the last replica without `--force`

Found by a model that tested the core, in four runs of five on a busy machine.

**Cause.** The command reads the status before each name, and the leader reuses one view for 50 ms. That view could be older than the drain that it had just confirmed.

**Fix.** A node drops the reused view before it confirms a drain. Two operators who each drained one of the last two replicas in the same moment still got past the guard. So from feature level 2 on the log applies it too (`CoordinatorTest.twoDrainsAtOnceLeaveOneOfTheLastTwoReplicasServing`).

**Test.** `AdminIT.theStatusShowsADrainAsSoonAsItIsConfirmed`.

**The last replica could also be drained while it restarted or was benched**, as a model that tested these fixes noticed. The guard asked whether it served. It now asks whether another does (`CoordinatorTest.norIsTheLastOneDrainedWhileItIsAway`).
