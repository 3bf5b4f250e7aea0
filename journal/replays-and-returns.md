# Replays and returns on a pipe

**Problem.** A line that names a block which the fleet knows may be a replay, or a ledger that has gone back. `publish` guessed, with six fields in two classes, after
[three patches](bugs/publishing/silent-pipe-serves-dead-branch.md). A reader suspected one more wrong answer. New tests showed five faults in `eae0a110`.

| The pipe | What happened |
| --- | --- |
| Repeats a left block after another publisher has moved the head | It was taken for stuck. A real return went unreported |
| Rests on the ledger's block, while a lagging publisher brings a dead one | Nothing was reported |
| Has moved the head once, and replays a left block with `"head": true` | The head went back |
| Has reported a rival, and replays the head | The report was withdrawn, and any other publisher's with it |
| Replays staged blocks, after the head has fallen below them | A pause would have made them the head |

The wrong guess behind the third and fourth was that a pipe which has moved the head no longer replays. A producer that reconnects does.

**Decision.** `StreamPosition` is an immutable value: the stream's last block, and what that is to the fleet. A served block moves nothing and withdraws nothing.
While a pipe stands off the head's branch it reports that, against whatever head there is. Only a new block, or the end of a file, moves the head.
Left blocks are no longer held back as branches. Every report with `newest` now has `current`, so the feed needs no case for a left branch that has settled.

