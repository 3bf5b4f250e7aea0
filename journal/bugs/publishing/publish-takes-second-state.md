# `publish` could post a second starting state

Found by a model that tried to break the fixes to imports.

**How it showed.** One fleet's export was published with `--stage`, and then its successor's, whose starting state drops an account. That account kept its balance at the tip. The same happened if `publish` rewound to the second export.

**Cause.** `StreamPublisher.requireNoSecondState` sought the parent only in `LedgerView.blocks()`, which lacks staged and final blocks.

**Fix.** It looks among the staged blocks too. A deep branch always begins above a block of the fleet's, so one that has a block with `stateBegins` is refused.

**Tests.** `FeedNodeTest.norOnTopOfAStagedBlock`, and `DeepForkIT.anExportCanBePublishedTwiceButADeepBranchThatBeginsAStateIsRefused`.
