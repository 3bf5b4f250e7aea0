# A fork that the fleet could not follow raised no warning

Found by a model that tested 0.7.0 on real processes. A hung disk, a damaged object and two rival publishers each left the dead branch served with no `Ledger-Lost`.

**Cause.** Only a final refusal raised the warning. A fork that merely waited raised none.

**Fix.** Feeds log a fork that they refuse retryably. Every coordinator node times such forks, provisional ones, and heads that the tip has not crossed to, so no election restarts the count. After 30 s the leader logs a warning.

**Cost.** A rewind whose check takes over 30 s now closes WebSockets.

**Test.** `CoordinatorTest.clientsAreWarnedOfAForkFromThirtySecondsOnUntilItIsServed`.