| Option | Result |
| --- | --- |
| Believe `"head": true` once the pipe has moved the head | The model moves the head back, with one publisher and one jump |
| Bind a report to the head at which its line was read | A dead branch is served in silence, with two publishers |
| Withdraw the pipe's own new fork where the input ends on the head | Built first. The model found an old file whose end has a dead head served again |
| Believe the end of a pipe as that of a file | Built first, as in 0.8.0. A producer that was killed in a replay took a real fleet to a dead block, served or only staged |
| Follow no return even at the end of a file | Not built. `publish` could then never bring a return to a quiet ledger. It is [a limit](../docs/promises.md#limits) |
| Report a pipe that rests on an ancestor of the head | Not built. Every slow restart beside a quiet ledger would stop queries. It is a limit too |
| Put the feed's rule for reports into `leavesHead` | Not done. A post with `current=true` that is only ahead of the head would count as a fork |

**Cost.** A return is followed a block later. A return, a slow replay or a stuck pipe stops the queries of a ledger that is quiet for 30 s, until its next block.
A pipe that another publisher has overtaken waits 10 s before it reports, so a standby that lags a little raises nothing. The reporter reads the ledger's view twice a second.
The code did not shrink: the six files that hold it went from 740 to 751 lines, without comments and imports.

**The model.** `PipeModel` runs the real `StreamPosition`, `ReplicatedState` and the feed's rule, over seven blocks and three moves of the ledger. Producers jump to any line, and publishers rest, die, restart and end.

- A dead branch is never served in silence once a pipe has rested on the ledger's last line, and a refusal never ends while the dead head stays.
- A replay never moves the head back to a dead branch. No fork is split, except one with no `head` members that has outgrown the head.
- The ledger's next block ends any refusal, and a pipe that is on the head disputes nothing.

They hold in 1,202,812 states with one publisher and two jumps or restarts, and in 2,967,446 with two publishers and one. Each of ten planted bugs breaks the rule that it should.
The model copies the order of `StreamPublisher`'s posts. It has no deep forks, settled blocks, lagging views or reporter's clock; `FeedNodeTest` has cases of those.

## A publisher that stops

**Problem.** Only the reporter's second round told the fleet of a known rival. A `publish` that was killed before it, or whose pipe ended on a left block without passing the head, left the dead head served in silence.
The model had missed both, since it judged silence only after a long rest.

**The model first.** A pipe may now run dry, and a new rule says that a publisher which then stops, or loses its producer, leaves no dead branch in silence. The old code breaks it in 9 and 10 steps; both are now planted bugs.
The rules hold in 1,327,513 states with one publisher, and 3,313,212 with two. The new one covers only a head that is still the one which the pipe's branch met.

**Decision.** A pipe that is off the head's branch reports as soon as it has no further line at hand: after the 20 ms that already mean "dry", or at its end. No mechanism could go: the rounds still serve a head that moves later, and a pipe that is never dry.

| Option | Result |
| --- | --- |
| Report at once only blocks that the fleet knows | Built first. The model lost a new fork's report when another publisher moved the head away and back |
| Report every left block as it is read | Not built. It closes the last 20 ms, but no report is withdrawn, so every replay would stop a quiet ledger's queries |
| Fail if a pipe ends on a left block | Not built. Piping one exported block into `publish` has always ended with 0 |

A pipe brought A and then its rival B to a real fleet, once for each row, on a machine with a load of about 130. The ledger then stayed quiet for 36 s.

| Then | `8721fe39` | Now |
| --- | --- | --- |
| A again; killed as its receipt is printed | Serves B | Serves B |
| Killed 100 or 300 ms after the receipt | Serves B | `ledger_lost` |
| A new `publish` gets only A, and the pipe ends | Serves B | `ledger_lost` |
| All lines are replayed in one write, to the same `publish` or a new one | Serves B, rightly | The same |

The ledger's next block was served in every case.

**Cost.** A replay that pauses on a left block for 20 ms, or ends there, stops the queries of a ledger that is quiet for 30 s. It used to take a pause of half a second to a second.

## What no rule can tell

In each case two ledgers give `publish` the same bytes, and leave the fleet in the same state. A and B are rivals, and B is the head.

| Input | One ledger | The other |
| --- | --- | --- |
| A named file has B and then A | Went A, B, A, B, A, and these are its last two lines | Went A, B, A, B, and the file is old |
| A named file ends on a staged C | Has just moved to C, which was staged ahead | Never did, and the file that staged C is given again |
| A named file has only A | Has returned to A | Is on B, and the file is old |
| The last line is B's parent, even with `"head": true` | Has gone back to it | Is on B. The line is the one from before B, and its replay pauses or is cut |

So whatever `publish` does is wrong for one of the two, or refuses both. A refusal would end the documented uses of the first two inputs, and would let any repeated file or slow restart stop a quiet ledger's queries. These stay limits.

## Trials on real fleets

Each case ran once, on one coordinator node and one replica, on a machine with a load of over 200. A had been served, and B had replaced it. The ledger then stayed quiet for 34 s.

| Input | Right answer | 0.8.0 | Before the report at 20 ms | With it |
| --- | --- | --- | --- | --- |
| A whole replay, with one pause of 100 ms after A | B | B | B | `ledger_lost` |
| A second publisher, 2 s behind, with `head` members and 100 ms between lines | B | B | B | `ledger_lost` |
| `export` of A, piped into `publish` | B | B | B | `ledger_lost` |
| A whole replay of 1 MB blocks that arrive in pieces | B | B | `ledger_lost` | `ledger_lost` |
| The same through `zcat` | B | not run | not run | B |
| A return to A; `publish` is killed 300 ms after the receipt | `ledger_lost` | not run | B | `ledger_lost` |
| A return to A; the feed restarts, and the pipe stays open | `ledger_lost` | not run | not run | `ledger_lost` |
| A new pipe ends on A while the feed restarts | `ledger_lost` | not run | B | B |

The ledger's next block was served in every case. In the first four, `publish` ended with 0 and gave no warning. The refusals stay, since a right answer comes first, and it now warns.
A pipe that takes back only its own report when it reaches the head was model-checked, and fails with one publisher: the ledger leaves the head, and a replay then stops on the head. It is now a planted bug.

The last row was a bug: the report asked the feed once, and its failure was dropped. The end of a pipe now waits for a feed, or fails.

An old site's advice after `restore --force` worked for 25 tips on one branch. It failed in two other cases, which its words now cover:

- The ledger had replaced the restored tip. The commands got `unknown_parent`, and an export from a lower height worked.
- The restored fleet followed a newer fork after the alarm was read. The commands took it to the old site's dead branch, with no alarm.
