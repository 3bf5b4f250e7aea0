# Sealed history after a rewind

**Problem.** A [rewind](rewinds.md) cuts the log after a block F that may lie inside a run, or inside a base of all history. Its time must not depend on the ledger's age, and any replica may crash or return with an old disk.

## The design

A rewind writes nothing to the archive. `Catalog.upTo` is a pure function of a catalog and the chain's lineage, so every reader applies it to whatever longer catalog it finds. A run that spans F keeps its files and its name, and gets a lower `last`.
`TruncatedCursor` hides the rest from searches and merges alike. A replica renames its own parts. There is no step in which to crash, except those renames, which can be repeated.

| Question | Chosen | What lost |
| --- | --- | --- |
| Where does the catalog end? | At F, and every replica ends a segment there | The segment's start, as first designed. Every replica would fetch up to 32 blocks again, and no catalog says where a merged run's segments began |
| Who publishes the cut catalog? | Nobody needs to | The leader or a replica, before the old ones are deleted. A reader between the two steps sees an empty archive |
| A balance whose newest entry was abandoned | An empty entry, which sends readers to `STATES` | Looking it up during the merge makes each merge search the archive. The price is a slower read until the account changes |
| Counts, which cannot be truncated | The run is dropped, and filled in like a new index. Merges above level 1 wait for 1,024 blocks, so an ordinary fork costs 256 blocks at most | Subtracting the abandoned blocks' counts makes every owner read them, up to 25 GB. Without the wait, about one fork of 1,000 blocks in 16 would meet the run of all history |
| A peer that has not heard | Each search names the generation of its last rewind | Trusting the roster: a replica that is cut off stays an owner for 60 s |

## What the simulation found

- **A join brought dropped counts back.** An older catalog still named the dropped run's inputs, which had been deleted. I had foreseen that, and wrongly meant to leave it to the scrub. `DroppedRuns` is the tombstone that prevents it.
- **A collector of the old branch [deleted the new branch's runs](bugs/history/cut-off-collector-deletes-new-branch.md).**

`HistorySimulationTest.rewindsSurviveEveryFault` rewinds by up to 64 blocks amid the usual faults, with segments of one and three blocks. `StoreRewindTest` has the single cases.

## Not done

An operator's rewind of over 1,024 blocks could meet the run of all counts; that is [since mended](bugs/history/counts-after-a-deep-rewind.md). No rewind has been timed on an aged archive.
