# Polls at one feed hid a burst's next post there

Found by a model that tried to break [the new end of a burst](../../end-of-a-burst.md). No release had it.

**How it showed.** The old head was polled by posting at one feed. A burst began at another, and went on at the first with a slow upload. Half of it was served.

**Cause.** While a block is polled, a post that begins late holds no branch. "Late" went by that feed's own last 202, which was long past.

**Fix.** It also goes by the branch's last new block, through any feed. Polls may hold a finished burst for up to 5 s more.

**Left open.** A poll of the branch counts as the repeat that ends a feed's trouble. So a publisher that polls one block while the next is refused can still split its burst.

**Test.** `ArrivalsTest.pollsHereDoNotHideAPostThatContinuesABranchFromAnotherFeed`.
