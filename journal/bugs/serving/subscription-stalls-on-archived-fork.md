# A logs subscription could not cross a fork that only the archive had

Found by a model that tested WebSockets. After a fork of 150 blocks, with the archive 25 ms away, a subscription crawled for two minutes and was then closed with `history_unavailable`.

**Cause.** A turn ended by blocks and bytes, but not by waits. One that ran out of time lost all that it had read, and began again.

**Fix.** A turn that waits for the archive ends after the block in which 300 ms pass, and so does the walk down an abandoned branch. Where a turn ends does not show in its messages.

**Test.** `WebSocketTest.aTurnEndsOnceItHasReadMuchOrWaitedLongThoughNothingMatched`.
