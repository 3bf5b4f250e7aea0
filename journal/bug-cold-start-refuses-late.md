# After a cold start of every node, refusals seemed to take over 2 s, and retried requests failed

Found by a model that checked 0.5.0 against the promises, with waits of up to 3.9 s. Nearly all of that wait was inside the load client.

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

**Wrong guesses.** That the fronts lacked processor time: their threads did wait for cores, but nobody had traced a request. [Counting deadlines from a request's arrival](prompt-refusals.md) was
right, and could not cure this.

**What stays.** With 14 JVMs starting on four cores, each thread had a tenth of a core. A young collection of 0.1 s of work then stopped a replica for 1.3 s, and 35 refusals took up to 2.7 s at the replica itself. Nothing in a
process runs during such a pause, and it cannot raise its own priority.

**Test.** `StarvedFrontIT`, which runs only with `-Doverload=true`, and `ChaosIT`.
