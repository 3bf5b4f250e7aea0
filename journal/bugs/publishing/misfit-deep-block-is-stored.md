# A deep block that did not fit its parent was stored, and spoiled its branch

Found by one table of posts and results, run at depths 5 and 50, through one feed and two, with `rewind=true` and under a permit.
A staged deep block with a wrong height got 202. The right block then got `conflicting_block`, so the fork could never be followed. Marks that contradicted the parent's were stored for good in the same way.

**Cause.** The log judges an ordinary post against its parent. A deep one was judged only with its branch's end.

**Fix.** The feed judges height and marks before it stores a block. If another feed took the parent, that costs a download.

That exposed an older slip. A feed that knew a lost block's header asked the replicas for 5 s, and then gave up though another feed had put the block back meanwhile. It now looks again. `PostsAtAnyDepthIT` shows that.

**What differs.** With `rewind=true`, a block may come before its parent, as in 0.7.0, and is then judged with the end. The two intakes also remain two: an ordinary block is judged by the log, which cannot hold 100,000 deep ones.

**Test.** `PostTableIT`.
