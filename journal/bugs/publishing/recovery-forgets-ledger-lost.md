# After the coordinators were restored, `Ledger-Lost` was gone for good

Found by a model that tested the clients. The follower went on logging that the fleet served a dead branch, but answers no longer said so.

**Cause.** The alarm is only in the coordinators' log, and the follower raised it once for each head.

**Fix.** It raises it again every 3 s, with the block that it read the first time.

**Cost.** One refused post every 3 s while the alarm stands.

**A second fix.** Answers still lacked the header for about 5 s, or for good if the follower was dead too. From feature level 2 on, the leader copies the alarm into the chain and writes a record.
The archive and every replica then have it, and a new generation raises it from there. Any move of the head clears the copy in the same event.
A restore from a record that predates the alarm's end raises it falsely, until the next report or block. `RewindTest.aLostLedgerOutlastsARecoveryFromTheChainAloneUnlessItWasFound` and `DeepForkIT` show it.

**Test.** `FollowerDeepForkIT.aForkThatReplacesTheFirstBlockRaisesTheAlarmAgainIfTheFleetForgetsIt`.
