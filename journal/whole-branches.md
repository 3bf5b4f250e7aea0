# Whole branches

Staged blocks wait outside the tree and join it in one event, so the tip crosses a fork in one step.

## The problem

A fork used to be posted block by block, and each block became the head. With a payment in the newest block of both branches
of a 6-deep fork, clients got 404 for 1 to 2.3 s. Over many smaller forks, 61% of such payments were missing from some served
tip. The leader could only guess whether more of a branch was coming, and P4 does not let it wait for a block that may not come.

## What the model ruled out

The rules of `PostRules` were model-checked before they were built, with two branches, any number of followers, and posts that
come late or twice. Each of these simpler rules has a counter-example.

| Rule | What goes wrong |
| --- | --- |
| A block keeps the order that it got when staged | One that was staged before the present tip can never be the tip. |
| A staged ancestor of the head may be the tip | Half a branch is served. |
| Replicas import only one successor when their disks are full | The tip sticks below a run. |
| Posting a known block again makes it the head | A late post of a parent takes the head back. |
| `after` is checked before "known", or at the feed | The retry of a post that worked gets 409; or two feeds both pass. |

## Which order a skipped block gets

Replicas report what they hold as orders, and the leader's tallies and timers compare orders. A run joins the tree in one
event, which has one version, so its blocks cannot each have a new order.

| Option | |
| --- | --- |
| Advance the version by the run's length | Updates of a chain count on one version for each event. |
| Give all of them the new head's order | A replica that holds half of the run would report the whole. |
| Give them their parent's order (chosen) | Holding half of a branch counts as holding its fork point, which is true. |

With the last, the import plan needed no change either: skipped blocks are no newer than the tip, so its limit on successors
passes over them, and the first successor brings its whole run. Two places that looked a block up by its order did need a
filter, and one of them, the replica's log of what it holds, would have misled the checker. A third was missed at first: the
importer took staged blocks for history, and fetched them at the throttled rate.

## Where a branch ends in a stream

`publish` reads blocks with nothing to mark a branch's end. Holding every block back until the next arrives would delay a live
pipe by a block interval. Staging each block and promoting the last would post that one twice. So a child of the head goes at
once, and only a rival is held back: until the next block shows whether it was the last, or for 3 s on a pipe.

## Checking it

The checker need not look at payments. It already compares every answer with the model at the block that the answer names, and
rejects a step back to the fork point. So it only had to learn that a staged block is no place where the ledger stood.
