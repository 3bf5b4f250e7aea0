# Half of the replicas must know of each tip

Release 0.4.0 held the tip for a quorum of replicas. That is gone: [one recovery rule](coordinator-recovery.md) took its place.

## The problem

Release 0.3.0 left three rollbacks that moved the tip back, and we had written that none could be closed without breaking P4 or P5. The next independent check showed that this was
false for the first, by running it with `--min-copies 3`. The argument had assumed that two of five replicas must be allowed to make a tip, but P4 lets the tip wait when
"most replicas lack it". The check also ran a fourth case, which we had only listed: plain copies of the coordinator from before the fleet grew, and a wiped feed. It gave 10,453 older observations.

## Options

| Option | Verdict |
| --- | --- |
| Call it outside the promises | That was 0.3.0. The promise has no such bound, and a design exists. |
| A block needs copies on most replicas | Closes it, but a fleet that triples, or rebuilds most of its replicas, holds its tip for as long as the newcomers copy history. Not built. |
| A tip needs half of those that served the last one, by name | The fleet could shrink by itself. But if two replicas return while the ledger is quiet and two others then die, three of five wait, which breaks P4 on a mild fault. Not built. |
| The same, by count | Keeps P4, but the returned can then make a tip that no old member knows of. Not built. |
| Wait for every replica after each restart | Each power loss needs an operator. Not built. |
| **Half of the log's replicas must have stored the block's registration, and after a restart the leader hears more than half** | Chosen (`1ce3db0`). |

What has to intersect is knowledge, and not copies. A replica that is hours behind stores the newest chain all the same, so it now reports that, and holds nothing back.

We had rejected a majority because the fleet "could shrink in steps". That does no harm. Only the first tip after the snapshot matters: one replica that knows of it puts the log in
doubt, and then all are awaited. So gone replicas can stop counting, and they do after 1,000 tips. The number was not tuned. It is half an hour at the usual pace: longer than a reboot, and
shorter than most replacing of hosts.

Growth cannot be seen from old disks at all, so the size comes from a setting, `--fleet-size`. It is required only where the log knows that it is old and the feed knows that it cannot count.
The feed tells a copy of its folder as the coordinator does, by an inode's change time.

## What failed

| Mistake | Found by | Mended by |
| --- | --- | --- |
| `--fleet-size` raised the size of the quorum that the absent had to be under. So with two of five drained, the setting made the leader laxer: 11,671 older observations. | The checker, by reading and then a run. Our 30,000 seeds had no drains. | A silent replica that only the setting counts is taken to have joined and to have been in the quorum (`18074e4`). The trial now drains. |
| Our own benchmark stops three of five replicas. Its one-core rate became 0 in three runs of three. | The comparison with 0.3.0 | It drains them (`f58098a`). This is the price, met at once. |
| Removing replicas as documented left `fleet-size` too high, and the next restart refused everything with an alarm that named nobody. | A reader who followed the pages | An alarm while the fleet still serves, and the setting's name in the other. |
| `up` with two of its five replicas served nothing. | The same | It drains those that it drops. |

Most of our restore tests still passed under the new rule, because their two replicas no longer moved the tip and so there was nothing to lose. They now run with `--min-share 0`, which keeps their workloads.

## The price

- With more than half of the replicas gone, the tip stands still until they return or are drained. 0.3.0 went on with two.
- After a restart of most coordinator nodes, exactly half is not enough, even with the feed.
- One more setting to keep true.

| One machine, alternating | Worst p99, ms | Tip lag p50, ms | One core, thousands/s |
| --- | --- | --- | --- |
| 0.3.0 | 1.9, 1.7, 1.6 | 264, 166, 148 | 16.2, 15.0, 17.5 |
| `24d1ef5` | 1.8, 1.7, 1.6 | **315, 321**, 162 | 18.7, **14.3**, 18.1 |

The two slow lags came in the runs whose virtual processors waited longest for the host, 28 s against at most 13. Six more runs with the same protocol had 153 to 167 ms, and once 326. So no change is shown.
A serving replica sends nothing new, since it reports a block only once it has stored the chain.

## What is left

The tip still goes back if the coordinator's volumes, the feed and every replica that knew better are all rolled back or absent, and more than half of the fleet answers. If every disk goes back, nothing can
know. Short of that, the running nodes look as they would after a power loss with a minority dead. [The promises](../docs/promises.md) list the conditions.

The setting is the operator's word, and a wrong one is worse than none. With a size from before the fleet grew, a restore from copies with a wiped feed gave 11,960 older observations, where no size
would have refused. The alarm for a size that is too low is all that guards against it.

`scripts/simulate quorums 100000` finds no violation, and each of three planted bugs is caught by it.
