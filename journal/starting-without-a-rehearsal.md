# Starting without a rehearsal

Outcome: the built-in warm-up is deleted, with its option and about 600 lines. A killed replica on a small machine answers 6.9 s after its start
if it was away for 1 s. After 10 s away it takes 10.5 s, where it took 12. The target is 8 s.

## Where a start went

On a real one-core machine at `820f95a`, killed for 10 s beside 25 MB blocks, it listened after about 4 s, and served after 12 s. The [rehearsal](starting-on-one-core.md) and its compiling then kept the core full for 15 s more, and for up to a minute on a
replica that had more to fetch. These runs had never used the ahead-of-time cache that `scripts/install` makes.

## Four kinds of replica in one fleet

Of 40 replicas at 450 requests/s each, 24 were killed for 20 s, six of each kind. The gateways raised each one's load over 10 s. Another host asked each for
its readiness five times a second. This is one run, and the figures are medians and ranges.

| | Listening after, s | Serving after, s | Benched for over 3% of the next 30 s | Those probes' p90, ms |
| --- | --- | --- | --- | --- |
| Cache, no rehearsal (**chosen**) | 4.4 (3.1 to 5.7) | 45 (27 to 62) | 0 of 6 | 11 |
| Cache and rehearsal | 4.0 (3.3 to 5.5) | 47 (32 to 67) | 3 of 6 | 9 |
| Neither | 5.4 (4.2 to 7.2) | 44 (30 to 51) | 0 of 6 | 14 |
| Rehearsal alone | 6.8 (5.0 to 8.8) | 50 (45 to 88) | 0 of 6 | 9 |

The rehearsal bought 2 to 5 ms on a replica's slow answers, which a hedge hides. Two of four new replicas had it, and served after 61 and 64 s, against 36 and 48.
It had also been kept for the path that asks an owner, which runs first in a fault. Survivors with and without it spent the same on queries and compiling then.

The cache saves 1 to 3 s, and stays. It no longer holds the JDK's generated adapters, since those fit one kind of processor and the file may be copied.

What the rehearsal did for a replica that is asked directly at many thousands of requests a second was not measured again. [Earlier](sharing-history.md#does-the-warm-up-still-earn-its-place)
it took the first 5 s from a p99 of 44 to 61 ms to 11, with no cache and no slow start.

## The limit

Catching up is bound by the core, which takes 40 to 55 MB/s through these machines' tunnel, beside the 12 MB/s that the ledger goes on adding. So a start takes
3 s, plus a third of the time away, plus the wait for a tip. A new replica needs up to 60 blocks and the balances. It now waits at most 40 s for the balances.
[Churn](churn.md) has its times.
