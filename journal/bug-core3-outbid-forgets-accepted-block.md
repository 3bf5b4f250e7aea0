# A leader that is outbid forgets blocks that got 202, and the tip stands

Found by a model that tested the fencing of rival generations, which caused it. **Open, with no fix tried and no test in the tree.**

**How it showed.** A fleet was restored on new coordinator hosts. The old hosts booted for a few seconds with the archive in reach, and were turned off. A block was then posted once. It got 202 and
never became the tip, and its child got 409 `unknown_parent`. It showed in 2 of 2 runs.

**Cause.** The live leader finds the higher claim only when it records its next choice (`StateRecorder`), after it has registered the block. It then founds from the rival's record, which outranks its own log and
lacks all that was committed since the rival listed. The feed does not register the block again. Drains would go too. A publisher that posts again on `unknown_parent` gets over it.

A first try at a test paused the live nodes in `RivalsTest` while the old hosts founded, and did not show the loss.

**Why the fence stays.** Without it the same fault lost every tip since.
