# With the archive away, the tip stops when unsealed blocks fill the disk budget

A known issue of 0.5.0, shown again by a model that checked records of requests. **It stays**, because no fix is possible.

While the archive takes nothing, each served block adds bytes that only the fleet's disks have, and none of them can be recomputed. The disks are finite, and an outage need
not be. So in the end a fleet must either delete the last copy of a served block, which breaks P5, or serve no new block. It does the second: answers stay right, publishers get 429 and keep their
blocks, and it catches up by itself when the archive returns.

A design can only move that moment. Sharing the unsealed window among replicas would make the fleet's disks count instead of one. But those blocks would then have as few as two copies
and no archive behind them, and P4's "down to one survivor" would fail, since the survivor could not answer. With small blocks the
[order's limit](../history/history-long-outage-forgets-order.md) comes first anyway.

What could be fixed was room that went to other things: [staged blocks](../publishing/publish-staged-branches-stop-the-tip.md), [abandoned tips](fork-burst-stops-the-tip.md),
[headers](../disk-room/history-headers-fill-budget.md), and a [full folder that could not cut](../disk-room/history-oversized-part-stops-tip.md).

P4 allows this wait, and `RoomTest.withTheArchiveAwayABudgetThatIsFullOfUnsealedBlocksStopsImports` shows it.
