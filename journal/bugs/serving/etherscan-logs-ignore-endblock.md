# Etherscan's getLogs ignored endblock

Found by a model that checked answers. The manual said to fix `endblock` at a finalized height, and `getLogs` then gave logs up to the tip.

**Cause.** That action calls its range `fromBlock` and `toBlock`, and unknown parameters are ignored. The other lists ignored those two in the same way.

**Fix.** Every list takes both pairs of names. Two that disagree are an error.

**Test.** `EtherscanTest.logsTakeTheirRangeUnderEitherName`.
