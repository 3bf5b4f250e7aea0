# After a cold start of every node, refusals seemed to take over 2 s, and retried requests failed

Found by a model that checked 0.5.0 against the promises, with waits of up to 3.9 s. Most of that wait was inside the load client. That is fixed. The rest is open, and has been seen only when the nodes share too few cores.

**How it showed.** `tipfleet chaos --seed 90517 --replicas 8 --power-loss --replica-option=--disk-budget=20MB --duration 8m` on seven cores had waits of up to 3.5 s,
and 3,558 failed requests. Some failed after a restart of two coordinator nodes, when no front was cold.

**Cause.** A patched client noted when it wrote each request, and asked the kernel when the response had arrived. These are the slowest exchanges of three waves, in ms.

| After | In all | Unwritten in the client | At the front | Unread in the client |
| --- | --- | --- | --- | --- |
| A lost quorum, seven cores | 2,567 | 1,260 | 34 | 1,272 |
| A power loss of every node, seven cores | 2,392 | 405 | 658 | 1,328 |
| A kill of every node, four cores | 2,912 | 582 | 1,153 | 1,176 |

No front of those runs took 1.5 s. When an outage ended, the client sent its whole backlog in one turn of its event loop, on up to 9,216 new connections, and wrote and read nothing
until it had opened them all. It then found every attempt slow, took every front out of its rotation, and sent the requests again. A cold replica with idle cores answers 1,024 new connections in 0.33 s.

**Fix.** The client looks at its sockets after every 128 sends, as it already did for requests that fall due. The requests, their times, the deadlines, the limit on connections
and the checker are unchanged.

Each cold replica also made a full collection in the first wave, because its compiled code had grown, and was stopped for up to 0.44 s. `etc/jvm/replica.options` now prevents that.

| That command on seven cores of a busy machine, one run each | P3 | Failed requests that nothing excuses |
| --- | --- | --- |
| Before | broken, 12 times | 3,558 |
| With the client's fix, on a busier machine | broken, 7 times | 15,674 |
| With both fixes | kept | 12,630 |

The command still exits with 1 there. It has not been run on a machine with a core for each process since.

**Wrong guess.** That the fronts' lack of processor time explained it all: their threads did wait for cores, but nobody had traced a request. [Counting deadlines from a request's arrival](prompt-refusals.md) was
right, and could not cure this.

**What stays.** The failures that were traced came while the cores were full, by each thread's running and waiting times.

- After a lost quorum, the client's one thread could always run, got a third of a core, and sent 4,200 requests a second. That is too few to clear 5 s of backlog in the 3 s allowed.
- After a power loss of every replica, the first to serve took all requests for 5 s, while the other seven started on the same cores.
- With 14 JVMs on four cores each thread had a tenth of a core, and a collection of 0.1 s of work stopped a replica for 1.3 s. 35 refusals then took up to 2.7 s at the replica itself. That was before the second fix.
- On two cores `ChaosIT` still fails two of its three cases, with waits of up to 2.3 s. In like runs the fronts' own part was at most 1.94 s, but for 2.3 s at a replica whose disk had hung.
- A model that tested these fixes with a client of its own, on three busy cores, saw a cold front take 2.3 s over a wave of 1,000 connections, and 4.15 s over 3,000.

**Lack of cores is not shown to be the whole cause.** With both fixes, seed 90517 was run once on 32 cores that nothing else used, and still ended with 1. One wait was 2.02 s, and 3,667 requests failed with no excuse.
Those listed came in short bursts, two of them about 15 s after a power loss of every node. They were not traced.

Deadlines are kept by the starved threads themselves, and a process cannot raise its own priority.

**Tests.** `RequestsTest` for the client. `StarvedFrontIT.aFleetThatStartsColdOnFewCoresRefusesWithinTwoSeconds` shows what stays, as a known issue. It runs only with `-Doverload=true`.
