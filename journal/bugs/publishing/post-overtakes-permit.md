# A post just after `rewind` got `fork_too_deep`

Found by `PostTableIT`, which failed once in a full run, at the first post after an operator's permit.

**Cause.** `rewind` returns when the permit has committed, and the leader tells the feeds at about the same time. A feed decides from its own copy of the chain whether a block belongs to a permitted branch.
If the post came first, the feed sent it to the log as an ordinary block. The log cannot attach a deep block, permit or not, so the publisher got a final 409.

**Options.** `rewind` could wait until every feed has the permit, but a paused feed would then hold it up, or be left out and refuse later. The feed could ask the leader before each detached post, but the reply to an earlier heartbeat proves nothing.

**Fix.** A verdict follows, on one link, every event that was logged before it. So when the log cannot attach a block, the feed looks at its chain again, and begins anew if that has a permit which it had not seen. No other post pays for this.

**Test.** `FeedNodeTest.aPostThatOvertakesTheNewsOfAPermitIsTakenUnderThatPermit` holds the permit's news back until the post has been sent.
