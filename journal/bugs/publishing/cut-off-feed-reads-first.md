# A cut-off feed read a whole block before it refused it, and split a burst

Found by a model that tested the fixes of bursts. With 52 MB of JSON at 240 Mbit/s, the 503 took 2.7 s. The leader does not wait for that feed, so a payment on both branches got 404.

**Cause.** The feed asked whether it was in touch only after it had read and encoded the block.

**Fix.** For a body of over 100 KB, or of unknown length, it also asks after the first 16 KB, if they say where the block stands. That is enough to offer a fork, and to tell the leader of the refusal. Refusing before the body would lose both.
That alone left 1.7 s, since the server read the rest for a client that looks for no answer while it sends. It now closes such a connection after 0.3 s.

**Cost.** One more round trip to the leader for a large post whose parent is unknown or provisional. A slow client may see a reset in place of the 503. A request with several blocks, or JSON with those members at its end, is still read whole.

**Still open.** A second model split a burst with sorted keys, which put `accounts` first. It also did so with a small block: a late answer to a heartbeat from before the cut passes for touch, and the registration then waits 3 s.
Refusing every large body unread would mend the first, but hide its fork from the leader. The second needs answers that name their heartbeat. Neither was tried. `FeedNodeTest` has an expected failure for each, after the test below.

**Test.** `FeedNodeTest.itRefusesALargeBlockAtItsFirstBytesAndStillOffersItsFork`.

**Closed in 0.9.0.** [No timer ends a fork](../../no-timer.md).
