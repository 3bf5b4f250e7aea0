# True SELFDESTRUCT payments were left out of `transfers` when they cancelled out in a block

Found by a model that tested the Ethereum follower against anvil. Two contracts each paid the
other a wei and left it another. Each transaction was stored with one transfer of its two.

**Cause.** Anvil's tracer repeats the last payment as a SELFDESTRUCT that did nothing. The follower read a whole block in two ways, with all
such repeats and with none, and preferred none when both balanced.

**Fix.** A repeat is believed unless something speaks against it: its payer is not the contract that is running, or the transaction's own prestate
differences show that the payer kept the money (`Echoes`). The block's balances still have the last word.

My first fix stopped there. But two false repeats that cancel out within one transaction give the same trace and balances as two true ones. So a transaction
with several is traced again, with [the script](big-trace-stops-follower.md) that reads each SELFDESTRUCT from the steps.

At first such a pair was believed if the node ran no scripts, which stored two payments that were never made. The follower now stops there and says why. It needs the script only
where one payer has a part in two repeats; otherwise each payer's balance tells.

**The stop.** Anyone can send such a transaction, and it stopped a follower none of whose nodes runs JavaScript tracers. The default tracer is now the second witness (`StepLog`): the top of the stack at each SELFDESTRUCT names its heir.
It has run on anvil, and on no geth.

**What remains.** A node that gives neither, or a transaction whose steps' stacks exceed the limit on a reply. We considered a test call that shows whether a node's call tracer echoes at all. But a provider may give the test and the trace to
nodes of two kinds, and a false payment would then be stored for good.

**Tests.** `LyingNodeIT.trueSelfDestructsThatCancelOutInABlockAndAnEchoBesideThemAreToldApart`, `withoutScriptsTheStepsTellWhetherSelfDestructsThatCancelOutHappened` and
`anEchoAndATrueSelfDestructOfOtherPayersInOneTransactionNeedNoScript`.
