# On a pipe that never rests, `publish` could hold or cut a fork

A model that listed the known issues of 0.7.0 found this in [an earlier entry](../serving/buffered-pipe-holds-dead-branch.md).

**Cause.** Only the blocks' times ended a branch there. Made-up times never did, and a slow clock did so too soon.

**A fix that was undone.** In `cb432823`, times ended only a branch that had outgrown the head, and 20 s after that it ended anyway. A model that tried to break this found two worse bugs:

- With true times and a block every 2 s, a fork that was 20 blocks shorter left the dead branch served for 48 s, with no warning.
- A feed's outage of 21 s counted as the pipe's time, so a fork that had come whole was cut, and a payment vanished.

**It stays open.** A next try must time blocks by when they left the pipe, and offer a staged fork to the fleet so that its warning runs.
