# Rewinds

**Problem.** A fork below the final height needed a new fleet, because the settled log only grew. The new branch may have 1,000 blocks, which is too many to stage, and the tip must still cross it in one step.

## The steps

F is the last block that both branches share.

1. **Send.** The publisher sends the whole branch. The feed checks its parents down to F, and puts each block and a list of them in the archive. A replica's disk could not be the second copy of so many.
   The blocks go straight to their final keys, where replicas and other feeds already know how to find them. A branch that never commits stays there unused.
2. **Read back.** Every served block above F is read back from the archive, up to the chosen tip.
3. **Commit.** The command `Rewind` names F, the list, the head's order that the publisher saw, and the hash of the tip that was read back. It does nothing if either has changed, or if F is below `finalized` and no operator allows that.
   Otherwise the chain is **frozen**: it takes no post and no choice, and the old tip is still served.
4. **Found.** The leader ends its generation. Founding is unchanged. The first entry of a generation that finds its chain frozen cuts the log after F, and makes F a hidden tip.
   The lineage and the log hash then disown the longer catalogs and pages, as after a restore. [The catalog](catalog-2.md) keeps the runs below F.
5. **Cross.** The leader reads the list, logs the blocks given up as abandoned, and registers the new ones as room allows. It needs no feed, since replicas fetch them from the archive and each other. It chooses, records and starts tips as usual, so blocks settle and seal. But a start below the branch's end is **hidden**: polls name no tip, and fronts refuse.
   Replicas prove their folders, and rewind them, as they do today.

## What lost

| Option | Why |
| --- | --- |
| A seed that the leader makes, as a restore does | It needs its own rules against a leader that is behind the record. A frozen chain is ranked like any other, and a crash at any step leaves either it or its result |
| Choosing the steps without recording and starting them | `Tips.lacks` lets a higher epoch vouch for a lower. A leader that resumes from a snapshot of its memory crosses in shorter steps, passes the record's epoch, and serves B3 after B4. The model shows it in 22 steps |
| Naming the read-back by its epoch | My first version. After old disks return, another generation gives that epoch to a block that nobody has read back. The model lost it in 23 steps |
| No check that the tip is the one read back | A block that was registered earlier is served in between, and goes with the replica's folder |
| A `rewind` command that cuts at once, and waits for posts | A mistyped hash stops the fleet, a dead publisher leaves it refusing, and a late repeat of the old branch cannot be told from a return to it. As a permit, the command changes nothing until a feed has the whole branch, so there is one protocol |
| The lists inside the chain | 400 KB in each record and each replica's copy at 1,000 blocks, and a limit on the depth |
| A prefix of their own for the branch's blocks | Each would be copied once more when served, and every reader would look in two places |
| A timer that ends a burst of plain posts under a permit | My first version. A pause in a long branch, or one late repeat, started a rewind to half of it |
| One copy of the branch, at the feed | The fleet has left the old branch, and refuses until the publisher returns |

`RewindModel` also fails if a late request counts, if the steps are served, or if a folder is not proved.

## What the model leaves out

It has one log, one replica and one rewind, and an archive that never goes back. It runs with one feed and a coordinator that goes back, or with two rival publishers whose feeds fail, but not with both. It says nothing of runs that span F, of the log's pages, of streams, or of a second fork during the crossing. Posts are refused until the crossing ends.

`scripts/simulate rewinds` runs the real log, leader and replica sessions through two rewinds a seed, with faults, old disks and late requests. `DeepForkIT` and `chaos --deep-forks` use real processes.

## Measured

`tipfleet chaos --deep-forks --block-interval 60ms --block-size 5KB --replicas 3 --rate 200 --duration 190s --seed 5` ran the whole fleet on four cores of a busy host. It kept every promise over eight rewinds and 87,668 checked answers.

| Depth | From the branch's first post until it is served, faults included |
| --- | --- |
| 17 | 2.9, 2.9 and 8.6 s |
| 40 | 3.1 and 3.4 s |
| 400 | 5.0 and 18.7 s |
| 1,000 | 7.9 s |

The founding takes 2.2 s of each. In the two slow ones, every replica was wiped or every node killed.

An earlier run, with `--tokens` and seed 3 at a load average of 165, gave 117,746 right answers over eleven rewinds. But it broke the limits on prompt refusals and failed requests: after a restart of every node, and once 3 s after a rewind.

## How long queries are refused

The aim is under 10 s plus the branch's import. Each run had three replicas and three coordinator nodes on four cores of a busy host, and every answer was model-checked.

| Publisher | Answers, all right | Depth 17 | 40 | 400 | 1,000 |
| --- | --- | --- | --- | --- | --- |
| The made-up ledger: `chaos` as above, with `--tokens` and seed 3 | 98,244 | 2.5 to 2.9 s | 2.8 to 3.1 s | 4.8 to 6.6 s | 10.9 and 16.2 s |
| The same with seed 7, at a load average of 130 | 54,629 | 6.7 s | 7.3 s | 13.7 s | |
| Anvil and `follow` | 18,779 | | | 5.5 to 8.1 s | |
| The same, sharing its cores with the run of seed 7 | 18,135 | 9.5 s | 5.0 s | 16.5 s | 27.2 s |

Each of anvil's forks met one fault: a coordinator node or the follower was killed, or a replica or both feeds were wiped. The follower first reads the branch, while the old tip is served. That took about 20 s for 400 blocks in the third row.

In the first row a rewind costs 2.6 s, and 5 to 14 ms for each block. The import was not timed by itself. `tipfleet publish` follows these depths in `DeepForkIT`, but has not done so under load.

After one rewind of 400 blocks under faults, about 60 requests failed, among many refusals with `history_unavailable`. I looked for that again. In these 23 rewinds, that refusal came only while the archive was paused.

A later run, made once replicas kept listening through a rewind, logged each cause of that refusal. It was the command above with `--duration 150s`. Its seven rewinds, two of over 550 blocks, gave 72,189 right answers and no such refusal, so there was nothing to count.
One run with small blocks does not show that the cause is gone.
