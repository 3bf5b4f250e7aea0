# During a rewind, a report of a lost ledger got 200 and was ignored

Found by a model that tested 0.7.0 on real processes. The dead branch was then served with no alarm.

**Cause.** The log calls every known block's post a repeat during a rewind, and the feed took that for success.

**Fix.** Reports, and other posts with `current=true`, get 503 `rewinding`.

**Test.** `PostsAtAnyDepthIT.aRewindOutlastsTheLossOfItsPlanAndBranchAndTakesNoReportMeanwhile`.
