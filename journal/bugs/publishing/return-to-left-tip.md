# A return to the tip that a rewind left was not followed, or lost its marks

The first was a known issue of 0.7.0. A model that tested rewinds found the second: that tip's child, posted with no marks, had a lower `safe` than its parent.

**Cause.** A settled entry has no marks. So the child had none to inherit, and the tip itself could not be served again with the same answers.

**Fix.** A rewind's entry in the lineage keeps the tip that it left, with its marks. The next rewind may end there on a publisher's word, if the marks come out the same. That tip has no served descendant, so nothing steps back.

That left [the middle of a branch, and earlier rewinds](return-lowers-marks.md).

**Tests.** `RewindTest.aReturnToExactlyTheOldTipIsFollowedAndToNoBlockBelowIt` and the next, `DeepForkIT.aReturnToExactlyTheOldTipEndsALostLedgerThatOutlastedARestore`, and `FollowerRewindIT.aReturnToALongBranchThatWasServedIsFollowed`.
