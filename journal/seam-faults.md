# Faults at the seam, and backups of a live archive

A simulation that lets replicas die or stand still at any step found two ways to lose sight of history, and an operator's trial found that a slow backup could not be restored.

## The simulation

The earlier test struck only between steps. `HistorySimulation` gives each real store a disk and a line to the archive of its own. A replica can die at its
*n*th call or write, stand still at a call while the others work for minutes, or have a write that timed out land an episode later.

| Found | In | Cause | Fix |
| --- | --- | --- | --- |
| A replica refused history that the archive had | 2 of 8 seeds | Its own tasks were stuck, so its catalog named runs that had been collected | A search that misses a part reads the newest catalog, and goes on in the successor |
| The newest catalog named deleted runs | 2 of 124 seeds | A paused or late writer sealed one more segment on top of an old catalog, which then listed first | Readers join the eight newest catalogs, and a catalog's name includes a hash of its bytes |

For the second, reading the catalog again just before publishing was the obvious fix. It was not built, since the pause can come between that read and the write.
After both fixes, 200 seeds passed. A seed does not fix the order of the calls that a store makes side by side.

The first two fault runs with planted bugs missed two of three. Their refusals made it look as if the seam were covered, but only block files had been evicted,
and the runs most likely still fitted the disk. That test's blocks now leave hardly any cache.

## The checker's excuse

With the archive away, the checker excused every failure if a replica was impaired too, and none otherwise. It now excuses exactly the requests that some server
refused as `history_unavailable`. That needed a change in the load client, which took a replica out of its rotation for any refusal: a few requests for old
history could take out every replica, and hold up requests that needed none.

## Repair and scrubbing

A part that no replica has is cut again from its blocks, a segment at a time, each merged into what there is so far. Cutting all at once would hold the busiest
account's pointers for days in memory. `BLOCKS` parts cannot be rebuilt, since they are what finds the blocks.

The archive's scrub took its rate from the size of the runs, assuming blocks at most four times as large, and checked at most one object a second. Ethereum's blocks
are far larger than their runs, and tiny blocks are too many, so by calculation neither finished a pass in 30 days. It is now paced by the number of objects.

## Backups

A copy of terabytes takes hours, so its catalogs were later than its record, and replicas waited for ever for a catalog that they could use. Collection could also delete a
run before the copy reached it.

| Option | Verdict |
| --- | --- |
| Cut a later catalog back to the record | Not built. A merged run that straddles the record must be cut again, and the base of the balances covers all of history |
| Make a record from the later catalog | Not built. The copy may lack that catalog's blocks |
| Copy a bucket's versions as of one moment | Needs versioning, and does nothing for a folder. Not tried |
| A backup command of our own | Not built. rclone already does the transfers well |
| **An object that holds off collection, the record and catalogs read first and written last, and a restore that deletes later catalogs** | Chosen |

The tests copy folders with rclone. No copy between buckets, and none that outlasted the collector's grace, has been run; the hold is tested on the stores alone.
