# A port that clients flood refuses late

Found by a model that tested overload. A replica with a quarter of a core got 4,000 requests a second for 100 accounts each, on 3,000 connections. Half of the attempts had no reply in 3 s. **Partly open.**

**Cause.** A request waits unread while the loop goes round all other connections. Each was parsed, proved and queued before it was refused. Clients that gave up connected again, which costs more still.

**Fix.** `SocketBacklog`: once requests have been over half a second old for a second, a REST query is refused before its target is parsed. [Laps](../../a-starved-gateway.md) have since replaced it, and shed JSON-RPC too.

| | Refusals a second | Attempts with no reply in 3 s | Times benched |
| --- | --- | --- | --- |
| Before | 610 | 48% | 1 |
| Refused unparsed | 2,430 | 1.4%, and 6.6% took over 2 s | 2 |
| **And sleeping for imports between refusals** | 760 in the first run, and 1,600 to 2,200 in five more | 43% and 15% in two, and under 1% in four | 1, 1, 1, 0, 0, 0 |

**Failed fix.** The second row went in first. In three more runs, 3 to 91% of its attempts had no reply, and the replica was benched one to three times in each. So imports go first. The machine's other work changed its speed by a third between runs, and at its slowest the replica was also benched at 50 requests a second.

**Why the rest stays.** Half of the loop's time is now the kernel's reading and writing. A round takes the connections times that cost, so some core is always too slow for 2 s. Only a closed port refuses for free, and that would shut out gateways and modest clients too.
Refusals and imports need the same time. If such a flood meets a cold replica that is also catching up, it may reply to nothing in time, as in two runs with a shorter warm-up.
JSON-RPC is still parsed, since its refusal names the call. A gateway in front avoids all of this.

**Tried without a gain.** Longer slices for answers after a long round. The replica answered under ten requests a second either way.

**Tests.** `FloodTest`. One of its tests is expected to fail.
