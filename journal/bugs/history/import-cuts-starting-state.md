# An import whose lowest range was shorter than its starting state lost accounts

Found by a model that tested imports in release 0.7.0.

**What happened.** The state took 20 blocks, and the range with `--state` had 10. Half the funded accounts were served with a balance of 0.

**Cause.** The next range had no parts of the state, but the mark still said that it was whole from block 19.

**Fix.** `JoinedInputs` refuses a block up to that mark from any other source, and inputs that end below it. One file that was split into several is still taken; nothing tells it from files of two origins.

**Cost.** None.

**Test.** `NodeImportIT.aRepeatTracesOnlyWhatItLacksAndALaterStartNeedsTheState`.
