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

## The wait for blocks that may not come is gone

The independent check of 0.2.0 saw the tip catch up 5.5 s after a fault, because it was waiting for a lower branch. A plan that aimed forks at the seconds after
each fault then broke that deadline 12 times in 24. Our first fix kept the wait, but suspended it for 5 s after a replica is found gone. The checker pointed out that the leader
never notices a short pause, and that P4 lists three reasons to wait, of which "more may be published" is none.

So the tip now passes over a low block only while later ones are registered and being imported. We built that, and no wait at all, and ran both against 0.2.0:
three replicas on one machine, a fork at one block in four, 80 s, seeds 11, 12 and 13, one run each.

| 25 MB blocks | Times that the tip went down | Seconds below the highest tip | Longest lag of a fork's block, ms |
| --- | --- | --- | --- |
| Wait for 0.75 s of quiet (0.2.0, `ec10a21`) | 4, 0, 3 | 5.7, 0, 1.9 | 2,540; 1,569; 2,536 |
| **Wait only for registered blocks** | 6, 4, 8 | 12.2, 3.3, 9.6 | 309; 167; 355 |
| Never wait (one condition set to false; not committed) | 6, 4, 8 | 13.5, 3.5, 9.2 | 309; 253; 283 |

With 100 KB blocks and seed 11, the tip went down 3, 4 and 6 times. This is a real loss: payments are missing for three times as long, in exchange for a promise kept and a lag that is a
seventh. And on one machine with large blocks, what is left of the wait does nothing, since the publisher is slower than the import. It stays for small blocks and for
fleets that import slowly, where only the simulation has shown it to work. To have both, a publisher would have to be able to post a branch as a whole.
