# An unmarked later starting state brought an account back

Found by models that tested imports. Release 0.7.0 exported a fleet with a past as one chain with no marks. Imported again, the fleet's own state counted as a plain block, and an account that it had dropped kept its old balance.
Release 0.9.0 [replaced the fix below](../../marked-imports.md).

**What the evidence is.** The old archive knows where the fleet's own blocks begin, so a new export is right. The file alone proves nothing: a state has the bytes of a plain block that lists some accounts needlessly.
Refusing every block that lacks an earlier account would refuse every ledger. But a state gives itself away: it lists accounts that it did not change, and a publisher has no reason to.

**Fix.** `DoubtfulStates` reads back each block that lists four times the usual number of accounts that no transaction names, or more than any before it. If it repeats most of the recent accounts, at least four, and lacks one that is not empty, the import ends with 2.
It never decides that a block is a state, which is how [the earlier guess](starting-states-are-guessed.md) went wrong. The operator marks it, or gives `--trust-marks`.

**What stays.** A state of very few accounts cannot be told from a block that lists a few which it only touched. A part of a state repeats only its share of the accounts, and a true part may repeat what the block before it changed, so parts are not judged.

**No rule can be right for every file.** We ran two fleets of release 0.7.0 on the same 24 blocks. Block 0 lists A and B with 7 each, block 1 lists A with 8, and the rest are empty.

| Fleet | Block 1 is | B at the tip |
| --- | --- | --- |
| Began at block 0 | A plain block with a reward | 7 |
| Began at block 1, and imported block 0 below it | Its starting state, which B has left | 0 |

Their `export --chain` gave the same bytes. So it did when each fleet's first post had `stateFrom=2`, which makes the state one in parts. An import gets nothing but that file, so either answer is wrong for one fleet.
A refusal would be safe, but every ledger has blocks that lack an earlier account. The same pair exists for a state of any size, since any list of accounts is also a valid plain block. So what stays is one of [the limits](../../../docs/promises.md#limits).

**Cost.** One more pass over the import's notes, and a few blocks read for each suspect. A suspect that drops nothing has all blocks below it read once more. A publisher that lists many unchanged accounts may need the option.

**Found afterwards**, by a model that tried to break it:

| How it showed | Fix | Test |
| --- | --- | --- |
| Below a fleet, an overlap turned the unmarked first block of an earlier import into a plain one, unjudged. | The check goes on to the highest assumed state. | `ImportedPastTest.anOverlapDoesNotMakeAPlainBlockOfOneThatLooksLikeAState` |
| Among blocks with many rewards, a small state was never read back. | A new highest count is read back too. | `StartingStatesTest.soIsOneThatIsLittleLargerThanTheBlocksOfRewardsBeforeIt` |
| `publish` posted an export of 0.7.0 that began with `stateFrom` on top of a fleet's blocks. | That member begins a state there too, as in an import. | `StartingStatesTest.inAStreamOfPostsABareStateFromBeginsAStateToo` |

## Leads from the same reading

| Lead | Result |
| --- | --- |
| An export printed an assumed state as a certain one, so older blocks were joined to it unchecked. | It now has `stateAssumed`, and such a join is refused if the two meanings differ. Leaving the mark out would stop `publish` from taking that export. |
| A repeat that only added `stateBegins` ended with 0, and recorded nothing. | It ends with 2. The mark matters only beside older blocks, and is recorded with them. |
| Every export's first line had a new member, which broke programs that compare it with their posts. | Nothing can lie below block 0, so it has no mark, and is never assumed. |
| A fleet's own first block is never exported as assumed. | That is meant: it is a state for good, with or without a mark, so the export beside older files gives what an import of those below the fleet gives. |
| `PastProof` may not hold for runs that 0.7.0 imported. | Not so, by that release's source: it too named imported runs for their content, and no replica merged those of assets. |

**Tests.** In `StartingStatesTest`: `anUnmarkedBlockThatRepeatsTheAccountsButDropsOneIsRefused`, `anExportSaysThatAStateWasOnlyAssumed`, `aChainFromBlock0IsExportedAsItWasPosted`, and
`anUnmarkedStateThatRepeatsTooFewAccountsIsNoticed`, which is expected to fail. `ImportedPastTest.aRepeatThatOnlyMarksTheLowestBlockIsRefused`.
