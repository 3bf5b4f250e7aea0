# A gateway in front of an overloaded fleet

**Outcome:** a gateway measures how far each replica is behind, sends extra attempts only to those that keep up, and refuses what none has room for. With a replica killed at 80% of
the fleet's peak rate no request failed, but the p99 is far over the goal of 25 ms, as it is at that rate with no fault.

## The problem

When 60% of 400 replicas were killed, 22% of requests failed for minutes. Reading the gateway's code showed five ways in which it could feed that. They were not measured one by one.

| Fault | Now |
| --- | --- |
| A replica that sent anything counted as healthy, up to 4,096 outstanding calls. That is seconds of work for a cold one, so it could spend its time on calls that were about to be given up | It gets no calls while its backlog is over 250 ms |
| A refusal for lack of time was retried four times, free | Such retries share the hedges' budget, and the replica is second choice for 100 ms |
| Every waiting call searched all links every 10 ms, and all of them went to the first replica that came back | Links are sorted once a sweep, and a waiting call takes only a replica with under 128 calls |
| A new process got its full share at once | Its share rises over 10 s |
| Every refusal became `no_replica` | The replicas' cause is passed on |

## Which signal

| Signal | Verdict |
| --- | --- |
| A limit on outstanding calls | The right number is 10 for a cold replica and 500 for a warm one |
| A window that halves at each refusal, as in TCP | A link's replica does not refuse for lack of processor time: calls wait in its socket. And one client's costly calls would close the window for all |
| Recent waits | One read from the archive would condemn a healthy replica |
| **The age of the oldest packet that the replica has not reached** | Chosen. It is the wait that a new call would have, at any rate. A reply to a later call or to a ping clears it, so slow calls do not count |

That signal is blind to one queue. A replica whose history is on disk hands every call to its reading threads, and answers pings at once. So a replica with eight late calls is now second choice too.
In three alternating pairs, on ten such replicas at 14,000 requests/s:

| | Without that rule | With it |
| --- | --- | --- |
| Wait p99, ms | 69, 111, 190 | 76, 59, 86 |
| Wait p99.9, ms | 138, 248, 303 | 143, 94, 133 |

**Packets, not queries.** With 60% of 40 replicas killed, the survivors' cores were full, and queries were only 8% of that. 40% was the kernel and the tunnel, for 880 calls a second that came one to a packet. So a replica
whose machine is under 10% idle asks for pauses of up to 15 ms, and takes no hedges. Its gain was not measured alone.

**The second hedge** left one whole delay after the first. But 14% of attempts are late while a block arrives, so 2% of requests need a third. It now leaves after half a delay. In one pair of runs with small blocks the p99 was
11.3 and 11.0 ms, and hedges were 5.6 and 5.3% of requests, so it costs nothing there, and its gain is not shown.

## On ten one-core replicas

Blocks were 25 MB. Three gateways each shared a host with a client, except in the last two rows, which had one. Each row is one run, and all were made before the rule of eight late calls but those two.

| Requests/s | Fault | Failed | Wait p99 |
| --- | --- | --- | --- |
| 30,000 | none | 0 | 245 ms |
| 42,000, the peak | none | 0 | 270 ms |
| 54,000 | none | 30% | |
| 34,000 | a replica killed | **0** of 1,020,000 | 270 to 510 ms in each 5 s before it, and 330 to 890 after |
| 18,000 | a replica paused | 0 of 540,000 | 300 to 370 ms before, and 230 to 590 after |
| 18,000, with history in memory | a replica killed | 0 | 28 to 32 ms before, and 31 to 32 after |
| The same | then another paused | 0 | 39 and 31 ms |

At 54,000 the fleet still gave 38,000 answers a second, and hedges were 1.5% of requests, over the warm-up too. Few of the failures were refusals: the client takes a gateway that has refused out of its rotation, and it had no other. A run of 22,500 a second
that began a minute later had no failure.

In the first five rows the wait comes from [replicas that read from disk](gateway-cores.md#density). In the last two it comes from the client's host.
