# Tips are ordered by the log, and not by height

## The problem

P2 says that a client never gets an older block. After a fork, height does not say what is older: the new branch may be
shorter, and the ledger may return to a branch that it abandoned.

## Options

| Rule for the next tip | What happens |
| --- | --- |
| The highest block that all hold | A shorter fork never wins, although the ledger has chosen it. Not built. |
| The newest block on the head's branch that all hold | While a fork is arriving, that is the common ancestor, so the tip steps back. Built as the planted bug `STEP_BACK_TO_THE_COMMON_ANCESTOR`, which breaks P2 in 212 of 500 seeds. |
| The same, but with a higher order than the present tip | Chosen. A block is registered after its ancestors, so one comparison rules out every ancestor and every former tip. |

The cost is that a return to an abandoned branch takes effect only with that branch's next new block.

## One number for each replica

Between two forks, the head's branch only grows, so what a replica holds of it is one number. The leader keeps a count
of replicas for each order, and a renewal costs it the same at any size of fleet.

The catch is discards. A replica reports block B, the ledger forks away, the replica drops B for room, and the ledger
comes back. The leader would count a copy that is gone. So a report names the last fork that it knows of and counts only
until the next, and a tip entry does nothing if a fork was logged between its preparation and its commit. This came from
reasoning, not from a failing seed. The price is a fresh report from everyone after each fork, which they would send
anyway when they import its first block.

## What failed

**"Too far ahead" deadlocked.** The limit was on height above the tip, so that a fork always has room. In the first
2,000 seeds, a fleet with a limit of 6 stopped for good. Its tip had moved down to a short branch and was the head.
The ledger then returned to the long branch, with a block more than 6 above the tip. The publisher was told to retry
when the tip had moved, and the tip had nowhere to go. The limit is now waived when the tip is the head (a560dec).

I considered exempting every fork from the limit instead. Two branches that take turns would then grow without bound.

**The tree needed two more bounds.** The window and the limit bound its height but not its width. Never-served
branches can be forgotten, oldest first. Abandoned tips cannot: a forgotten one could be posted again and be the tip
twice, with another final height and so other answers. With 256 of them above the final height, forks are refused
until the ledger grows.

## Lower branches

A fork of depth 6 arrives one block at a time. Moving to its first block at once would hide five blocks of payments,
most of which come back. The tip waits until the branch is as high, or has been quiet for 0.75 s, or 2.5 s have
passed. The 2.5 s count from the fork's registration, on every coordinator node. Counted from when the block is held,
they would add to a straggler's grace and an election, and pass P4's deadline. The 0.75 s is a guess at one large
block's encoding, and was not tuned. The fork was still too late a start: see [judging-p4.md](judging-p4.md).
