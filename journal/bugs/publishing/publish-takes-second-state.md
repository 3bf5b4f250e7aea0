# `publish` can post a second starting state (open)

Found by a model that tried to break the fixes to imports.

**How it shows.** One fleet's export is published with `--stage`, and then its successor's, whose starting state drops an account. That account keeps its balance at the tip. The same happens if `publish` rewinds to the second export.

**Cause.** `StreamPublisher.requireNoSecondState` seeks the parent only in `LedgerView.blocks()`, which lacks staged and final blocks.

**A fix that was tried.** Seeking it in `staged()` too, and refusing in `beginDeep` if the branch has a block with `stateBegins`, passed the finder's script in both cases. It has no test yet, and is not merged. Publishing one long export twice was not tried with it.
