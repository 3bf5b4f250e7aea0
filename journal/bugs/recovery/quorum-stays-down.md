# A quorum with intact disks stays down while the archive is away and one node is dead

Reproduced by a model that checked records of clients' requests. **Not fixed, since no fix keeps the tips.** With the archive away and A dead, B restarts on its own disk. B and C refuse every query until A or the archive returns.

Take two runs. In both, C is cut off at tip T0, then A dies, the archive goes away, B restarts, and the cut heals. In the first nothing was posted meanwhile. In the second, A and B recorded and served T1, and B came back with a disk from before that.
B and C see the same in both. If they serve T0 in the first, they lose T1 in the second, with one old disk of three. It does not help if C was the leader and never stopped, since A and B may have elected another while it was paused.

| Idea | Why it fails |
| --- | --- |
| Let most replicas' chains stand in for the archive | One replica is enough to serve T1, and it may have joined after T0, so that neither B nor C has it in the roster. It may be dead now |
| Start every tip only when all nodes have it | Then one dead node stops the tip even with the archive well, which is the commoner fault |
| Let B prove that its disk is not old | A copy of a disk has every mark that the disk had |
| A command by which the operator vouches for the disks | It would shorten the outage, but the fleet still would not return by itself. It was not built |

The founder says what it waits for, in its log and in `tipfleet status`.

**Test.** `LostQuorumIT.withTheArchiveAwayTheTipMovesAndALostQuorumReturnsOnlyWithEveryNode` shows the wait, and `RecoveryTest.withoutTheArchiveTheyWaitForTheThirdAndLoseNoCommit` plays the second run.

The promises allow that wait, and `RecoveryLimitsTest.twoIntactDisksOfThreeWaitForTheArchive` shows it.
