# An import dropped the end of a gzip file, and let one hash name two blocks

Found by a model that tested the import, before any release had it.

| What happened | Cause | Fix |
| --- | --- | --- |
| If a later member of a gzip file had a damaged header, the import ended there with status 0 | The JDK's reader takes that for trailing garbage. In the newest file no gap shows it | Commons Compress reads gzip |
| Two blocks with one hash were imported | Only the coordinator and the feed had ever checked that | `DistinctHashes`, over the inputs and the fleet's log |
| A new block could take an imported block's hash | The feed's look-up covered only the settled log | It covers the imported past, and a replica that lacks it cannot say "not found" |
| A binary block's `ethereum` members were stored as they came, even if they were no JSON. The digest then differed from that of the same block in a post. This one was found by reading | Only the feed rewrote them | Both use `CanonicalBlocks` |

**Tests.** `BulkImportTest.aBinaryBlocksJsonIsCheckedAndRewrittenAsInAPost`, `BulkImportTest.aFaultInTheInputIsNamedByItsLineAndPublishesNothing`, and `ImportIT`.
