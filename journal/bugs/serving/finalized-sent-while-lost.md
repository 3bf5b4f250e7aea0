# A stream sent `finalized` for a branch that the fleet knew to be dead

Found by a model that tested the deposit recipe. The fleet had `Ledger-Lost` for a fork below its finalized mark. `deposits.ts` then started, credited 30 deposits of the dead branch, and stopped at `lost` just afterwards.

**Cause.** A turn wrote blocks, marks and `lost` in that order.

**Fix.** No mark is sent while the ledger is lost. They come after `following`. A WebSocket is closed before it sends anything, and other answers that give a mark carry the header, since their bytes may not change (P1).

**Test.** `StreamTest.noMarkIsSentUntilTheLedgerHasBeenFoundAgain`.
