# `follow` raised `Ledger-Lost` for a return that it then followed

Found by a model that tested the clients and connectors.

**How it showed.** The fleet rewound to a branch of at most 16 blocks, and the node went back to the first branch. Answers had `Ledger-Lost` until the second rewind began, and a stream got `lost`, which stops the deposit recipe.

**Cause.** The fork was at the final height, so the follower posted the branch as an ordinary head. But the rewind had settled its first block as abandoned, so the feed answered `fork_too_deep` and raised the alarm.

**Fix.** A fork at the final height stages its first block alone, as `publish` does for every fork. If that is `abandoned`, the follower rewinds. Staging first in every fork would cost each a further post.

**Test.** `FollowerRewindIT.aReturnThatForksAtTheFinalHeightIsFollowedWithNoWarning`, which fails without the fix.
