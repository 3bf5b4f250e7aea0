# Sealing after a zone's return, and after a put-back

**Outcome:** in simulation, a zone that has borrowed its blocks delays a seal by 10 s, where it was as long as a whole cut. A cut on a full disk is no longer refused its room.
**Sealing still waits for every part that a put-back has lost,** and that can take long.

## Turns that nobody takes

On [180 replicas](three-zones-to-the-limit.md), sealing fell 115 blocks behind after many returned empty. `SealingTurnsTest` has nine stores in three zones, and a clock by which each cut takes 40 s.
It shows two waits that could explain that. It cannot show that they did.

| Seconds from the cuts' end to the seal | Before | Plain patience for parts | **And the sealer keeps its turn** |
| --- | --- | --- | --- |
| No fault | 2 | 2 | 2 |
| A zone is paused, and the roster says so | 2 | 2 | 2 |
| A zone has borrowed the blocks | 42 | 12 | 12 |
| A zone returns during the seal, and does nothing yet | 42 | 12 | 12 |
| The same, and one of its replicas comes before the sealer | 42 | 42 | 11 |

A full-size segment lasts 64 s, and segments are sealed one after another. So a cut of 40 s and a wait of as much fall ever further behind.

| Option | Verdict |
| --- | --- |
| No turn for a replica that cannot cut | The roster would have to say so for each segment |
| The plain patience only for parts that the stand-in has built | No replica keeps the parts of `STATES`, so the seal would wait for those as before |
| **The plain patience for all of a segment's parts** | A part may be uploaded twice, or one of `STATES` cut again, when cuts end over 10 s apart. Merges keep the long patience, as does the turn at the parity and the catalog |
| **The replica that began the parity keeps the first turn at the seal** | A return or a benching moved that turn to one that had yet to read 800 MB back. Now both try |

Turns at unsharded parts go by the replicas' ids. If a zone's ids are consecutive, many borrowers can come in a row. Those parts then wait until the sealer builds them itself, after three patiences. We did not test that.

## A put-back on full disks

[An earlier check](check-of-borrowing-and-hubs.md#left-open) saw lost parts find no room to be cut again. The idea was to cut without keeping the blocks, but the cut keeps none.
In six simulated put-backs on full disks, sealing always went on. Real processes showed it:

    tipfleet chaos --dir run --script FILE --replicas 9 --zones 3 --gateways 1 --rate 50 --tokens --block-size 100KB --duration 15m

The script has `wipe zone for 20s` three times, then `old-disk archive for 10s`, and then the same with `+ 16s wipe zone for 5s`. There were two causes.

1. **A race, now mended.** The importer and the cut both made room by offloading the lowest block. The loser's upload found the file gone, which counted as the archive's failure, so its room was refused and the whole cut was lost.
   A long cut asks for room many times. `RacingEvictionsTest` overtakes a request at each of its calls to the archive.
2. **The cuts are slow, and not shared.** Each lost part reads all blocks of its run, and every replica takes the same parts in the same order. Nothing is sealed until the last is there.

| One run each, on a machine with a load of 150 to 370 | Before | With the race mended |
| --- | --- | --- |
| Cuts begun; refused their room | 89; 18 | 13; 0 |
| A catalog within five minutes | After the first put-back, but not the second | Not after the first |

The second run is weak evidence for the fix, since it began so few cuts, though its disks were full: all nine replicas spent minutes on one part of the balances of 512 blocks. The load makes both runs' times worthless.

To try next: let each replica take a run's lost parts in an order of its own, and pass over those that another has claimed, as `PartRepairs` does. Or publish the catalog first, and leave the parts to that class.
