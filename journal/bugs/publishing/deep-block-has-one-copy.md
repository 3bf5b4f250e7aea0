# A deep block's 202 had one copy

Found by a model that tested 0.7.0 on real processes. One wrong byte in the new branch made a rewind refuse every query for good. Before the commit, it made `follow` repeat the branch's end for ever.

**Cause.** Deep blocks went only to the archive, and so did the plan.

**Fix.** The feed keeps both on its disk until the branch is crossed, and puts back what the archive loses. A feed that lacks a block asks the others through the leader's list of missing blocks. If none has it, the end gets `unknown_parent`, on which `follow` sends the branch again.
A spare object would have needed no disk, but an archive that is put back loses both. In three runs that put an older copy of the archive back during a rewind, the fleet finished by itself.

**Cost.** A feed needs room for the whole branch. An end whose ancestor is unknown is refused 3 s later.

**Test.** `PostsAtAnyDepthIT.aRewindOutlastsTheLossOfItsPlanAndBranchAndTakesNoReportMeanwhile`, and `PostsAtAnyDepthIT.aStagedForkGetsTheSameAnswers`.
