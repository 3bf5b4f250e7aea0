# A silent pipe left a dead branch served, unless its fork was new and shallow

Found by a model that tested the running fleet. No release had `head=later`.

- A pipe fell silent in a return or a deep fork. After 30 s clients got only a header, and no refusal.
- `head=later` on a block that was staged already got 202, and did nothing. Clients got not even the header.

**Cause.** The refusal hung on a provisional block in the chain. Spent, staged and deep blocks can never become provisional.

**Fix.** The refusal also follows from a report of a fork that names the branch's `newest` block, and `head=later` is gone.
A report names the head and a turn, so a late copy changes nothing. It ends as any reported fork does, with a new head or `"lost": false`.
`publish` reports a branch of new blocks at once, and one of known blocks only when it rests there. If a replay of known blocks then comes back to the head, it says so, which withdraws the report.

Two options were rejected by reasoning, and not built.

- Letting `head=later` make a known block provisional. A late repeat would have stopped queries, and returns and deep forks would have needed a second mechanism.
- Refusing for every reported or refused fork. An old file, or a stray post of a deep block, would have stopped queries.

**A second case.** A `publish` that had not moved the head yet could not tell a return from a replay, so it reported none. It need not tell: a report moves nothing, and only ends in a refusal if the head stands for 30 s.
So any pipe that rests on a block which the fleet has left now reports it, whether or not it has passed the head.
The cost is that an old file which is piped slowly, and ends on an abandoned block, stops a quiet ledger's queries until its next block. `aPipeThatBeginsWithAReturnReportsItAndFollowsItOnlyWithANewBlock` has the case.

**Three more cases,** which a second tester found in that fix. No release had the first two.

| What happened | Cause | The first fix |
| --- | --- | --- |
| Beside a sound pipe, one whose producer was stuck repeated a left block with `"head": true`. Clients got 6, the dead 5, 7, the dead 5, and so on | A second of rest counted as having seen the head | Such a pipe is believed only after the head has stood for 30 s, and a repeat disputes no later head |
| A replay ended another publisher's provisional fork, so the dead head was served with no warning | It withdrew its report at any block of the head's branch, with the word that the ledger is on the head | It withdraws only at the head, and with a bare line only if nothing is staged. A slow replay over a quiet head can thus stop queries until it gets there |
| After a rewind to a shorter branch, a return to the higher one was never refused | The feed took a block far above the head for one that is only ahead. Mending only that left the case failing: `publish` took the lower blocks for new ones, and the feed dropped its report since they were not | A report with `current` counts at any height, and one with `newest` counts if its first block can attach |

Letting any pipe end the refusal by naming the head was rejected: one that is stuck on the head would end real forks.
Those fixes left two wrong answers: a replay with `"head": true` still ended another publisher's fork, and a stuck pipe that started anew beside a quiet head looked like a return.
So both mechanisms went, with their clock. **A pipe that has not moved the head only reports a return.** It neither follows nor withdraws it, since a report can only end in a refusal. The cost is that a slow replay can stop a quiet ledger's queries until its next block.
A reader then found two older ways round that rule, which are closed: a pause ended a left branch that was higher than the head, and a report of a staged rival was withdrawn.
Just after a rewind to a shorter branch, the refusal may name the old branch's first block and not its newest.

That rule still had five faults, and was [replaced by one that a model checks](../../replays-and-returns.md).

**Tests.** `FeedNodeTest.aPipeThatRestsInAForkReportsItsNewestBlockAndLeavesTheHead` and `aStreamThatLeavesANewForkUnendedReportsIt`,
`aReportOfABlockFarAboveTheHeadCountsOnlyAsAReturn`,
and `CoordinatorTest.aReportedBranchThatNobodyEndsIsRefusedFromLevelThreeUntilTheLedgerIsFound`. `PostRulesModel` lets a publisher report a fork and rest, and the rules hold in its 1,501,394 states.
