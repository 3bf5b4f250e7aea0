# A pinned call at an older block read that whole block

Found by a model that read the code.

**Cause.** The gateway needs only the block's hash, and asked the replicas for `eth_getBlockByNumber`. For a full-size block that reads 25 MB, perhaps from the archive, and gives 7 MB of hashes. So such calls were costly, and a batch that named three blocks passed the limit on results.

**Fix.** The batch's position marks the gateway's own look-ups, and a replica answers those from the block's record. A new method would have failed at replicas of 0.7.0, which ignore the position.

**Test.** `MethodsTest.aGatewaysLookUpOfABlockReadsNoTransactionAndAClientsEqualCallStaysWhole`.
