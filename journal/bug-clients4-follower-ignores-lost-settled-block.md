# No shipped publisher restores a final block of which every copy is lost, though `missing` lists it

Found by a model that tested the clients. The archive lost the file of a block 25 below the tip, and the only replica and the feed
lost their disks. The follower restored nothing in 60 s, though its node had the block.

**Cause.** The follower looks for missing hashes only among the blocks that `/v1/ledger` lists, which end at the newest final one.
`publish` drops each block once it is served.

**This is open, and no fix was tried.** The follower could ask its node for the block by its hash. `publish` has no source for an
old block. Meanwhile the block must be posted by hand.

**Test.** `UnservedPostsTest.aServedBlockCanStillBePostedAgainIfEveryCopyIsLost` is expected to fail. It shows the half in
`publish`; the follower's has no test.
