# A nonce of 2^63 or more stopped the follower

Found by a model that tested the clients. `anvil_setNonce` or a genesis file can give an account such a nonce, and the tip then stood for good.

**Cause.** Ethereum's nonces have 64 bits, and the block's forms took 63.

**Fix.** A nonce is unsigned everywhere (`Nonces`), and its varint may have a tenth byte. No smaller nonce changes its bytes. Release 0.7.0 would reject such a block file, so a feed takes one only at feature level 2, which imports need anyway.

**Cost.** REST gives the nonce as a JSON number, which then does not fit a client's signed integer. JSON-RPC and `/api` give it as text.

**Tests.** `FollowerIT.aNonceOfSixtyFourBitsIsServedAsTheNodeHasIt`, `FeedNodeTest.aNonceThatTheLastReleaseCannotReadWaitsForTheUpgrade`, `BlockJsonTest` and `BranchReaderTest`.
