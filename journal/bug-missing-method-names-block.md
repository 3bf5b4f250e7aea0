# Two responses that named one block differed: an error for `eth_call`, and its result

Found by a model that compared the pages of the manual, and confirmed on real processes.

**Cause.** A replica, or a gateway with no upstream node, gave -32601 with `Ledger-Block`. A gateway with such a node gave the call's
result under the same name.

**Fix.** A request of nothing but the four pinned methods names no block at a server that lacks them. It carries no ledger data.

**What remains.** A batch that mixes them with other calls keeps its name, since the other results need it and a gateway proves them by
it. Those results are the same everywhere, and only the pinned calls' replies differ.

**Test.** `EnvelopeTest.theLackOfAMethodThatAnUpstreamNodeAnswersAtTheTipNamesNoBlock`. `norDoesABatchNameABlockBesideThatLack` shows what remains, and is expected to fail.
