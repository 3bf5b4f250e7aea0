# Lease against confirm, on real processes

## The question

Confirming each read needs no clock, but puts the coordinator on the read path. A lease takes it off, at the price of
a scheduled handover with one weak spot: a leader that dies between cutting the grants and issuing the next. Which
should be the default?

## Method

`bench/failover-trials`: 5 replicas, 3 coordinators, 200 KB blocks every 2 s with forks, and the standard mix with
every answer checked. It runs 30 s with no fault at each of two rates, and then 20 trials at 2,000 requests/s. A trial
waits until the fleet is whole, then a random 1 to 3 s, and kills or pauses the leader for 4 s, in turn.

Everything ran on one 32-core AMD EPYC virtual machine that other jobs kept at a load average of 25 to 67. The counts
are sound; waits of a few milliseconds are mostly that noise. Leases ran twice (seed 1 at 2a999b7, seed 2 at d82ec53)
and confirming once (seed 2 at d82ec53). No answer was wrong or stale.

## With no fault (seed 2)

| | Lease, 1,000/s | Lease, 30,000/s | Confirm, 1,000/s | Confirm, 30,000/s |
| --- | --- | --- | --- | --- |
| Messages a second to and from the leader | 22, 30 | 22, 30 | 977, 983 | 1,842, 1,848 |
| Requests that waited for the tip | 34 of 29,763 (0.11%) | 620 of 897,921 (0.07%) | 99% | 100% |
| Of those, over 5 ms | 0 | 5 | 920 | 506,431 |
| Wait, p50 and p99 | 0.55, 1.9 ms | 0.31, 4.1 ms | 2.5, 9.7 ms | not valid |
| Tip lag, p50 | 75 ms | 62 ms | 43 ms | 55 ms |

In the last column the client began 80% of its requests late, so its waits (p50 194 ms) are not the fleet's, and the
message count is that of a starved machine. With seed 1, leases delayed 0.13% and 0.08% of requests, 0 and 61 of them
by over 5 ms, with 23 and 32 messages a second at both rates.

## The leader fails

| | Lease | Confirm |
| --- | --- | --- |
| Trials | 40 | 20 |
| With a failed or refused request | 0 | 0 |
| With a wait over 100 ms | 0 | 20 |
| Longest wait of a trial, leader killed | 2 to 91 ms | 104 to 307 ms |
| Longest wait of a trial, leader paused | 2 to 28 ms | 264 to 754 ms |
| Longest gap | 80 ms | 610 ms |

With confirming, every failover stops all reads until the election is over, and a pause costs more than a kill. With
leases the election ends inside the running lease, and clients see nothing. The one trial at 91 ms, with its 80 ms gap,
looks like the weak spot, but the record does not show whether a handover was under way. Forty random moments say
little about that window; the simulator aims at it.

## Against the targets

| Target, with leases | Result |
| --- | --- |
| The coordinator's load does not depend on the rate | Met from 1,000 to 30,000 requests/s. 200,000 was not run. |
| A tip change delays under 0.1% of requests | On the line: 0.07% to 0.13%. That share is the handover's gap, 1.4 to 2.7 ms here, in every 2 s. |
| By under 5 ms | Met at 1,000/s. At 30,000/s, 1% and 8% of the delayed requests took longer. |
| No failure; 9 of 10 trials without a refusal or a wait over 100 ms; no gap over 1 s | Met: 40 of 40, and 80 ms. |

## Decision

Leases are the default. They cost up to about 30 ms of tip lag, and save a round trip on every read and a stop at
every failover. Confirming stays for hosts whose clocks can freeze: it too failed no request.
