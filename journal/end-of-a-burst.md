# Where a burst ends

A fork that is posted with no `head` parameter ends when its publisher pauses. In 0.7.0 the leader's timer ran unless a live feed objected, so [any fault of a feed ended the burst](bugs/publishing/feed-trouble-splits-burst.md).

| Option | Result |
| --- | --- |
| Wait a few seconds more after a fault | A longer fault splits the fork all the same |
| Ask only the feed that took the last post | Fails in `BurstModel`: a balancer sends the next block to another feed, which dies |
| Ask every feed that is live at the 202 | A feed counts as live for 0.9 s after it froze. A publisher that hedged away from it after 0.5 s would be held for good |
| Keep the list of feeds in the leader's memory | Fails in `BurstModel`: a zone takes the leader and a feed together |
| Ask that feed, and each that has been heard since; log the live ones for the next leader. Chosen | Holds in the model, and in 1,000 seeds of the simulation |

Feeds send a heartbeat as soon as they learn of a post of the branch, and the 202 waits for that, so "heard since" is known before it.

**A wrong guess.** We thought that a wait could always be prolonged safely. But a lagging tip waits for a provisional branch, whose last block can get `too_far_ahead` until the tip moves. The old timer broke that cycle by serving half.
Posts are now exempt from the limit meanwhile. Exempting only that branch left 2 of 1,000 seeds stuck. The exemption was first a rule of edition 3, and the simulation then stuck at feature level 1. The limit is a logged parameter, so the leader lifts it at any level.

## Which posts hold a branch

The first rule let a publisher poll by posting, and took the log's acceptance of a post for its 202. It needed a count of each block's answers and four timestamps, and
[three](bugs/publishing/repeats-split-or-hold-burst.md) [patches](bugs/publishing/polls-hide-next-post.md) each bred a bug. This replaced it:

- A post holds the branch while its publisher may be waiting for it. If it fails, or its client leaves, that is its feed's trouble.
- Only a 202 for the newest block, to a client that is still connected, ends trouble. Every 202 starts the pause again.
- The refusal of a higher block holds the branch for 10 s, whatever is repeated.
- That 202 also overtakes the posts that began before it, unless they may bring more of the branch. So a hung disk holds nothing that went on elsewhere.

`BurstModel` has two publishers, two feeds that stall, refuse and die, posts that are given up and register later, and elections: 653,816 states. It was written first, and found two holes in the design.
A first block that was given up, and registered later, ended its branch; so a new block is its feed's trouble until a 202. And a feed that returned in mid-burst was unknown to the next leader; so the leader logs whom it waits for.
The model has no delays on links. [A slow link](bugs/publishing/slow-link-splits-burst.md) was found on real processes.

**Cost.** A publisher that repeats a block more often than every 1.5 s holds its own branch, with the warning after 30 s. One that half-closes its connection waits 10 s.

## What holds nothing

A feed that was lost before the last 202 holds nothing, though a publisher may turn to it. The leader hears the same as when that feed is dead and the fork is whole. The publisher may stay there for any time, so only a wait
without end would be safe. That would stop every shorter fork for as long as any feed is down. `BurstModel` shows both sides, as `PUBLISHER_WAITS_AT_A_LOST_FEED` and `EARLIER_TROUBLE_HOLDS`.
The same goes for a refusal that no leader knows of, because its feed was cut off, or died before an election: a repeat at another feed then looks like the word that the fork is whole.
A cut-off feed [no longer uses up the pause itself](bugs/publishing/repeat-forgives-refusal.md).

## Why a fault costs 10 s

The wait runs from the end of the fault, so clients see 10 s plus the fault's length. We looked for three ways to end it sooner.

| End it when | Why not |
| --- | --- |
| The feed is back, and has seen no post | A publisher that could not connect is in its back-off, and the feed saw nothing. |
| Only the leader changed, and no feed refused anything | Feeds are unready in an election, so a balancer refuses in their place. Queries are refused too, and a publisher may wait for one. |
| The troubled feed had already vouched for the pause | If the branch is still waiting, another feed holds a post, whose retry may come to this one. |

The wait ends at once with the ledger's next block if that outgrows the old branch, and 1.5 s after a repeat. The alarm `branch_held` names the feeds, also one at which a post hangs.
`CoordinatorTest.afterAnElectionABurstWaitsTenSecondsThoughNoPostWasRefusedAndTheAlarmSaysSo` and `aProvisionalBranchWaitsUntilItsFeedHasBeenWellForTenSeconds` hold it to that length.
