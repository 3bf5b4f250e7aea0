# True SELFDESTRUCT payments were left out of `transfers` when they cancelled out in a block

Found by a model that tested the Ethereum follower against anvil. Two contracts each paid the
other a wei and left it another. Each transaction was stored with one transfer of its two.

**Cause.** Anvil's tracer repeats the last payment as a SELFDESTRUCT that did nothing. The follower read a whole block in two ways, with all
such repeats and with none, and preferred none when both balanced.

**Fix.** A repeat is believed unless something speaks against it: its payer is not the contract that is running, or the transaction's own prestate
differences show that the payer kept the money (`Echoes`). The block's balances still have the last word.

My first fix stopped there. But two false repeats that cancel out within one transaction give the same trace and balances as two true ones. So a transaction
with several is traced again, with [the script](bug-ethereum-big-trace-stops-follower.md) that reads each SELFDESTRUCT from the steps.

**What remains.** With a node that has the tracer's fault and runs no scripts, such a pair is believed. Both payers must be contracts that run SELFDESTRUCT, and neither gains anything.

**Test.** `LyingNodeIT.trueSelfDestructsThatCancelOutInABlockAndAnEchoBesideThemAreToldApart`.
