# A fork of a young fleet's first block raised no alarm, unless the post had `current=true`

Found by a model that tested the clients. While no block was final, a rival of the first block got `unknown_parent`, and the dead branch was served with no `Ledger-Lost`.
`publish` never gives that parameter.

**Cause.** The rule took [the parameter for a return](old-publish-replay-says-ledger-lost.md) along, though this block is new.

**Fix.** A block at the height of the first, or of its parent, cannot be on the fleet's chain. Its post raises the alarm, unless its `after` names another head.

**What remains.** A lower block may be a true ancestor, as when two publishers start at different heights. The fleet has no hash below its first block's parent, so nothing can tell it from a fork. It gets `before_first_block`, and a true fork raises the alarm once its publisher reaches that parent's height.

**Test.** `PostHistoryTest.aRivalOfTheFirstBlockOrOfItsParentRaisesTheAlarmUnlessItIsLate`.
