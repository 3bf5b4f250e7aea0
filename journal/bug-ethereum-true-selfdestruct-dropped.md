# True SELFDESTRUCT payments were left out of `transfers` when they cancelled out in a block

Found by a model that tested the Ethereum follower against anvil. Two contracts each paid the
other a wei and left it another. Each transaction was stored with one transfer of its two.

**Cause.** Anvil's tracer repeats the last payment as a SELFDESTRUCT that did nothing. The follower read a whole block in two ways, with all
such repeats and with none, and preferred none when both balanced.

**Fix.** A repeat is believed unless something speaks against it: its payer is not the contract that is running, or the transaction's own prestate
differences show that the payer kept the money (`Echoes`). The block's balances still have the last word.

**What remains.** Two false repeats that cancel out within one transaction give the same trace and balances as two true ones, and are believed. Both
payers must be contracts that run SELFDESTRUCT, and neither gains anything.

**Test.** `LyingNodeIT.trueSelfDestructsThatCancelOutInABlockAndAnEchoBesideThemAreToldApart`.
