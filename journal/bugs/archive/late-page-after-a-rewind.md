# A page that landed after a rewind replaced the new branch's

Suspected by a model that read the rewind's code. A write of the old branch's page that was delayed past the rewind overwrote the new page, which has the same key. Readers pass over it, so the archive had a gap in its log until
a replica supplied that page. If every replica was lost first, no new one could cross the gap.

**Fix.** A page whose key the old branch may have used is first written under a key with its generation, which no earlier writer can name. The usual key is still overwritten, so that no stale page is left when the lineage forgets that rewind.

**Cost.** One more small object for each 64 blocks given up.

**Other late requests across a rewind**, by reading:

| Request | Why it is harmless, or what mends it |
| --- | --- |
| A catalog, a record | The key has the generation, and an old catalog is read only up to the fork. |
| A block, a part, parity, a bundle of members | The key names the content, or readers check a digest. |
| The deletion of an old catalog | It was listed behind nine better ones, and no later catalog has its key. |
| The deletion of a replaced run | Only counts are cut again under an old name, since a rewind renumbers all later entries. The [audit](../history/late-catalog-hides-put-back.md) finds the run missing, and it is made again. |
| An old catalog that names collected runs of `COUNTS`, which a rewind's tombstone leaves out at level 2 | The same. Dropping that index from catalogs would stop a fleet that a restore takes back to level 1. |

**Tests.** `RepeatedBackupTest.aLatePageOfTheBranchThatWasGivenUpLeavesNoGap`, and `ArchiveUpkeepTest.lostRunsOfTheOldCountsAreMadeAgainThoughNoQueryReadsThem`.
