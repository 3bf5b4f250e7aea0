# A record in one round trip

**Outcome:** [undone](#why-it-was-undone). A record in one round trip took 30 to 100 ms off the median lag, and did not clearly change the p99. But it could spoil a backup and lose a tip, so a record takes three again.

## Where the time goes

On 45 small hosts, tip lag was 0.85 to 1.1 s. The leader's log gave about 850 ms to the block's spread, 100 to 200 to the last replicas, and 100 to 200 to the record.
The spread is the feed's pace: 19.65 MB take 0.89 s at 22 MB/s. So **no change to the record reaches 0.7 s**. The floor at that pace is about 0.9 s, less the time until the feed's own copy is durable, plus a grace and one write.
A faster pace [costs the waits](pushing-while-posting.md), and was left alone. A [faster feed](encoding-without-objects.md) makes this figure worse, since its clock starts sooner and the spread ends when it did.

A record had four requests in three rounds, and each round has its reason.

| Round | Why it came there |
| --- | --- |
| Read the marker, and list the newest record | A wrong bucket must get no record. A leader that resumed from a snapshot of its memory must not hide a later record |
| Write | |
| List the claims | A founder stores its claim and then lists the records, so one of the two sees the other |

## The rule

**The first round runs while the block spreads.** [We had rejected that](fast-ledger.md), since a resumed leader has the reading in hand. It is safe if the reading counts only when the very next entry of the log chooses the head.
That record lies below all that the leader went on to write, and the one that it may replace has no tip that it lacks. The leader reads again after any other entry, and once more beside the write, which decides whether the tip is served.
A reading lasts 3 s, so the marker is no older than a write's retries could already make it. A folder may be unmounted at any moment, so it keeps the old order.

**The claims are listed beside the write.** That counts if every node has synced the choice, the write took under 250 ms, and it completes no page of the log. Otherwise they are listed again.
A founder with one of those nodes learns the choice from it. One with none now waits 500 ms between its claim and its listing, which the two seconds for replicas usually cover.
That relies on clocks only where the old rule did: after 250 ms it started such a tip with no record at all. A founder of 0.8.0 lacks the wait if its claim is late.

With a node down, as after a zone's loss, a record takes two rounds. So does one whose choice is not the head, or comes right behind another entry. Each tip costs two more requests, and more if entries come between.

| Other option | Why not |
| --- | --- |
| Start once every node has synced, and record afterwards | No request would be left, but a working archive would no longer know every served tip |
| Record each block when it is registered | A founder would have to serve a block that may have no copy |
| Write blindly whenever every node has synced | A coordinator of one node has no other guard against a resumed memory |

These three were weighed by argument.

## The models

| Model | Result |
| --- | --- |
| `ResumeModel`, with registrations, forks and readings ahead, and no restarts | Holds in 74,474 states with one term, and 4,812,561 with two |
| A reading counts across other entries | Loses a tip in 16 steps |
| It counts for a block below the head | Loses one in 16 |
| No reading beside the write | Loses one in 17 |
| `RivalsModel`, with the early listing of claims | Holds in 0.2 to 2.3 million states for each kind of fault |
| The founder does not wait | Loses a tip in 7 steps |
| A majority is enough, and clocks are wrong | Loses one in 7 |

`scripts/simulate recoveries 150` broke no promise in its 600 runs.

## Figures

`FastLedgerBenchmark` ran with 100 hollow replicas, on four cores of a machine with a load of 30 to 45. Its archive takes 25 ms, and one request in twenty up to 300. The runs took turns, with about 345 blocks each.

| ms | Before | Now |
| --- | --- | --- |
| Tip lag, p50 | 152, 154, 207 | 109, 124, 108 |
| p99 | 341, 302, 512 | 321, 321, 327 |
| p99 of the first 100 blocks | 345, 403, 376 | 483, 444, 292 |

We expected 50 ms at the median, and more at the p99. But the round ends with the slowest of four requests, so the tail is met as often as before. The two shortcuts were not timed apart.
`bench/fast-ledger`, which has real replicas and missed 500 ms for its forks and graces, was not run again. Nor were real hosts.

## Why it was undone

Both shortcuts failed on real processes, with MinIO behind a proxy. The models have neither a wrong bucket nor a founder whose wait misses a paused leader.

| Fault | With the shortcuts | In the old order |
| --- | --- | --- |
| The bucket's address comes to lead to a backup while a block spreads. Then the site is lost | The record lands in the backup, which lacks its blocks. `restore` ends with 0, and the fleet refuses every query | The backup is untouched, and restores |
| The leader is paused with its clock during the write, and `restore --force` starts another site | It resumes, takes the write for quick, and serves a tip that the restored fleet lacks | It lists the claims, and stops |

We had compared the marker's age with the worst case of a write's retries. But the usual age decides how often a swap meets a write, and that grew from one round trip to a block's whole spread.

The old order narrows both cases and closes neither. A swap can still fall between the marker and the write. And a leader whose record is 250 ms late starts the tip without it, so a site that is alive beside a restore can serve a tip that is then lost.
