# Disk room: one order, and eviction on demand

## The problem

The tip could stop for good while the archive answered and had every block. Eight such stops were shown on real processes, and four needed no fault. A review listed thirteen, and traced them to three causes:

- **Freeing needed room.** A block's file went only when its segment was sealed, and sealing needed the whole segment and the fork window on the disk.
- **The accounts disagreed.** Five functions said how much room there was. The import plan was promised room that the budget refused.
- **Things gave way at fixed shares,** and not to the request that was waiting.

Nine stops had been patched one by one. Three testers in turn found new ones, some made by the patch before ([the story](bugs/disk-room/wiped-replicas-fill-their-budget.md)). No simulation had both halves: one ran the real plan
over a disk with no budget, and the other the real store under a simpler importer.

## The test came first

`RoomSimulation` runs the real plan, fetchers and store. The seed draws one to three disks with room for 4 to 83 blocks, the ledger, the faults and the order of all work. Segments have 8 blocks, and the fork window 4 or 20.

| Design | Seeds | Stalled | Passed the budget |
| --- | --- | --- | --- |
| The old one with its nine patches, and its quarter for cutting added to each budget | 24 | 18 | 1 |
| This one, as first written | 12 | 0 | 5 |
| This one | 102 | 0 | 0 |

Many of those disks are smaller than the old manual allowed, so the first row shows that the test finds stalls, and not how often a real fleet met one. In the second row a power cut brought back files whose
deletion had not been synced. A discarded block could even come back without its marker, and then stay for ever.

## The design

Every file has a `Rank`, and a request evicts lower ranks in the same call. The last rank is the window itself. Such a block is offloaded: the archive's copy is read back, the file is deleted, and the index stays
in memory. So the replica still holds it, and neither the plan nor the protocol needs to know.

It cannot deadlock. While the archive answers every file can go, and evicting needs no room. Downloads give their room to more urgent ones. So the most urgent block gets room if it fits on the empty disk.

The plan's account of room, the overdraft, the quarter for cutting, the memory of refused sizes and the separate release of abandoned tips are gone. Estimates remain only for trimming ahead and for refills. A wrong one costs time.

## Options that lost

None of these was built.

| Option | Why not |
| --- | --- |
| End a segment early, by a mark in the settled log, and let the tip cross a long run in steps | It changes the protocol, lets the smallest disk shape everyone's runs, and leaves a wide fork window stuck. Steps would break the promise that a branch becomes the tip at once |
| Evict only settled blocks early | A fork window wider than the disk, and a return to 60 unserved blocks, would still stop the tip |
| Discard unserved blocks of the head's branch | One may have been reported as held, and be about to become the tip. They go through the archive, last of all. A fork can leave such an object there unused |
| Offload only when sealing cannot help | It would bound the window better, but progress would again depend on sealing, and so on leases and other replicas. The bound is memory: 16 GB of blocks |
| One table with a row for every file | A large disk has millions. Sealed blocks stay ranges of heights, with their headers in `heights/`, and parts are grouped by tier and run |
| Note a refused size, and free it in the background | That is what the old design did. Another request takes the room first, and a part learns its size only as it is written |
| Record offloaded blocks on the disk | A missing file is already fetched again after a start. The cost is one download each, on disks that are too small anyway |
| Evict without asking the archive whether it was put back | A replica may have the only copy. The question waits one second at most, and cannot fail an eviction |

## Costs

- An offloaded block has fewer copies, and a backup that is put in the archive's place may lack it. It is then fetched from a peer or the publisher.
- Abandoned tips now push out the cache before they go themselves. That matters only when forks far outnumber blocks.
- A folder that starts over its budget offloads the excess before it seals, which is slower than passing the budget was.
- Sealing has no priority over merges and mending. All evict alike, so one fails only if their files together exceed the disk.

## Wrong guesses

- That the default budget could follow the volume both ways. The smallest budget limits staged blocks for the whole fleet, so one full volume would have refused them all. It now only grows, and the capacity follows the volume.
- That a disk of one block is enough to seal. Parity needs the largest block's size, and a header.
- That `HistorySimulation` had found a run which the change left uncollected. It was a merge that the fleet gave up when it shrank. No catalog names such a run, so only [the sweep](real-stores.md) deletes it.

## The two stops that remain

| Stop | Why it stays |
| --- | --- |
| One part or parity file is larger than the budget | It is written to the disk before it is uploaded, since the store checks an upload against a checksum that is sent first. Anywhere else on the machine would break the budget, which is a promise. A part is planned at 16 MiB, or a multiple for a base of hashes, and outgrows that only by one key's entries; parity has the size of the largest block. Any replica with a larger disk seals it for all. |
| The window passes 16 GB on a disk that cannot hold it | An offloaded block's index stays in memory, so without a bound the process would die, and lose its place. The window grows that far only while nobody seals. |

Building a part twice, once for its checksum and once into the upload, would end the first. It was not built: every store would need a streamed upload, and a replica could still not keep or merge that part.
