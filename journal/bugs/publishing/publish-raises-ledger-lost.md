# `publish` raised `Ledger-Lost` for a fork that it then followed

Found by a model that tested 0.7.0 on real processes. A lagging tip made the fork final between `publish`'s look and its post.

**Cause.** `BranchPoster` posted the refused block as the head before its caller could turn to a rewind.

**Fix.** The caller sees the first refusal, and reports the fork only if it cannot rewind.

**Test.** `DeepForkIT.aForkThatALaggingTipMakesFinalWhileItIsStagedGoesOnAsADeepOne`.
