# A replica that clients keep busy is benched, with no fault

Found by a model that ran the benchmark, where [requests failed at every later step](recovering-from-overload.md). It is still open.

**How it shows.** A model ran three replicas with blocks of 25 MB every 2 s, on four cores of a shared machine. One replica was kept to
one of those cores, which other processes could also use, and was asked directly for 30 s. Each row is one run.

| Requests a second | Answered a second | Time that it served | Refusals as `benched` | Failed after retries |
| --- | --- | --- | --- | --- |
| 6,000 | 6,024 | 94% | 222 | 0 |
| 20,000 | 6,892 | 23% | 14,020 | 393,202 |

The second run's answers were all checked, and none was wrong or old. Whether the load of a benched replica benches others behind a
gateway was not measured.

**Cause, by reading.** Imports run below the queries' priority, so a busy replica is later with a block than its idle peers. The leader
waits 0.4 s for it, and queries give way to imports only after 1 s.

**Why it stays.** No fix was built. Giving way sooner [was tried before](recovering-from-overload.md#what-is-left), and did not help. A
longer wait would let any client that saturates one replica delay every tip.

**Test.** `StarvedFrontIT.aReplicaThatClientsKeepBusyIsNotBenched`, as a known issue. It runs only with `-Doverload=true`.
