# Borrowed blocks, and a replica's background work

**Outcome:** an empty replica reads only the indexes of its settled blocks, and served after 18 to 23 s in place of 33 to 50 in a scale model. Sealing no longer waits for itself.
The goals for a paused zone and for an idle replica are missed. **None of these changes has run on real hosts.**

## An empty replica

It [took 58 to 67 s](a-zones-return.md), since it had to download up to 67 unsealed blocks while the ledger grew.

| Option | Verdict |
| --- | --- |
| Prompt sealing | The floor is still 39 s |
| Segments of eight blocks | By calculation 24 blocks and the lag are left, but there are four times the parts, catalogs and parity |
| **Borrow settled blocks: read their indexes from the archive, and nothing else** | Only the 16 unsettled blocks are left, whatever sealing does |
| Borrow the tip's unsettled ancestors too | Most queries would read the archive, so the replica would serve only in name |

A borrowed block is in the state of one that a small disk has offloaded, which the protocol knows: the replica reports that it has let files go, and nobody counts on it for them.
Copies are counted only for unserved blocks, which are never borrowed. So no rule of the protocol changed, and we did not run the model checker.
What is weaker: the index is checked by its frames' checksums and not by the file's digest, as every read of a sealed block is, and until the seal this replica is no further copy.
So it borrows only while half of a sharing fleet serves. It turns to peers if the archive lacks a block or goes away. `BorrowingSimulationTest` runs the real importer and store under faults.

That was not enough. A tester spoiled eight bytes of an abandoned tip in the archive, and replaced eight disks in turn, each when the last served. Every replica borrowed the block, and the last sound copy went with no alarm.
Offloading reads the archive's copy back and adds a spare. Borrowing does neither, so the two states are not the same.

| Option | Verdict |
| --- | --- |
| Download soon after serving | It only shortens the race |
| Two keepers for each block, by the ring or by shard | The keepers move when machines come under new names |
| Ask two peers whether they have the file | Both may be in the zone that is wiped next |
| **Borrow only while more than half of the live replicas have every file** | The leader already counts those, and says so in each grant. One zone of three borrows; a second that returns before the seal downloads, as does one zone of two |

A leader of an earlier release does not say so, and nobody borrows under it. A borrowed block that was downloaded later also got no marker, so a restart overlooked its file. It has one now.

A replica that borrowed a final block does not cut that segment. It would read 800 MB, where the other owners' parts are 140 MB at most. The roster does not say so, and they wait one turn for it.

We wiped one of nine replicas again and again, with each build in turn. Blocks had 5 MB, and its link 8 MB/s, which is a fifth of what real hosts take in. A JVM's start is included, and the machine was busy.

| | Before | Borrowing |
| --- | --- | --- |
| Unsealed entries at the wipe | 26, 42, 28 | 22, 17, 25 |
| Seconds until it served | 49.6, 32.9, 46.0 | 23.2, 18.2, 19.5 |
| MB that it took in | 330, 213, 319 | 114, 105, 118 |
| Of that, from other replicas | 299, 172, 307 | 95, 88, 100 |
| Ranged reads of the archive | 0 | 180, 120, 185 |

The backlogs were not equal, and the first run shared its cores with a build. An earlier pair took 35.4 s for 53 entries and 28.6 s for 24. So survivors send a third to a half of the bytes, and the archive gets five reads for each block.
For a zone of 133 with 70 blocks each, that is 47,000 reads over some three seconds, which we have not tried.

**Serving is not yet carrying.** Gateways prefer other owners until it has half of its share, as before. That download now begins sooner.

## A paused replica

On 45 real replicas, before these changes, a zone served 13 to 23 s after a pause of 40 s, and 16 to 25 s after a cut of 49 s. Two that we looked at each pulled 550 MB, and had little idle time.
Most had their final blocks 2 to 7 s before they served. In the two logs that we read, that time went to abandoned blocks, which a replica must have too.

