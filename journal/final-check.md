# The final check, by a second model

A second model, which wrote none of the product, recorded what clients sent and got while nodes failed, and held the
record against each promise. Every run was on one 32-core machine, pinned to cores of its own. Other jobs shared the
disk and the remaining cores throughout, so the times here are upper figures rather than benchmarks.

**No run showed a violation.** But P4 with full-size blocks was timed only once, on 3 replicas; nothing here ran on real
machines; and level memory is not shown for a replica that is never restarted.

## What is promised

| | Promise | Stated in |
| --- | --- | --- |
| P1 | Every answer names its block, has the same bytes everywhere, and equals a model. Refusals and malformed requests name none. | [promises](../docs/promises.md) |
| P2 | No request gets an older block than one already answered, across REST, JSON-RPC, the stream and `?wait=tip`. | promises |
| P3 | A cut-off replica refuses, promptly and in the stated form: at once under `confirm`, within 2 s under leases. | promises |
| P4 | A failed replica stops holding the tip within 3 s, and the tip catches up within 5 s, even if the leader fails too. | promises |
| P5 | A tip is never lost or moved back, and an abandoned one can be exported. | promises |
| Service | With a quorum and half the replicas, the fleet is never silent for 3 s, and healed nodes return. | promises |
| Pages | A cursor works on any replica with no gap or repeat, and gets 409 once its block is abandoned. | [API](../docs/api.md) |
| Stream | `tip` is the body of `/v1/tip`; `fork` precedes each switch and names the common ancestor; `Last-Event-ID` resumes. | API |
| JSON-RPC | A batch is answered from one tip, with the documented error codes. | [Ethereum](../docs/ethereum.md) |
| Feed | Posting a known block again is 202 and never moves the head. A wiped feed carries on. | [publishing](../docs/publishing.md) |
| Restarts | A node's `command` starts it on its own, an empty or an old folder, and a second `up` resumes the fleet. | [operations](../docs/operations.md) |

## What was run

The product's source is the same in runs A to F. `b524cf6` changed only the commands' wording and what `up` prints.

| Run | Commit | Seed | Length | Cores | Faults |
| --- | --- | --- | --- | --- | --- |
| A. Own recorder, `lease` | `c64f762` | 40417 | 333 s | 6 | 21 episodes |
| B. Own recorder, `confirm` | `c64f762` | 77251 | 369 s | 6 | the same 21, in another order |
| C. `chaos --tip-read confirm` | `7319e3e` | 550137 | 520 s | 6 | 56 drawn episodes |
| D. Soak: `chaos --power-loss`, `lease` | `7319e3e` | 918273 | 1,814 s | 8 | 174 drawn episodes, with 41 power losses |
| E. `chaos --power-loss`, `lease`, 25 MB every 2 s, 3 replicas | `480a539` | 31337 | 56 s | 6 | a paused replica, then the leader; a wipe; everything |
| F. `chaos`, `lease`, a block every 100 ms | `480a539` | 60606 | 425 s | 6 | 65 pauses, partitions and stalls, and no restart |
| G. Own recorder, `lease` | `b524cf6` | 88002 | 333 s | 8 | A's 21 episodes, in another order |

**The own recorder** is two Python scripts that share nothing with the project, and are not kept in it. It drives
`tipfleet up --ledger none`, with 5 replicas and 3 coordinator nodes, through `fleet.json` and HTTP alone. It posts a
JSON block every 250 ms. Some start a fork 1 to 6 deep or return to an abandoned branch, and abandoned transactions come
back in other blocks. Four clients and one stream read from each replica, ready or not, on one monotonic clock.

Its episodes kill, stop or pause one or two replicas; kill or pause the leader, alone and 0, 0.5, 0.85 and 1.1 s after a
replica; take the quorum away; wake a paused replica while there is no quorum; wipe the leader, the feed and every
replica in turn; give a replica and the leader an old disk; and kill everything three times.

Limits and seeds were fixed before the first run. No run was repeated, except that A's first start recorded nothing,
through a bug in the recorder, and was started again with the same seed. A wrong balance, a stale tip and an answer
without a quorum were then planted in A's record, and the checker reported exactly those three.

## Verdicts

