# The follower lost the ledger by rewinding to the fleet's own block

Found by a model that tested 0.7.0 on real processes. The node went back to the old branch during the search for a deep fork's base. Queries got `ledger_lost` for 36 s.

**Cause.** The search mixed answers from two branches. The follower then posted an ancestor of the head with `current=true`.

**Fix.** It begins again if the base's child, or the branch's end, is on the fleet's branch.

**Test.** `FollowerRewindIT.aNodeThatReturnsWhileItsForkIsSoughtLosesNoLedger`.
