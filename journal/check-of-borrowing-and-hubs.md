# The check of borrowing, hubs, records and pipes, and what is left

Six models that wrote none of the code tested it for 20 to 45 minutes each, and one more read the change. The machine's load was up to 240, so none judged a deadline. No tester has seen the fixes.

| Find | Outcome |
| --- | --- |
| **Lost:** with one damaged file in the archive, replacing eight disks in turn left no copy of an abandoned tip, since each new replica borrowed it unread | [Fixed](borrowed-blocks.md): a replica borrows only while most others have every file |
| **Lost:** a record in one round trip could spoil a backup, or lose a tip under a stopped clock | [Undone](a-record-in-one-round-trip.md) |
| **Lost, in earlier builds too:** an old site that lives beside `restore --force` serves new tips while its archive is slow | [Open](a-live-old-site.md), though the site now names them. P4 asks the tip to move then, and such a site cannot learn of the restore |
| **Wrong, in 0.8.0 too:** a producer that died in a replay took the fleet to a dead block | [Fixed](replays-and-returns.md) |
| A starved gateway stood aside for one that could not serve; a large replica did not start with the operator's collector; a downloaded block lacked its marker; two faults of overlapped sealing | Fixed |
| An older independent checker flagged wrong marks, a stalled tip and a false `Ledger-Lost` | The checker's model was older than the contract. Once corrected, it found nothing in 188,656 answers under faults |

The encoder gave the same bytes as before for about 3,770 blocks.

## Left open

- **A put-back on full disks.** Sealing waits for the catalog, which waits for lost parts to be cut again, and that cut finds no room beside the unsealed blocks. With disks of 20 MB, `eae0a110` and `1cbaef3f` both had no catalog after four minutes.
  The lack of room was [a race, since mended](sealing-after-faults.md#a-put-back-on-full-disks). The wait for the cuts remains.
- If `publish` is killed within about a second of a return, the dead head is served in silence until the ledger's next block. Release 0.8.0 followed at once, and so also followed replays. It now [reports when the pipe runs dry](replays-and-returns.md#a-publisher-that-stops).
- A chaos script of wiped zones and a put-back broke P3, P4 and SERVICE on both builds, at a load of 140. It has not run on a quiet machine.
- `overload-k33` fails, and was not compared with the build before. `k4` and `k36` passed only at 0.6 of their scale.
- `Ledger-Lost` can stay on a new tip's answers for half a second.
- Nobody tested the outlines of numbered pages, the plain parser of JSON-RPC, or a full-size fold into the new, larger parts of a base of histories.
- The serving path grew by another 1,000 lines.
