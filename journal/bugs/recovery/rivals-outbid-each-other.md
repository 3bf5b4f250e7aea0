# Two sides with one name each ended the other's generations

Left open by [the first fix for twins](twins-both-serve.md). A second process took a cut-off node's address. Both sides had a majority and the archive, and neither served until the cut healed.

**Cause.** Start numbers tell which process is the older, but travelled only between nodes.

**Fix.** A claim names the start numbers of its members, and the later processes that it outbids (`Claimants`). If such a process claims again, the older one's side gives way. It tries again once the archive has had no new record for a minute, or at `tipfleet restore`.
The rule only withholds claims, which the models allow at any time.

**Rejected.** To stop for good at any higher number in the archive: old hosts that boot for ten seconds would end the live fleet. To give way at first sight: the fleet would stand for a minute after them.

**A wrong first version** let a restored fleet give way to old hosts, after the archive had been put back. `RestoresTest.norDoTheyIfTheRestoredLeaderRacesThemToThatArchive` caught it. A claim now names its restores too.

**Cost.** A founding lists the claims once more and reads one, beside the record. If the ledger is quiet, the older side interrupts the other about once a minute. If the later side dies, the older waits a minute.

**Tests.** `RivalsTest.withNoMoveOneSideGoesOnByItself`, and the two before it. They replace one that asked both sides to refuse.
