# The baseline, and what has been gained since

The tag `baseline` is `f856bb1fafbe3a5139caf18b58839eae2effa427`: the first commit at which the whole path ran, with every
query confirmed by the coordinator and no speed work. It was tagged before the first journal entries were written, so that
speed work could start.

## Against `b1e7aac`: leases, direct JSON, the warm-up and batched merges

`./tipfleet bench` with its defaults, alternately, on a quiet 32-core AMD EPYC machine. Every run answered all 3,599,479
requests, and none wrongly.

| In order | baseline | new | baseline | new | baseline | new |
| --- | --- | --- | --- | --- | --- | --- |
| Wait, p99 in the worst 10 s, ms | 178 | 2.3 | 112 | 2.4 | 9.7 | 2.6 |
| Wait, p50 and p99, ms | 1.6, 9.0 | 0.29, 1.5 | 1.5, 6.5 | 0.30, 1.6 | 1.6, 6.0 | 0.28, 1.6 |
| Tip lag, p50 and p99, ms | 190, 454 | 170, 320 | 114, 252 | 167, 218 | 117, 173 | 166, 227 |
| Replicas serving | 99.94% | 100% | 99.92% | 100% | 99.91% | 100% |
| Requests/s on one core | 3,400 | 7,100 | 5,000 | 7,100 | 4,000 | 9,300 |
| The machine's CPU seconds | 2,582 | 1,301 | 2,412 | 1,311 | 2,474 | 1,265 |

The cost is about 50 ms of tip lag at the median, which fits the handover that leases need and `confirm` does not.

The one-core search is coarse. Its first and third steps always meet a fork of the seeded ledger, and it is the forks'
bursts of imports that break the wait goal there.

## Against `c64f762`: the same, with the review's fixes and imports at a lower priority

`./tipfleet bench --duration 30s --warm-up 15s`, alternately, on the same kind of machine. No answer was wrong, no request
failed, and every replica served.

| In order | baseline | new | baseline | new | baseline | new |
| --- | --- | --- | --- | --- | --- | --- |
| Wait, p99 in the worst 10 s, ms | 14 | 1.9 | 6.9 | 1.8 | 6.0 | 2.1 |
| Tip lag, p50 and p99, ms | 237, 281 | 187, 243 | 118, 138 | 179, 209 | 124, 142 | 184, 200 |
| Requests/s on one core | 2,100 | 16,800 | 4,000 | 16,200 | 4,000 | 11,800 |
| The machine's CPU seconds | 940 | 578 | 835 | 546 | 868 | 532 |

Four times the rate and a third of the wait, for 60 ms more tip lag at the median. The shorter run meets other forks and has
less history, so its rates cannot be compared with the table above.

## Against `91cefb5`: overload control, and the work since 0.1.0

The same command and method. No answer was wrong. Among five replicas no request failed, and every replica served.

| In order | baseline | new | baseline | new | baseline | new |
| --- | --- | --- | --- | --- | --- | --- |
| Wait, p99 in the worst 10 s, ms | 56 | 1.6 | 8.6 | 1.7 | 7.0 | 2.0 |
| Tip lag, p50 and p99, ms | 232, 307 | 171, 187 | 130, 154 | 318, 604 | 120, 146 | 163, 179 |
| Requests/s on one core | 900 | 20,000 | 2,100 | 20,000 | 3,400 | 15,000 |
| The machine's CPU seconds | 910 | 640 | 868 | 677 | 868 | 607 |

At the medians that is a fifth of the wait and nine times the rate, for 40 ms more tip lag. The ratio of rates flatters: the baseline's p99 is close to
the 10 ms goal at any rate, so its result is largely chance, and it reached 4,000 in the table above. The new code's
rate was lower in the next three runs, below.

## Whether anything got slower since 0.1.0

The same command, alternately with the release (`2ba8839`), in two sets. No answer was wrong, and among five replicas no request failed.

| Three runs each | 0.1.0 | `a36b2b6` | 0.1.0 | `3a39e88` |
| --- | --- | --- | --- | --- |
| Wait, p99 in the worst 10 s, ms | 2.56, 1.80, 2.35 | 1.65, 1.99, 1.71 | 2.06, 1.88, 1.76 | 1.70, 1.63, 1.74 |
| Tip lag, p50, ms | 297, 174, 177 | 309, 173, 168 | 273, 175, 174 | 170, 159, 170 |
| Tip lag, p99, ms | 631, 194, 182 | 602, 196, 187 | 617, 195, 184 | 188, 193, 179 |
| Thousands of requests/s on one core | 18.7, 15.6, 20.0 | 16.2, 16.8, 15.6 | 11.8, 16.2, 16.2 | 11.8, 16.2, 11.8 |
| One core at 20,000/s: p99, ms | 223, 81, 8.5 | 141, 11, 680 | 14, 13, 12 | 34, 120, 379 |

Waits and lag are no worse. The one-core median is lower in both sets, though inside the release's range, and the p99 at 20,000/s is worse in
four pairs of six. So we measured the cost of a request with `bench/one-core.sh --parts WAITS`, three runs each. wrk's rate while importing was 37,000, 39,500
and 38,000 for the release, and 43,300, 35,800 and 44,300 for `a36b2b6`. At 15,000/s queries took 51 to 55% of the core, against 48 to 52%. A request is no
dearer, then, but slower recovery from a burst near the limit is not ruled out.

The search is a poor instrument. Its fourth step failed in 11 of these 12 runs, even at 12,500/s, so something in the seeded ledger's schedule probably falls
there. We did not find out what.

## A first attempt that measured nothing

The first full run was on the build machine at a load of 55 to 60. It had no wrong answer, but 297,527 requests failed and
the client itself began 2.7 million late. Since then every report says how many requests the client began late.