| Attempt | Result |
| --- | --- |
| **Borrow abandoned blocks, which hardly any query reads** | It should save those seconds. Not timed |
| Borrow settled blocks too, and fetch the newest first | Not built. About 8 s by calculation, but a page of history could take a round for each borrowed block. Gateways would have to avoid the replica for 20 s more |

The floor with whole final blocks is 20 blocks of 20 MB at about 30 MB/s beyond the ledger's growth, or 13 s. The goal is 10.

## Why returned replicas were benched

| Cause | How we know | Change |
| --- | --- | --- |
| Two hosts of a zone had a busy loop, and five or six sound replicas were late with them, by 0.2 to 0.5 s | Their logs. That these were their children in the trees is our inference | Up to 15% are spared from forwarding, where 10% of 15 was one. The counts outlast a zone's absence, and every coordinator node keeps them |
| Downloads of the share ran while a block arrived | In the scale model the replica was benched every few seconds while they filled its link | They wait for the block, and make up for that afterwards |
| With two whole segments waiting, a new replica cut at full speed | The code | It leaves those segments to others |

None of the three was measured alone.

## Sealing

In a profile of two loaded replicas, every sample of sealing was in a cut from the files, and none in [the early scan](early-scan.md). That scan began only when the last segment was sealed, so one late seal made the next late too.
It now goes on during the wait. The sealer also writes the parity on another thread, while it cuts.

| Entries that settled while a segment was sealed: three replicas, 5 MB every 500 ms, one run each | First segment | Second | Third |
| --- | --- | --- | --- |
| Before | 48 | 35 | 36 |
| Both changes | 28 | 12 | 12 |

The work is the same. In that profile, scanning transactions was 70% of it, with 19% for `TOTALS` alone, and writing lists 24%.

On 180 busy hosts the fleet then ended with 115 unsealed blocks, where 45 better hosts had ended with 66 before both changes. Reading the code showed two faults, now mended but not measured again: the parity's thread had a merge's priority, and a later turn at one segment threw away the next one's scan.
The first cost little, since the read-back runs on virtual threads: no parity thread used over 0.1 s of a core in any period.
We infer that the seal waited for its slowest stand-in. The 26 emptied replicas kept their first turns but cut nothing, a zone was then cut off, and the next owner waits as long again as its own cut took.

## An idle replica's packets

The goal is 650 a second, and 27% of the core. We expect about 1,040 in a fleet of 15, so it is missed.

| Part | Packets a second | Floor |
| --- | --- | --- |
| The relay | 670 on real hosts, with no fork | 360 of data, and at least 55 acknowledgements |
| The archive | 230 among 15 replicas; 20 to 120 among 45, and 100 more once the scrub began | It is the fleet's work, divided by its size. Among 400 that is about 25 |
| The coordinator | 35 | |

| Attempt | Result |
| --- | --- |
| **Ping every 2 s, and not every second** | In a fleet of nine with no ledger, 22 packets a second in place of 46 |
| Read nothing until a burst is whole | Two bare sockets took 2.7 packets a chunk, against 3.0 when they read as the relay does. With a second's rest between blocks it was 3.0 against 3.3 to 3.4. Netty reports bytes only by reading them, and a first read of 80 bytes gave 3.2. Not built |
| Fixed receive buffers, or no quick acknowledgements | No gain, as before |
| A cap on each replica's scrub | Not built. It is already paced for the fleet, and 15 replicas at 1 MB/s would take eight months over a year of history, and not one |
| Feeds upload the parts | Not built. It would save about 10 packets a second among 400 |

## Merges

On 45 real replicas, the merges of 256 blocks and of all balances took about 2.7% of each core for two minutes, before these changes. Reads of the disk doubled.
A zone's loss in that time had a p99 of 203 ms, against 217 and 207 without them. The next 20 s had 287 against 230, while sealing took 6% too. So we changed nothing in merges.
A merge of 2,048 blocks, which once gave 356 ms, and a fold have not been run again. `tipfleet_history_merged_bytes_total` shows when one runs.
