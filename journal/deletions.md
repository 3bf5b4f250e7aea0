# What proves each deletion safe

Models that tested release 0.7.0 lost served blocks through the scrub, which exists to protect them. It took three failed reads for damage, and [deleted sound parity](bugs/archive/scrub-deletes-sound-parity.md).
So a model listed every place that deletes or overwrites something in the archive or a replica's folder, by searching the product for such calls, and asked what proves each one safe.
Imports and backups have entries of their own.

Three rules came of it:

1. The replacement is written first.
2. A check has three results: sound, damaged and unknown. Unknown allows an overwrite with a verified copy of the same content, and nothing else.
3. No store that we support deletes on a condition, and a node may pause between any check and its request. So whatever a late request can destroy must be something that the fleet makes again.

## The archive

No node deletes a file under `blocks/`.

| What goes, and who does it | The proof | In 0.7.0 |
| --- | --- | --- |
| A block or its spare is overwritten (`ArchivedBlocks`) | The key names the digest. The file is verified against it, and the store checks the upload | The same |
| A block's spare (`ProtectedBlocks`) | Every block of the stripe has just been read back, and the store has checked the parity's upload | The same |
| Parity is overwritten (`ArchivedParity`) | The key names the blocks, and each matched its digest as it was read | The same |
| Parity (`ParityScrub`) | It is proved to be damaged, and every block that it may name has since been read back and is in a sound stripe | **None.** It went first, on an unknown, and [half its blocks stayed bare](bugs/archive/scrub-mends-half-a-stripe.md) |
| A pending copy (`PendingBlocks`) | Its bytes are wrong, the feed has uploaded the served block, or the chain has not named it for several rounds | The same |
| A part or its spare is overwritten (`PartFiles`, `ProtectedParts`) | The run's name comes from its blocks' digests. The source is verified, or has just been cut | The same |
| A replaced run (`ArchiveCollector`) | A wider run has been sealed for the grace, and all its parts are listed. Its headers were read back before it was sealed. No backup holds the archive, and the replica's generation is the newest | The same, but see rule 3 below |
| An ended history's runs and catalogs (`ForeignRuns`, `ArchivedCatalogs`) | The chain's lineage or log denies them. An unreadable run is no evidence. Replicas publish their own catalog again | The same |
| An old catalog (`ArchivedCatalogs.collect`) | It was read and the join is published, or it is proved to be damaged | [An unreadable one went too](bugs/archive/collector-and-unread-catalogs.md) |
| Catalogs later than a restored tip (`CopiedArchive`) | The operator has given those blocks up, and the pages have every entry above the catalog that stays | The same |
| Moves, at a restore (`ArchivedMoves`) | They were read and differ from the settings, or are proved to be damaged | An unreadable one went too |
| An old record (`RecordCollector`) | 128 newer ones are listed | The same |
| A page of the log is overwritten (`LogPages`) | The writer's generation was the newest at its last look, and readers pass over another history's page | The same |
| A bundle of members is overwritten (`ArchivedMembers`) | Readers find members by digest, and otherwise read the block | The same |
| A folder's old draft (`FolderStore`) | Its write was never confirmed, and now fails | The same |
| Any write to a folder | The marker was beside the draft just before that got its name | [A short unmount deceived it](bugs/archive/miss-on-a-bare-mount-point.md) |

## A replica's folder

| What goes, and who does it | The proof | In 0.7.0 |
| --- | --- | --- |
| A sealed block (`BlockCache`) | It was read back and given parity before it was sealed, and the archive's catalog does not fall short of it | [A missing imported past was no shortfall](bugs/history/put-back-loses-imported-past.md) |
| A block of the window (`WindowRoom`), or a retired one (`RetiredBlocks`) | The archive's copy has just been read back, and has a spare or parity. Or this file is itself damaged | The same |
| A staged block (`WindowRoom`) | Its pending copy has been read back | The same |
| A block of a lost fork (`ImportPlan`, `WindowRoom`) | It was never served, and the chain has dropped it or its pending copy has been read back | It went while it could still be a post's second copy |
| Blocks that a rewind gives up (`StoreRewind`, `ImportPlan`) | The feed read them back and gave them parity before the rewind committed | [Unsealed ones could be left with one copy](bugs/archive/given-up-blocks-have-one-copy.md) |
| A block's file is overwritten (`BlockFiles`) | The new one is verified and synced, and takes its place by a rename | The same |
| A part (`Retention`, `LocalRuns`) | It is a cache of the archive or the window. One that a shortfall concerns stays until it is uploaded | The same |
| Entries of the log, and the file `sealed` (`Settler`, `StoreRewind`) | A stored catalog accounts for them, or the chain denies them. Sealed history goes only if the archive's catalog and log can replace it, and its blocks are retired | The same |
| `staging/`, markers and `heights/` | Nothing was reported as held on their word alone, or the blocks that they name are gone | The same |

## What has no proof, and why it stays

- **A collector that pauses across a rewind.** It checks that it is current, and then deletes a run. If the ledger has meanwhile come back to the very same entries, a new run may have that name.
  A longer grace or a second check only moves the gap. So rule 3 applies: replicas keep listing the runs, and [cuts even headers again](bugs/archive/missing-runs-and-parity-stay-missing.md). Queries that need the archive's copy are refused until then: 30 s after one meets it, or when the run's turn comes.
- **A collector that has just started** takes its first grace from the catalogs' dates. Wrong dates can shorten only the grace, which is for readers that have not heard of a merge. They find the run missing, and read the newest catalog.
- **A paused writer of a page** can overwrite a later generation's. That page then counts as absent. After a rewind it has [a second copy](bugs/archive/late-page-after-a-rewind.md), but not after a restore. Two replicas keep supplying the pages of unsealed entries, and the runs have the sealed ones.
- **Eviction while the archive is away.** A backup may be taking its place just then. Waiting would stop the tip in every outage, so a put-back can lose what was evicted meanwhile.
- **A replica that follows a rewind late** deletes the given-up blocks on the feed's old word, though the archive may have been put back since.
- **A part that a rewind has truncated** is cut again only up to the fork, under its old name. Only a restore of that same archive to a record from before the rewind could want the rest.

## The collector on a real store

One run on MinIO, with two replicas and 331 blocks: about 20 minutes after the last block, the collector had deleted 64 objects of 56 runs, and 7 of 16 catalogs. A wider run had replaced each, and no replaced run was left.
No block, parity, page or bundle went. An empty replica then answered 522 queries rightly.
