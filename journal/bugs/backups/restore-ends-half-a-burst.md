# A restored fleet served half of a fork that had been posted in a burst

Suspected by a model that tested backups, and then shown on real processes. A record was written during a burst, here for a drain, and a backup took it. The fleet that was restored from it
made the burst's first block its head. When the whole fork was posted again in a burst, clients saw the heights 8, 6, 7, 8 and 9.

**Cause.** The restored leader took the branch over as after an election, and ended it once a feed of the old name had been well for 10 s. But the publisher had not paused. The restore had lost its later posts.

**Fix.** A restore makes a provisional branch wait for a feed that never returns. That is a state which the rules already have: only a 202 for the branch's newest block, or its next block, ends the wait.

| Option | Why not |
| --- | --- |
| Cancel the branch | A repeat does not start a cancelled timer, so a whole fork would wait with no alarm. |
| Forget its blocks | After the loss of only the coordinator's disks, the publisher's next block would get `unknown_parent`. |

**Cost.** A fork that was whole waits after a restore for its next block or a repeat. The alarm `branch_held` says so, and after 30 s clients are warned.

**Test.** `CoordinatorTest.afterARestoreABurstWaitsForItsPublisherHoweverLongTheFeedsAreWell`.
