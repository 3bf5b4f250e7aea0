# Behind a buffering filter, `publish -` served a dead branch for 66 s after a fork

Found by a model that tested the clients, with `ledger | grep ... | tipfleet publish -` and a block of 10 KB every 2 s. It came with
[the fix for slow pipes](bug-feed3-branch-cut-while-block-arrives.md), and was in no release.

**Cause.** Such a filter writes whole pieces of 4 KiB, so the input always rests within a block. There it counted as dry only after 3 s.

**Fix.** One wait that is four times as long as any other within a block, and over a tenth of their sum, is the producer's rest, and not a slow pipe. When it ends, the buffer has
given up all that came before. So the branch ends as if that were the present time, once the reader waits again. The find's run then served the
abandoned block for 4 s.

**A first fix** asked for three quarters of the sum. A model that tested it showed the bug again behind a link that was busy a third of the time.

**What remains.** On a pipe that is busy over nine tenths of the time, nothing tells a fork that is still arriving from the blocks after it. The old
branch is then served until the new one is too long to stage.

**Rejected.** Ending the branch some seconds after it has outgrown the head, whatever the input does, would cut a fork of large blocks that is still arriving.
Ending it at the first rest would leave out the fork's last block, whose end is still in the buffer.

**Tests.** `BlockPipeTest`. For what remains, `FeedNodeTest.aStreamThatNeverRestsLeavesADeadHeadSoonAfterOutgrowingIt` is expected to fail.
