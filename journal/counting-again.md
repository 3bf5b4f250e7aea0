# Whole histories, and counts that are made again

Release 0.7.0's histories [lacked the parties that only logs name](bugs/serving/history-lacks-nft-transfers.md), and its sealed counts could also be [spoiled by a twin](bugs/history/twin-address-spoils-count.md).

## Histories

| Option | Verdict |
| --- | --- |
| Cut `HISTORY` again with all parties | It is the largest index, and every history would be refused until all blocks had been read. Busy accounts' runs also lean on block files, which cannot change |
| A new index of just the missing parties | It would have the same owner as the history. But histories would again be refused while it was filled in |
| Merge each page with `EVENTS` | Chosen. That index has every transfer's parties already, so an upgrade from 0.7.0 refuses no history |

The merge searches only the heights that the page spans, and reads no transaction that the page has. Etherscan's `txlist` shows no such transaction, and does not merge.

At first the merge searched each unsealed block's events too. A model that tested it published thirty 25 MB blocks of NFT transfers. Their events did not fit the cache, so every history read blocks again, and was refused.
Now each unsealed block with an `ethereum` member keeps a table of just these parties, in a cache of its own. Whole addresses would take 3 MB for such a block, so it has eight bytes for each, and a count reads the few transactions that they name.

**Cost.** A page that reaches sealed history makes one more search. In a large fleet another replica owns that key, so it is a hop. The first histories after a new Ethereum block wait until its logs have been parsed. After a restart that holds for every unsealed block, so on a ledger with many logs a replica may refuse histories and counts until it has read them. A fleet from before 0.7.0 refuses such pages with `indexing` until `EVENTS` is filled in.

## Counts

A subtotal cannot be corrected, so `TOTALS` replaces `COUNTS` from feature level 2, and the usual backfill cuts it from the archived blocks. Counts are refused with `indexing` meanwhile.

The backfill used to begin at the fleet's first block, since an import brought every index. It now covers imported pasts. Their pieces must be merged, or a year would leave half a million runs,
but never across the start of an import, where some tip's history begins. The imported runs of `ASSETS` are never merged, so their starts are taken as those seams.

**Cost.** The upgrade reads every block once. The runs of `COUNTS` stay, at the size that they had: catalogs only grow, and a run that went missing would look like an archive that was put back.

## The standard mix

`tipfleet bench --replicas 1 --rate 2000 --duration 15s --block-size 300KB --block-interval 200ms --search-steps 0` ran three times on each version, in turn, on four cores of a busy shared machine. Every answer was right.

| Waits, in ms | p50 | p99 |
| --- | --- | --- |
| 0.7.0 | 3.07, 0.84, 1.29 | 27.90, 8.13, 8.45 |
| With these fixes, and others of that day | 1.63, 2.00, 0.83 | 13.12, 12.48, 8.38 |

The runs differ by more than the versions do. One replica makes no hop, so that cost is not measured, nor is the rate of one core.
