# Exports and imports guessed where a state begins

Found by a model that tried to break the fixes to imports.

| How it showed | Cause |
| --- | --- |
| After `export --chain` and `import`, an account that a starting state had dropped had its balance back, at the tip. | The export left the mark out unless a payment showed the state. |
| The exports of two successive fleets, imported together, did the same. | No export marked its first block. |
| An older import did the same to past balances, below an unmarked file. | That file's first block stayed a state only if a payment showed it. |
| A repeat with corrected marks ended with 0, and changed nothing. | Only the first state was compared. |
| After two overlapping imports, a repeat or a third was refused for other content. | The unmarked state was forgotten. |
| Files of two origins joined inside a state, and its other parts read 0. | Nothing said which blocks had a part. |
| A later file's bare `stateFrom` hid all older balances, and replaced no account. | It was added to the state below. |
| An export with 256 imported states was refused. | The fleet's own was counted too. |

**Fix.** [One rule](../../starting-states.md) replaced the guesses.

**Tests.** `StartingStatesTest`, and in `ImportedPastTest`, `aRepeatThatAddsOrDropsAMarkIsRefused`, `aStateThatAnOverlapHasShown...`, `anOlderImportMustSay...` and `anUnmarkedFirstBlockThatDropsNothing...`.
