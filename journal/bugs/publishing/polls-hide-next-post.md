# Polls at one feed hid a burst's next post there

Found by a model that tried to break [the new end of a burst](../../end-of-a-burst.md). No release had it.

**How it showed.** The old head was polled by posting at one feed. A burst began at another, and went on at the first with a slow upload. Half of it was served.

**Cause.** While a block is polled, a post that begins late holds no branch. "Late" went by that feed's own last 202, which was long past.

**Fix.** It also goes by the branch's last new block, through any feed. Polls may hold a finished burst for up to 5 s more.

**Left open.** A poll of the branch counts as the repeat that ends a feed's trouble. So a publisher that polls one block while the next is refused can still split its burst.
The same model split one with two stalled disks: the publisher gave a block up at one feed and waited at another, and the first feed's copy registered. The second then took its own post for the abandoned one.
0.7.0 kept that burst whole, but only because any hung post held a branch for ever. To tell the two apart, a feed must know whether its 202 was read.

**Test.** `ArrivalsTest.pollsHereDoNotHideAPostThatContinuesABranchFromAnotherFeed`.
