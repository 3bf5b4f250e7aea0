# Cheaper blocks

**Outcome:** the relay takes a fifth fewer packets, and an owner in a cell of 15 scans a segment once. Replicas still read abandoned blocks back, since the rule that spared them could lose a block.
That should take an idle one-core replica from 38% busy and 1,080 packets a second to about 32% and 800. The goal was 27% and 650. Runs are still cut by every owner.
The estimate is calculated; none of this has run on small machines. [The early scan](early-scan.md) has what came next.

## The problem

Fifteen one-core virtual machines with an MTU of 60,000 were 38% busy before their first query. Each packet, acknowledgements included, cost about 100 µs outside Java.
The relay had 850 packets a second and 6% of the core, sealing 7%, and the archive's chores 190 packets.

## Abandoned blocks

After each seal, every replica read each abandoned block of the segment back from the archive before deleting its file: about 120 MB, unpaced, on all replicas at once.
The sealer had just read the same blocks to write their parity. A parity object names its blocks by digest, and is written only if all were sound, so it is now the proof.
A replica still hashes its own file, to learn which content it has, and checks that the object is listed with the right size. Without parity it reads back as before.

What is given up: a bit that flips between the seal and the deletion is mended from parity by the scrub, as for any sealed block, and not from the replica's file.
An earlier trial of this rule cut a replica's traffic with the archive from 4.1 and 3.5 MB/s to 0.5 and 0.3, with 10 MB blocks.

**That rule (`ffc0d156`) was undone the same day.** A tester kept a replica down over a seal, and damaged an abandoned tip's object and its parity. The replica returned, trusted the parity's header, and deleted the last good copy. Release 0.8.0 mends the object there.
A header says that the object was sound once, however long ago. The next thing to try is to trust only a parity that is minutes old by the store's own clock, or a seal that this process saw.

## The other chores

We guessed that polling made up much of the 190 packets. It does not. Two of nine idle replicas of 0.8.0 were traced for about 100 s, with small blocks.
Each made under two requests a second: 68 to 77 reads of the marker, 20 listings of catalogs, about 40 look-ups of blocks, and 5 reads of the report of missing runs. The rest must be bytes: the read-back, and uploads of parts.

The real fleet read the marker three times a second for each replica. The code has one cause of that size. When a seal takes longer than the patience, as it does under load, each later owner looks up about 100 parts, and reads the marker after each.
It now lists a run of which it owes eight parts or more. We did not confirm the cause on real machines.

