# A slow repeat split a burst, and overlapping repeats held one

Found by a model that tested the fixes of forks before their release. Both came with [the new timer](../../end-of-a-burst.md).

**Cause.** To keep polling from holding a branch, a repeat held nothing once it was read. But its publisher still waits for the feed's disk. And before it was read, it held without limit.

**Fix.** Every post holds the branch, and a block's first two 202s start the pause. The limit on late posts is back, but only once a block is polled.

That [bred another bug](polls-hide-next-post.md), whose fix and tests replaced it.
