# A repeated post got the wrong status

Found by a model that tested 0.7.0 on real processes. The tip, its ancestors and abandoned blocks were called `accepted`. After a return in two rewinds, a final block was called `abandoned`.

**Cause.** The feed looked at no unsettled block, and took a settled one's first entry.

**Fix.** It reads the chain for any repeat, and takes the last entry.

**Cost.** A repeat may wait 0.4 s for a chosen tip to start.

**Test.** `PostsAtAnyDepthIT.aStagedForkGetsTheSameAnswers`.