The `api` thread is the HTTP client's loop. It took 0.4% when idle, and its 2% under load rose and fell with queries' reads of the archive. Gateways now [make those reads](../docs/storage.md#what-a-query-lacks).

## The relay

A chunk and its header have 131,154 bytes, which is two full packets and a fifth of one. Linux acknowledges every second packet, and the short one too.

`bench/class storage.relay.RelayBenchmark FOLDER 15 0 22` counts segments in a network namespace of its own. We cut it to five timed blocks, and gave loopback an MTU of 60,000 and `tbf rate 6gbit burst 70kb`.
Without that shaping a whole burst arrives in one call, which hides the need for the pause below. The machine was busy, so only the counts are steady.

| Design | Packets a chunk, at each hop | The median replica has the block after, ms |
| --- | --- | --- |
| 0.8.0 | 4.56, 4.39, 4.38, 4.42, 4.43 | 851, 860, 856, 855, 852 |
| Bursts of three chunks, alone. Replicas split them again as they forward. These two runs also had fixed receive buffers | 4.16, 4.24 | 863, 861 |
| And a pause of 2 ms when the socket is empty within a frame | 3.30 | 865 |
| And the last eight chunks singly | 3.38 | 857 |
| The same with a pause of 1 ms | 3.43 | 865 |
| **And no pause for a block's first 12 chunks** | **3.49, 3.49, 3.46, 3.61** | 857, 873, 859, 855 |

| Other cases | 0.8.0 | Now |
| --- | --- | --- |
| MTU 1,500 | 93.1 packets, 856 ms | 91.8, 853 ms |
| MTU 1,500, blocks of 0.8 MB, not paced | 49 ms | 50 ms. It was 71 against 61 while small blocks had the pause too |
| One root paused, before the last row above | 5.72 packets, 1,070 ms | 5.10, 1,055 ms |
| Eight replicas, not paced or shaped, before the last three rows | 3.21 packets, 229 ms | 3.31, 239 ms |
| The relay's threads, for a block | 66 ms | 61 ms |

The feed gathers bursts after its pacer, so a block's last chunk leaves when it did before, and a post waits for nothing new. The frames are unchanged.
A fleet with three replicas of each release passed 5 MB blocks with no request to the mesh, from a feed of either release.
A chunk can be overtaken by eight, which is 48 ms at the usual pace. Our replicas allow for that. Those of 0.8.0 have 100 ms of their grace left.

**What failed.** We expected one acknowledgement for a burst, since Linux holds it back while unread bytes shrink the window. Fixed receive buffers of 208 KiB and 600 KB gave 3.51 and 3.31.
Turning `TCP_QUICKACK` off after each read gave 3.46, and 3.48 with a fixed buffer and no window clamp. So the floor with TCP is about 2.2 packets of data and 1.1 acknowledgements, and bursts of five would gain only 0.1 for twice the reordering.
Pings add an estimated 60 packets a second, and answering each at once would save a quarter of those.

## Sealing

This is the thread's time to cut one owner's parts from 32 blocks of 19.7 MB, each with 58,000 transactions and no logs, with the files in the page cache. It leaves out uploads and parity. Each cell has three runs.

| ms a block | One share in 15 | One in 44 |
| --- | --- | --- |
| 0.8.0 | 58, 58, 66 | 38, 36, 40 |
| Now | 50, 48, 56 | 36, 34, 43 |
| Of that, scanning | 33 | 23 |
| Sorting and writing `BALANCES`, which every replica keeps whole | 7.5 | 7 |
| The same for `TOTALS`. It has only 64 parts, so an owner in 15 cuts half of it | 8.5 | 2.7 |
| The same for `TRANSACTIONS` and `HISTORY` | 4 | 2.5 |
| MB written | 4.3 | 2.3 |

An owner in 15 scanned the transactions twice, since its share did not fit a pass of 160 MiB. A pass now has 256 MiB, and the run of hashes is no longer estimated at twice its size. An owner in 44 gains nothing.
Even with two scans, the profile was flat: hashing keys 18%, reading 11%, checksums 8%, sorting 12%, and scanning states 9%.

### Cutting once, not built

The figures are calculated. They take a small machine to be twice as slow, and a download to cost it 6 ms for each MB, packets included.

| Design | An owner in 15; in 44, ms a block | Against it |
| --- | --- | --- |
| Today | 100; 72 | |
| Feeds cut, and owners download | 34; 17 | Feeds need the settled log, the catalog and 50 blocks of files, and upload 20 MB/s. Owners must still cut when no feed does |
| The cells take turns, and the others download | 56 with three cells; 23 with nine | None of that. `Duties.turn(Part)` rotates by the run's mark, and `SealingJob` downloads a part that it would have built |
| Blocks carry their keys sorted by slot | about 45; 30 | A new format, and more bytes in every block, which the relay pays for |

The cells' turns are the simplest, and would give back about 2.5% of a core. But either kind of download has 400 replicas read over 400 MB/s from the archive, and adds packets, in runs where the archive's hosts were already the weakest part.
A replica must also have its parts before it adopts the catalog, or the busiest minute of history goes to peers. That needs real machines to judge.

Two smaller steps are open. `TOTALS` in 512 parts would save an owner in 15 about 10 ms, and needs a feature level.
And a busy replica cuts at a tenth of its core, but not while a block arrives, so at about 5.5%. That is 2.2 s of work in the 40 s after which it stops pacing itself. A cut of more ends at full speed, on all replicas at once.

## A zone that returns

Fifteen replicas that had been paused for 50 s took 18 s to catch up at the median, and 31 s at worst. We changed nothing for it, and only read the run's tables.

They lacked 500 MB. At about 13 ms for each MB, with 38% of the core going to live blocks, the floor is about 11 s. Much came from the archive, whose busiest hosts lost 18 to 42% of their time, which made the run void.
The survivors sent 0.7 MB/s more and spent 0.3% on hashing files for them. In the same period their read-back of abandoned blocks waited for the core a quarter of the time; that is gone.
