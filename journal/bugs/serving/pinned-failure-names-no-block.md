# A pinned call that ran out of gas named no block

Found by a model that compared the manual with the promises. P1 excuses only refusals, malformed requests and passed calls.

**Cause.** Only a revert with code 3 was taken for the block's answer, since nodes word their other errors differently, and P1 asks for the same bytes.

**Fix.** `CallFailure` knows the ways in which a call fails at a block, and gives each in fixed words. It took over the list that token balances had. What remains is the node's refusal to run the call: a method that it lacks,
malformed arguments, a time limit, or a state that it has dropped. Those depend on the node and the time, so they name no block. A failure in words that the list lacks is treated as one of them.

A model that tested this found four of anvil's failures that the list lacked, and one made a token spoil the others' balances. Whatever anvil or reth calls an `EVM error` now counts, listed or not.
A call with no `gas` depends on the node's cap, whether it fails or not, since code can read its gas. So the manual asks for equal caps.

**Cost.** The node's details are lost, such as which opcode was invalid.

**Tests.** `SplitRequestTest.aCallThatFailsAtItsBlockNamesThatBlockInTheSameWordsFromAnyNode`, `UpstreamIT`.
