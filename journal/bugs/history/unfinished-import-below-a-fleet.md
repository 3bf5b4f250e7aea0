# Three results of an import that stopped between its catalog and its mark

Found by a model that tested imports. An import below a fleet publishes its catalog, waits up to 20 s for the replicas, and then tells the coordinator.

| How it showed | Cause | Fix | Test in `ImportedPastTest` |
| --- | --- | --- | --- |
| A repeat with only the older files ended with 0, and a deleted account was back. | The inputs had to reach only the catalog's lowest block, but the marks are in no catalog. | They must reach the lowest block that is served. | `anImportThatDiedBeforeItsMarkMustBeRepeatedWithAllItsBlocks` |
| `export --chain` of one of its blocks printed nothing, and ended with 0. | The catalog had the block, and the chain began above it. | An export passes over such entries. | `noChainIsExportedUpToABlockOfAnUnfinishedImport` |
| A corrected import is refused. | The wrong blocks count as published. | **Open.** | `anImportThatDiedBeforeItsMarkCanBeCorrected`, expected to fail |

**Why the third stays.** Catalogs only ever join, a replica that is down keeps the one that it has adopted, and replicas may merge the past's runs with the fleet's own at once. Deleting the catalog would let any of them bring the wrong
runs back under the corrected hashes, which trades a refusal for wrong answers. A fix needs a past to have an identity in the chain and in each catalog, and no merge across it until a tip has it. Correcting only the marks works.

Two more designs were worked through, and not built:

| Design | Why not |
| --- | --- |
| Keep the catalog where no replica joins it, and publish it after the coordinator's mark | The import then cannot be corrected from the mark on, which comes at the same moment as the catalog does today. An operator who stops it on seeing the differences gets the wrong past served, where today they can choose none. It also brings back [refusals](past-marked-too-early.md). |
| A tombstone for the unfinished past, on which replicas start again from the archive | A replica that was down must see it before it serves the corrected past, so every start would need the archive, or the chain would need the past's digest. One that misses it gives wrong balances. |

A backup from before the import does undo it, [on every replica](old-folder-keeps-undone-import.md).
