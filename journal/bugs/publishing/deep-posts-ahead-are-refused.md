# Under a permit, posts sent ahead were slow, and then refused for good

Found by a model that tested the fixes of forks before their release. Each answer took 0.2 s longer than the last, and after 5 s they got `unknown_parent`.

**Cause.** A post waited for news of the chain, which a deep block never enters.

**Fix.** Each accepted post wakes the others. One that still lacks its parent behind an earlier post gets a retryable 429.

**Test.** `PostsAtAnyDepthIT.aPermitTakesPlainPostsOfItsOwnBaseOnlyThroughAnyFeed`.
