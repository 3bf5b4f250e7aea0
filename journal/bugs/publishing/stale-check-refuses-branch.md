# A rewind's last post could get the 409 of an old check

Suspected by a model that read the code. A check may end after its post, and keeps its result for a minute. If it found a block lost, and that block was then posted again, the repeat of the last post still got the final refusal.

**Fix.** A check that failed before the post came runs once more. Its second failure is believed, or a slow check could never refuse.

**Test.** `CheckQueueTest.aFailureThatNoPostWaitedForIsCheckedOnceMore`.
