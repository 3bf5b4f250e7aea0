# Silence never moves the head

A fork that is posted with no `head` parameter does not say where it ends. Releases 0.7.0 and 0.8.0 took a pause of 1.5 s for its end, and [had the feeds vouch for the silence](end-of-a-burst.md).
After three rounds of patches, 0.8.0 still listed three ways to split a fork, so that a payment on both branches went missing. Each needed a refusal that the leader could not hear of in time.
A publisher that simply paused split its fork too. A pause in a whole fork and one in half a fork have the same bytes, so no further patch could be safe.

## Options

A trial posted plain forks to a fleet of one replica, and looked a shared payment up 20 times a second. Each figure is from one run.

| | The timer of 0.8.0 | No timer in the fleet | Nor in `publish`, and a refusal after 30 s. Chosen |
| --- | --- | --- | --- |
| A pause of 12 s in a fork: look-ups that miss | 190 of 220 | 0 of 226 | 0 of 226 |
| A pause in a pipe into `publish` | 66 of 166 | 87 of 173 | 0 of 152 |
| One block replaces six, at 2 s a block: followed after | 1.9 s | 12.4 s | 12.6 s |
| An equal fork, and then the ledger stops | Followed in 2.1 s | The dead branch is served for ever, with a header from 30 s on | Refused from 30 s on |
| The shared payment is above the block that outgrows | Missed | Missed | Missed |

The third row is the cost. The last is why P2 now says "up to the block that outgrows the old branch"; only `head=false` helps there.
Refusing every plain fork would close that too, but an old publisher would stop at its first fork, while this rule heals as the ledger grows.

The refusal is needed because viem and ethers show no header. Its cost is that a stray rival on a quiet ledger stops queries until the next block or report.

**`publish` on a pipe.** The trial left an unended branch merely staged, so its dead rival was served with only a header. Posting its blocks plainly is unsafe: a plain post ends a run of `head=false`, and another publisher may have staged the parent.
Our first answer, `head=later`, staged a block provisionally and could never move the head. It [reached only new blocks of a shallow fork](bugs/publishing/silent-pipe-serves-dead-branch.md), and is gone.
`publish` now adds the branch's newest block to its report of the fork, and such a report ends in the refusal whatever kind of block it names.

Deleting the timer took about 780 lines from the product: the timer, the feeds' lists of refused blocks, the early refusal of large bodies, and the rules for overtaken posts.

## Upgrades

- `EndBranch` entries still apply, and `AwaitFeeds` entries still parse, so an old log replays as it did.
- A new feed always says that a post may be arriving, which stops the timer of an old leader. An old leader that hears only old feeds keeps its timer, and its known splits.
- The refusal waits for feature level 3. A node of 0.8.0 would take the entry for a mere warning, and its chain's copy of the alarm would part from ours.
- The first trial refused only if no warning stood yet. A fork that was refused at a feed before it was staged, or that was overdue when the level rose, would have been served with a header for ever. A refusal may now follow a warning.

## The check

`PostRulesModel` lets a provisional branch become overdue at any moment, and lets the publisher end it, with late copies of every post. With the old `EndBranch` in that place, as `SILENCE_ENDS_A_BRANCH`, it finds half a branch served.
The rules hold in all 1,783,314 states. That took four minutes on three cores, so the suite counts an overdue branch as one of the ledger's four moves, which leaves 1,392,173. We had guessed that this step tripled the time, and it added only about a quarter of the states.
`UnendedBranchIT` shows the hint, the refusal and its end on real processes.

On the finished code the trial gave 0 misses in 231 look-ups for the pause in a fork, and 0 in 174 for the pipe. The refusal began at 30.2 s, and outlasted a kill of every node.
In an upgrade from 0.8.0, node by node, the timer stopped once the feed was new, and the new nodes replayed its entries.

Of the scripts that show earlier bugs, 20 about forks and marks were run, and pass. `faults-hung-feed-holds-dead-branch` and `suspects-fork-burst-stops-the-tip` relied on the timer, and ran from a copy that gives `head=true`.
The publisher in `faults-lib` was changed likewise, and its long fault run was not repeated.
