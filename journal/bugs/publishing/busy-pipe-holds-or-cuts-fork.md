# On a pipe that never rests, `publish` could hold or cut a fork

A model that listed the known issues of 0.7.0 found this in [an earlier entry](../serving/buffered-pipe-holds-dead-branch.md).

**Cause.** Only the blocks' times ended a branch there. Made-up times never did, and a slow clock did so too soon.

**A fix that was undone.** In `cb432823`, times ended only a branch that had outgrown the head, and 20 s after that it ended anyway. A model that tried to break this found two worse bugs:

- With true times and a block every 2 s, a fork that was 20 blocks shorter left the dead branch served for 48 s, with no warning.
- A feed's outage of 21 s counted as the pipe's time, so a fork that had come whole was cut, and a payment vanished.

**Fix.** Outgrowing the head and a later block's time are each only a sign. Both end the branch at once. One ends it when the pipe rests, or when the reader has waited 20 s more for input.
So a shorter fork still ends by its times, and an outage counts for nothing, since the reader then waits for the fleet. Blocks are timed as they leave the pipe.
A fork with no sign is [reported](bad-disk-and-fork-warnings.md), so clients are warned after 30 s.

**Cost.** A shorter fork with true times ends half a second later, or up to 20 s later if the pipe never rests.

**What no rule can tell.** A fork that is still coming 20 s after a sign has the same bytes, at the same moments, as a shorter one and later blocks.

**Tests.** `BranchEndTest`.
