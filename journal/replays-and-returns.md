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
