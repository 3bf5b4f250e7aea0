# Finding out what a call costs by running it

**Outcome:** every call starts where it is cheapest to run, and starts again elsewhere when it needs another machine or has read 256 KiB.

## The problem

Version 0.4.0 decided where a call ran from its route: REST on the event loop, JSON-RPC on four threads. But a route says nothing
about cost. One transaction may be 300 bytes or 16 MiB, so 32 clients that fetched a large one stopped the loop, and a balance call
beside 32 large `eth_getLogs` waited in their queue and was refused four times in five. Four batches of receipts whose clients had
hung up kept `eth_blockNumber` waiting for 45 s, since nothing could stop a call. Shared history added a third kind of call, which
costs nothing but waits for another machine.

## Options

| Option | Verdict |
| --- | --- |
| Classify by method and parameters | Not built. The cost is in the data: `eth_getTransactionReceipt` is both the cheapest call and the dearest |
| Make every read asynchronous | Not built. Queries read while they render, so all of the API would become callbacks, for the fifth of calls that wait |
| Run everything on virtual threads | Not built. One core has one carrier and no time slices, so a long render blocks every other call just as it does on the loop |
| Let a costly call wait for a permit where it is | Not built. It holds its thread meanwhile, and 32 of them hold all the threads |
| Cancel by interrupting | Not built. An interrupt closes the file channel that the thread is reading, which other queries share |
| **Meter reads, throw, and run again** | Chosen |

A query is a pure function of its snapshot, so giving it up costs only what it has done so far, and the meter bounds that at 256 KiB.
Readers call `ReadMeter.charge` before they read or parse, so the 16 MiB are never touched on the loop. The same call is where a
cancelled query stops. Costly calls get two threads at nice 15, below the imports, so they cannot make a replica late with a block.

Short JSON-RPC calls start on the loop too. On a worker one cost 120 to 145 µs, gateway included, where the same look-up over REST cost 43.

The deadlines are kept by the event loop and not by the call's thread, because a thread in a hung disk read checks nothing.

## A client that hangs up

A client that closes its socket looks exactly like one that closes only its sending side and waits, as `nc` does. nginx treats both as
gone. We considered sending an interim 102 response, which draws a reset from the first kind only, but HTTP/1.0 clients must not get
one. So work goes on for 1.5 s, which is enough for every ordinary query, and is then cancelled with a refusal.

## Pipelined requests

Requests on one connection now run side by side, which a gateway needs, or each would wait a round trip for the one before. A client
could then pipeline 64 large pages and read none. When the socket stops taking bytes, or 1 MiB waits behind the oldest request, all
later requests are cancelled and put back, and the window opens again from one. That uses the cancellation that hang-ups need anyway,
where asking for room before each answer would have needed a second mechanism on the link.

## A low priority was not enough

We put a balance call every 10 ms beside each heavy neighbour, on one replica with one core of a shared machine. It was never refused, but its p99
was still far over the goal of 50 ms. We first blamed the machine's load. The collector's log showed the cause: a 16 MiB transaction makes 65 MB of
arrays, which are alive during a young collection and so move to the old generation. That filled every second, and each full collection stopped
every thread for 60 to 110 ms. Growing the heap again cost up to 250 ms.

So costly calls now read at most 48 MiB a second for each core, but only while cheap calls are being answered. One run of 11 s a cell; p99 in ms:

| Neighbour | Through a gateway | With the pace | Direct | With the pace |
| --- | --- | --- | --- | --- |
| 32 clients that fetch a 16 MiB transaction | 177 | **132** | 174 | 10 |
| 32 large `eth_getLogs` | 96 | 10 | 73 | 32 |
| 2,000 connections that ask for the transaction and never read | 246 | 8 | 192 | 14 |

The machine's load was 60 to 150 without the pace and 40 to 50 with it, which flatters the gain; a second run without it, at a load of about 90, gave 229 and 68 ms
in the first two rows. The one miss ran first, when the heap grew for the first time. The price is paid by the heavy clients, who got 11 to 26 MB/s
instead of 120 to 400, and mostly refusals. Rendering a large answer piece by piece would remove the garbage, and was not built.

## Clients that get a replica benched

Imports run at nice 7, so a saturated event loop leaves them a sixth of the core, and a fork of seven blocks took 8 to 10 s. Raising their priority again needs
a privilege, and running them at the queries' priority all the time delays queries during every ordinary block. So `ImportsFirst` works from the other side:
once a replica has lacked a block for a second, the query threads sleep for whatever they use over 40% of the core. Its test shows the share; we have not timed
a fork under saturation with it.
