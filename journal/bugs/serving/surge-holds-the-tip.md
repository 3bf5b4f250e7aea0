# A surge under a quota held the tip for 5 to 8 s

Found by the model that fixed [the lasting overload](overload-outlasts-its-surge.md), in its own trials. Three one-core replicas had 90 links each, packets of 250 µs and blocks of 20 MB. Three times the usual load began together with a quota of 0.75 cores.

**Causes,** from a count of each replica's packets and threads by the half second.

- A replica only said that it was late. Each link then waited a second to call that an overload, and paused in proportion to its lag, which shrank as it did so.
- A replica knew that it was busy only at the end of a period of 2 s.
- Links resent after 90 ms, and one call on each is a longer queue. A third of all packets were copies, or their acknowledgements.
- Renewals waited in that queue too, so the replica left the roster for a moment. All 90 links then closed, and shook hands again.

**Fix.** The replica decides, in `ImportPace`. Each call books a turn at a rate that halves every 150 ms, and its reply tells the link to pause until then. That begins when a busy replica has stored nothing for a second, or lacks the chosen block, or imports while its links lag.
Gateways mark the calls that follow a lag of over 100 ms. The gateway's state for a late replica is gone. While links lag or a block is late, idle time is read four times a second, and beside lag one such reading will do.
Over 16 links resend after 3 ms for each, up to TCP's usual 200. A gateway keeps a link for 5 s after its replica has left.

| Two surges in each run; a block comes every 2 s | The tip stood, in seconds of the surge | Times that a replica left and came back |
| --- | --- | --- |
| Before | 5.4, 7.9 | 5, 3 |
| Pauses after a second | 5.8, 3.5; 6.5; 4.8 | 7, 5; 4; 1 |
| And beside lag, if busy for 2 s | 7.0, 5.4 | 4, 3 |
| All of it, with idle time always read often | 4.6, 3.6 | 2, 4 |
| **As built**, on a quieter machine | 3.3, 2.9 | 3, 1 |

In the run before the last, no block took over 2.8 s from its registration to the tip. Its six benchings lasted 0.2 to 0.8 s, each of one replica that the other two had passed. Imports needed about four fifths of the quota.
The gateways and clients had three cores and often filled them, so these runs cannot judge how long refusals take.

**Rejected.** Judging by a block's age would refuse most calls during every fork on a small machine. A cap at the rate that was last carried would refuse the load of a lost zone.

**Failed fix.** Reading it that often at all times took 3 to 5 ms a reading in cold code, often on the query thread. That is a twentieth of a quarter-core quota.

**Cost.** A lost packet on one of 90 links is resent after 200 ms, and not 90. After a replica has caught up, a link may go on pausing for up to 2 s.

**Tests.** `SimulatedOverloadTest.aSurgeLeavesImportsTheirTime`, `ImportStateTest` and `ReplicaPoolTest`. `aSurgeLeavesAReplicaWithinTheGraceOfItsIdlePeers` is expected to fail: pausing for every block at once would refuse calls that a calm fleet carries.
