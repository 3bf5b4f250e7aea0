# The tip and its proofs

**Invariant:** No answer is from a block older than one already given, and no dead or stuck node holds the tip.

**Usual causes:** Trust in a clock or in an incomplete list of seats, and waits that had no deadline.

- [A replica that is cut off from the coordinator goes on answering its gateways for a while](answers-after-cut.md)
- [A replica that clients kept busy was benched, with no fault](busy-replica-is-benched.md)
- [`tipfleet drain A B C D` drained the last replica without `--force`](drain-takes-the-last.md)
- [Under tip leases, with one node down and quick blocks, a distant gateway made a healthy one refuse](far-gateway-fails-near-one.md)
- [A burst of ordinary forks filled the disk budget with abandoned tips, and the tip stopped for good](fork-burst-stops-the-tip.md)
- [On default settings, a payment vanished after two machines were frozen together](frozen-host-older-answer.md)
- [A leader that could not dial its own address proved no tip once a follower died](leader-cannot-poll-itself.md)
- [A gateway that was given one coordinator of three served older blocks](short-seat-list-stale.md)
- [Four accepted posts made every coordinator node crash, again at each restart](staged-height-crash-loop.md)
- [With the archive away, the tip stops when unsealed blocks fill the disk budget](tip-stops-without-archive.md)
- [The feed answered `tip` for a rival that was never served, and put it in the archive](unserved-block-called-tip.md)
- [While a chosen fork waited for the archive, a replica that restarted served nothing](waiting-fork-stops-restarted-replicas.md)
- [A replica that paused during a rewind reported a lost tip until it was restarted](rewind-false-lost-tip-alarm.md)
