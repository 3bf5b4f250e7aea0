# A pinned call with no gas depended on the node's cap

Found by reading. Two scripted nodes, with caps of 50 and 100 million, then gave two results in one block's name for a contract that returns its gas.

**Fix.** The gateway gives such a call 50 million gas, which is geth's default cap. A call that asks for more is still run, but names no block, since only some nodes give it that much.

Token balances use 10 million, which would also suit a node with a lowered cap. But a large multicall that worked would then run out of gas, or report some of its inner calls as failed.

**What is left.** A node whose cap is under 50 million lowers the gas in silence. That is a stated limit.

**Test.** `SplitRequestTest.nodesWithDifferentCapsOnGasGiveOneResultInABlocksName`.