| | A | B | C | D | E |
| --- | --- | --- | --- | --- | --- |
| P1: answers equal to the model | 312,504 | 233,855 | 1,199,254 | 5,356,790 | 119,810 |
| P1: repeats with the same bytes | 105,337 | 68,835 | 582,791 | 3,294,757 | 63,949 |
| P2: tips, branch switches | 812, 42 | 936, 55 | 1,621, 152 | 5,294, 527 | 23, 2 |
| P3: well-formed refusals | 69,848 | 76,164 | 91,632 | 363,822 | 18,076 |
| P3: last answered request, sent after the cut by | 1.16 s | none | none | 1.15 s | none |
| P4: faults timed, median, worst | 16, 1.16 s, 2.10 s | 16, 0.60 s, 1.66 s | 22, 0.46 s, 1.60 s | 68, 1.01 s, 1.73 s | 1, 1.54 s |
| P5: restarts of everything; slowest return | 3; 20.2 s | 3; 23.2 s | 2; 9.8 s | 6; 14.2 s | 1; 10.4 s |
| P5: former tips exported intact | all 812 | all 936 | 12 of 12 tried | 12 of 12 tried | 5 of 5 tried |
| Violations | 0 | 0 | 0 | 0 | 0 |

P4's time runs from the fault until a client sees the first block published after it, or a newer one, so it covers both
of the promise's clocks. The worst case in A was a paused replica with the leader paused 0.5 s later.

In A and B together, the other promises held over 126,543 JSON-RPC requests (279,173 calls of 7 methods), 7,714 `tip` and
434 `fork` events, 1,038 abandoned cursors, 523 answers to `?wait=tip` and 7,649 malformed requests. With a quorum, the
longest silence was 0.35 s. The slowest refusal by a running replica took 1.82 s, against a limit of 2 s.

G had no violation in 314,040 answers. P4 took 2.03 s at worst over 16 faults, and all 792 tips were exported intact.

In C, D and E, every request that failed did so with no quorum or most replicas down. A further 10, 35 and 2 faults were
not timed for P4, because the tip was allowed to wait or no block was published during them.

## Memory, threads and descriptors

They were level over the soak. Each cell is the highest sample of any node in that role, in each five minutes.

| | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| Replica: anonymous MiB | 419 | 422 | 434 | 427 | 435 | 428 |
| Replica: threads | 55 | 59 | 62 | 58 | 61 | 54 |
| Replica: descriptors | 1,902 | 2,735 | 3,197 | 3,198 | 3,205 | 3,202 |
| Coordinator: anonymous MiB | 213 | 208 | 211 | 217 | 206 | 232 |
| Coordinator: threads | 45 | 47 | 46 | 46 | 44 | 46 |
| Coordinator: descriptors | 84 | 84 | 84 | 83 | 84 | 84 |
| Feed: anonymous MiB | 504 | 505 | 364 | 304 | 430 | 269 |
| Feed: threads | 47 | 46 | 47 | 48 | 48 | 48 |
| Feed: descriptors | 107 | 105 | 103 | 107 | 105 | 102 |

A replica's descriptors rise with history until its cache of 2,048 block files is full. Those near 3,200 had about 2,060
block files and 1,045 sockets open; the load client opens up to 1,024 connections to a replica.

The soak's faults restart nodes: the longest life was 234 s for a replica, 285 s for the feed and 1,177 s for a
coordinator node. So it shows that nothing grows across restarts, and would miss a slow leak in a replica.

Run F was added for that reason. It had no violation in 1,372,749 answers, and P4 took 1.50 s at worst over 33 faults.
Threads, descriptors and the feed's memory levelled off. **A replica's memory did not**: by sixths of the run, its median
was 333, 345, 358, 368, 377 and 391 MiB, while its data grew to about 110 MB. RocksDB's cache, which is bounded at
256 MiB, filling up would fit that, but the cause was not established. A coordinator node went from 77 to 81 MiB. An
hour or more without restarts would settle it.

## Seen on the way

- A fork to a lower height makes the tip wait, by design for up to 2.5 s ([protocol](../docs/protocol.md)). P4's list of
  reasons to wait does not name it. The own checker would have allowed such a fault 5 s; none needed even 3 s.
- A coordinator node whose disk is full ends with an error, and the others carry on. It must be started again.
- A replica that missed an abandoned tip logs its file as "damaged" before it fetches it. Nothing was damaged.

## Not checked

- Real machines: none were available for this check. Partitions and power loss were the fault runner's, on one host.
  So this check does not clear the failures of P4 on 83 machines in [the record of those runs](real-machines.md).
- The own recorder has no partitions, stalls or power loss, so the stream and full JSON-RPC were checked only under
  kills, pauses, lost disks and a lost quorum.
- More than 5 replicas, 5 coordinator nodes, mutual TLS between hosts, the balancers, the Ethereum follower,
  `eth_getLogs`, caching, the size limits, and every figure for speed.
- Drifting or frozen monotonic clocks, slow disks and torn sectors.
