# Telling a slow import from a held tip

## The problem

On real machines the checker reported P4 broken, with tips 4.3 to 5.7 s after a fault. A fork's burst was probably still
arriving, which P4 allows, but the record could not show it ([real-machines.md](real-machines.md)). Clients cannot see who
holds what, so every import was allowed a fixed 2 s. That was wrong both ways: with 50 ms imports and a block every 2 s, a
dead replica could hold the tip for 4 s unnoticed.

## Options

| Evidence | |
| --- | --- |
| A longer allowance | Hides real faults |
| The leader's account of each wait | The party that is judged. A leader that miscounts holders would excuse itself. It is logged, for operators only |
| Polling each replica's metrics | A poll every 100 ms of 400 replicas is load of its own, and misses the killed |
| One line in each replica's log for each block | Chosen. It survives a kill, needs no option, and costs 150 bytes a block |

The line has its own time, counted by the monotonic clock from the start of the process, because the fault tests step wall
clocks by an hour.

## What the promise leaves open

- **When the excuse ends, how long may the tip take?** "No time" cannot be met. It gets 1 s from when all live replicas hold
  the block, and 3 s from when half do, which is what P4 gives a straggler. The 1 s is a handover of at most 0.25 s, and room
  for a busy machine; it was not tuned.
- **Who is live?** All but the dead, paused, cut-off and not yet returned. A stuck replica counts, and lacks the block.
- **A fork** stops the abandoned block's clock, but not the fault's.
- **Logs that excuse everything.** By the letter, a fleet that never imports keeps P4. The old rule against a standstill
  would have caught one, so it stays, at 15 s.

`HeldBlocksTest` has a breach and its nearest lawful neighbour for these rules. The same 5.7 s standstill is broken without
logs, kept when three of four live replicas lacked the block, and broken when only two did.

## The waits did add up

We had reasoned that the 2.5 s of patience with a lower branch were inside P4's 3 s. They were counted from the fork. If the
tip had already waited for a dead replica's lease or for an election, and the fork came just before that ended, the two
added up. The seeded simulation never saw it, because its trial of the deadline has no fork.

`ForkTrial` adds up the time in which the tip stands still while half the live replicas hold a successor. It fails or
stalls a replica, slows another, fails the leader seven times in ten, and sends one or two forks block by block, at imports of
50 to 900 ms.

| The patience counts from | Seeds over 3 s | Longest |
| --- | --- | --- |
| the fork | 35 of 5,000 | 4.05 s |
| when the tip began to wait, on every coordinator node | 2 of 20,000 | 3.21 s |

In both of those two, a second replica fell behind on a new branch and used up a grace of its own, which P4 gives it. The
trial now allows 5 s where the slow replica was benched, and 3 s otherwise. The old rule is a planted bug, caught in 24 of
5,000 seeds. The price is that a tip which was already late has less patience left, so payments can blink out sooner.

After other changes had shifted the random draws, one seed of 20,000 reached 3.1 s another way. The leader failed as its
patience ended. Its successor readmitted the stuck replica, which seemed to keep up while nobody else had reported, and spent
another grace on it. A new leader now readmits nobody for one renewal interval, and 40,000 seeds pass.

## Two stragglers

One seed of 40,000 later reached 3.16 s: a stuck replica used up 1.6 s, the ledger forked, and a slow one used 1.55 s of a new grace. P4 gives each its own clock, so
we left it failing for a while and blamed the trial. But the leader already accounts for each standstill, and now gives a second straggler only what is left of 2.5 s, and
at least 0.4 s. With the trial unchanged, the longest of 40,000 seeds is 2.69 s, even among those that it allows 5 s.
