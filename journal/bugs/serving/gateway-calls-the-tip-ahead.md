# A gateway said that the served tip was ahead of the tip

Found by a model that tested the API. A client took the tip from one gateway and opened a stream after it at another. It got `ahead_of_tip` for 36 of 60 new tips.

**Cause.** A call names the last known tip while its poll is out. Answers waited for that poll, but this refusal was passed on at once.

**Fix.** `HedgedCall` holds both kinds of outcome alike, and asks again if the poll finds another tip. The refusal now takes a poll's time.

**Test.** `GatewayTest.refusalThatRestsOnTheTipWaitsForItsProofToo`.
