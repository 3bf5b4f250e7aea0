# While no replica served, a post's second copy could be in the feed's own zone

Suspected by a model that read the code, and shown with a unit test. After a restart of all replicas, the loss of that zone would have taken both copies of a confirmed block.

**Cause.** A copy in the same zone counts while no other zone serves. With nobody serving, that was true of every zone.

**Fix.** While nobody serves, it counts only if no other zone has a live replica.

**Cost.** Such a post waits for a replica of another zone, or for the archive.

**Test.** `CoordinatorTest.whileNoReplicaServesACopyInTheFeedsZoneIsNoSecondOneIfAnotherZoneIsAlive`.
