# The coordinator's recovery

**Invariant:** A new generation begins from a state that has every served tip, and never from a history that the fleet has left.

**Usual causes:** A history is identified in several ways (dates, generations, restore ids, lineage), and each has a gap. Slow disks and archives were taken for dead ones.

- [One node without the archive blocked `restore`, or made it fail and go ahead](one-cut-node-fails-restore.md)
- [The tip goes back when every disk and the archive go back together](backup-everything-goes-back.md)
- [Six smaller faults of the coordinator](coordinator-leads.md)
- [One flipped bit in `moves.json` stopped a coordinator node, or put a healthy one out](damaged-moves-file.md)
- [One damaged record stopped every founding, or every later record](damaged-record.md)
- [An empty replica that has heard the chain makes `restore` accept an archive from which no replica can start](empty-replica-spoils-restore.md)
- [Of five nodes, two without the archive took turns to found for ever](five-founders-alternate.md)
- [A founder that alone could not reach the archive went on without it, and served tips were lost](founder-alone-skips-archive.md)
- [A founder never read an archive that took no writes, and served tips were lost](full-archive-record-ignored.md)
- [After two coordinator nodes had been replaced, a gateway that restarted never served again](gateway-cannot-start-after-two-moves.md)
- [Two foundings without the archive took one number, and a running replica crashed](generation-number-used-twice.md)
- [With one coordinator's disk hung, restarting another stopped the fleet](hung-disk-blocks-rejoin.md)
- [A deposed leader with a hung disk went on giving the status as the leader](hung-leader-status.md)
- [An idle leader never looked at the archive](idle-leader-never-looks.md)
- [The deploying steps failed on the third coordinator](late-create-refused.md)
- [A node that resumes from a snapshot of its memory, and hosts that were swapped by the settings alone](memory-snapshots-and-swapped-hosts.md)
- [After a restore, running gateways and replicas ignored a seat's next move](move-numbers-restart.md)
- [A process that was replaced by moving its host name stayed up](moved-host-name-does-not-stop.md)
- [Moves reached nodes that should not have had them, and missed those that should](moves-of-a-left-host.md)
- [After a restore, one returning disk threw away every tip served since](old-disk-outranks-restored-fleet.md)
- [A replaced coordinator's old host booted again, and made its replacement stop for good](old-host-stops-replacement.md)
- [Two replaced coordinator hosts booted for ten seconds, and the next restart lost every tip since](old-hosts-outrank-live-fleet.md)
- [One old coordinator disk of three lost served tips, if the archive had missed them](one-old-disk-loses-tip.md)
- [One slow sync kept the fleet down for 18 s more](one-slow-sync-delays-founding.md)
- [Old hosts that booted after a restore made the live leader forget blocks that got 202](outbid-forgets-accepted-block.md)
- [A quorum with intact disks stays down while the archive is away and one node is dead](quorum-stays-down.md)
- [Old hosts that booted beside a read-only archive outranked the restored fleet unnoticed](read-only-archive-old-hosts-outrank.md)
- [A restore that had been refused could go ahead a little later](refused-restore-goes-ahead.md)
- [One folder from a rehearsed restore took the live fleet's tip back to the backup](rehearsal-folder-erases-tips.md)
- [A replaced coordinator founded a second generation, which erased the live one's tips](replaced-node-founds-again.md)
- [The remedy for two histories ended in a refused `restore`](restore-beside-logs-refused.md)
- [A restore on the same hosts left the replaced nodes out](restore-forgets-moved-seats.md)
- [`restore` refused the fleet's own, whole archive as a torn copy, and the fleet stayed down](restore-refuses-live-archive.md)
- [`restore` deleted the moves, so replaced hosts could found again, and a served tip was lost](restore-unfences-old-hosts.md)
- [Three outages after a restore](restores-and-moves.md)
- [With the archive at 2.2 s a request, a restarted coordinator never founded](slow-archive-never-founds.md)
- [A slow archive held the tip while a node was down](slow-archive.md)
- [On slow disks the coordinator nodes spoilt each other's foundings for ever](slow-disks-never-found.md)
- [With slow disks or links, two candidates could split the vote for over 20 s](slow-disks-split-votes.md)
- [A node that had recorded slowly could not lead, though it alone could record](slow-leader-barred.md)
- [A leader whose path to the replicas was slow kept the lead, and the fleet was down](slow-leader-keeps-lead.md)
- [A leader whose path to the replicas slowed by degrees kept the lead](slowing-leader-keeps-lead.md)
- [A founder that alone lacked the archive still went on without it, if the others reached it slowly](slow-probe-skips-archive.md)
- [A stray coordinator gave its fleet's id to empty nodes, for good](stray-captures-empty-node.md)
- [Two processes with one coordinator's name both served, and one side's tips were lost](twins-both-serve.md)
- [After the archive went back, a returning disk or old hosts erased served tips](two-histories.md)
- [Old hosts that founded without the archive outranked the restored fleet](unclaimed-generation-outranks-fleet.md)
- [After two nodes were replaced, the third lost its disk and never rejoined](wiped-node-never-learns-moves.md)
- [One start under a wrong date later stopped the only process of its name](wrong-date-stops-node.md)
- [Second processes of most names erased a tip that every live node had](twins-outrank-unrecorded-tip.md)
- [Two sides with one name each ended the other's generations](rivals-outbid-each-other.md)
- [A clone's folder gave a quiet fleet the clone's blocks, or stopped a fleet](clone-folders.md)
- [`restore` asked nothing beside nodes that might be alive](restore-needs-no-word.md)
- [With two zones cut apart, a restarted node stayed out](restarted-node-stays-out.md)
- [After 64 foundings, a lost history passed for the fleet's own](lineage-forgets-lost-history.md)
- [A restore took back a drain, or its undoing](restore-takes-back-drain.md)
- [On a quiet ledger, an absent archive raised no alarm](quiet-ledger-hides-absent-archive.md)
