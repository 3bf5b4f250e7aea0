# Where a burst ends

A fork that is posted with no `head` parameter ends when its publisher pauses. In 0.7.0 the leader's timer ran unless a live feed objected, so [any fault of a feed ended the burst](bugs/publishing/feed-trouble-splits-burst.md).

| Option | Result |
| --- | --- |
| Wait a few seconds more after a fault | A longer fault splits the fork all the same |
| Ask only the feed that took the last post | Fails in `BurstModel`: a balancer sends the next block to another feed, which dies |
| Ask every feed that is live at the 202 | A feed counts as live for 0.9 s after it froze. A publisher that hedged away from it after 0.5 s would be held for good |
| Keep the list of feeds in the leader's memory | Fails in `BurstModel`: a zone takes the leader and a feed together |
| Ask that feed, and each that has been heard since; log the live ones for the next leader. Chosen | Holds in the model, and in 1,000 seeds of the simulation |

Feeds send a heartbeat as soon as they learn of a post of the branch, so "heard since" is known before the 202 in all but a race of one message.
The wait is cleared when the log accepts a post, not at its 202. The post holds the branch until it is answered, and a refusal is new trouble.

**A wrong guess.** We thought that a wait could always be prolonged safely. But a lagging tip waits for a provisional branch, whose last block can get `too_far_ahead` until the tip moves. The old timer broke that cycle by serving half.
Posts are now exempt from the limit meanwhile. Exempting only that branch left 2 of 1,000 seeds stuck. The exemption was first a rule of edition 3, and the simulation then stuck at feature level 1. The limit is a logged parameter, so the leader lifts it at any level.

**Repeats.** A publisher may repeat a block because its answer was lost, or to poll. Our first rule let no repeat hold a branch once it was read, and every unread post hold it. A model that tested it [broke both halves](bugs/publishing/repeats-split-or-hold-burst.md).
Now every post holds the branch. A block's third 202 shows polling, after which repeats hold it for 5 s more at most.
