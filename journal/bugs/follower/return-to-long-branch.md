# A return to a long abandoned branch was never followed

Found by a model that tested 0.7.0 on real processes. The follower logged `Published up to 63` for ever, while the fleet served the dead branch.

**Cause.** It ended the branch after 33 blocks. That block had been served before, so its post moved nothing, and the receipt was ignored.

**Fix.** `abandoned` is a failure, after which the follower rewinds to the node's head.

**Test.** `FollowerRewindIT.aReturnToALongBranchThatWasServedIsFollowed`.
