# Polls at one feed hid a burst's next post there

Found by a model that tried to break [the new end of a burst](../../end-of-a-burst.md). No release had it.

**How it showed.** The old head was polled by posting at one feed. A burst began at another, and went on at the first with a slow upload. Half of it was served.

**Cause.** While a block is polled, a post that begins late holds no branch. "Late" went by that feed's own last 202, which was long past.

**A first fix** also went by the branch's last new block. The same model then split a burst with two stalled disks: the publisher gave a block up at one feed and waited at another, and the first feed's copy registered.
The second took its own post for the abandoned one. It also split one by polling a block while the next was refused, since a third 202 started no pause.

**Fix.** [The rule was replaced](../../end-of-a-burst.md#which-posts-hold-a-branch). Polls are ordinary posts, and only a post that began later overtakes another.

**Tests.** `ArrivalsTest`, `CoordinatorTest.every202StartsThePauseAgain` and `aRegistrationWithNo202EndsNoTrouble`, and `BurstModel`.
