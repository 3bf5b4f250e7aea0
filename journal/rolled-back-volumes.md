# When the coordinator's files show nothing

Release 0.4.0 had the feed vouch for the log. That is gone: [one recovery rule](coordinator-recovery.md) took its place.

## The problem

A [seal](restored-logs.md) tells a copied folder from the original. A rolled-back volume has the original. The independent check of 0.2.0 rolled
back all three coordinator volumes after two of five replicas had carried the tip on, and started the other three first: over a thousand answers
came from an older tip. We had documented a `touch` that prevents it, which is a warning and no fix.

A snapshot is by design the same as a power loss at that moment. So the nodes that run cannot tell the rollback from an outage in which the two
replicas died, and one of the two histories must lose something: either a minority may not carry on, or the outage must wait for someone who would know.

## Options

| Option | Verdict |
| --- | --- |
| A tip needs most of the fleet | The fleet would have to mean every replica ever known, or it could shrink in steps. One that is scaled down without drains would freeze. Not built then, and the first reason was wrong: see [quorum-of-replicas.md](quorum-of-replicas.md). |
| Wait for every replica after each restart of most coordinator nodes | The safest. At 400 replicas one is always dead, so each power loss would need an operator. Not built. |
| Wait for the feed whenever no replica was in contact just now | Losing a zone with the feed and the leader in it, and then a slow election, would stop all reads. Not built. |
| The same, with a time limit | A late feed lets the older tip through. Not built. |
| **After most coordinator nodes were stopped at once, wait for the feed or for all replicas but one** | Chosen. Every block passes through the feed, and every tip has two holders. |

Raft already knew whether most nodes had stopped: a starting node asks its peers. The fact now rides on the votes, as the sign of a copy does.

## What a witness does not show

The first version took a witness's word that the log was whole, and passed 20,000 simulated rollbacks. The checker found three holes, two by reading.

| Hole | Mended by |
| --- | --- |
| The log has a block as registered, the feed dies, and the block is served. The feed agrees with the log, whose tip is older. | Nobody serves until the tip has reached the log's head. |
| The feed stores in the background, so a block can be served before the feed remembers it. | The relay offers none of the block's chunks until that write is durable. |
| All replicas are back, but the power failed before the holders had stored that their block was the tip. 4,472 older answers. | Nobody serves until the tip has reached the newest block that enough replicas, heard or not, may hold. |

For the second we first thought of writing before the registration, which costs no lag. But then a block that the feed remembers and the log lacks is
normal whenever the coordinator stops first, and the feed would be no witness just when it is needed.

Our own test of the first found two more. With 30 blocks pending, the tip got to the head in fewer epochs than the lost history had, so an epoch named two blocks;
it now takes one for each. And after an election, replicas that were only catching up counted as in contact, and vouched for the log. Only one that was serving does now.

The feed may lag the log by a write, so we first allowed it 8 events. The checker rolled the feed back by one block more than the coordinator and got 11,722 older
answers. Once bytes waited for that write, the allowance had become needless for any block that was served: a feed that does not remember the log's tip is now no witness.

## The price

- After most coordinator nodes restart, the fleet refuses if the feed is down or wiped and two replicas are dead. 0.2.0 served. Two tests had required that,
  and now need the feed or a fourth replica.
- A fleet of two refuses if one is dead, a block waits for it, and the coordinator restarts. We chose that over a tip that might be older.
- Each block waits for one more small durable write before it spreads. Median tip lag on one machine was 251, 297 and 167 ms before, and 321, 166 and 169 after,
  so the cost is lost in the noise.

A feed whose volume goes back to the same moment as the coordinator's agrees with it, and we believed that nothing could show that. [A quorum of replicas](quorum-of-replicas.md) can.

## Evidence

`scripts/simulate restores 100000 --volumes` finds no violation. Of 2,000 seeds, 55 catch a leader that ignores a feed that has seen more, and 5 one that asks for
no witness. `BackupsIT` does it with real processes, by putting back folders that were set aside. [The independent check](final-check.md) used real volumes.
