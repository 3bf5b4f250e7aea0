# The query port: order, admission and limits

**Problem.** The port faces strangers, and is also the last step of P1 to P3. A request may use a decision of the gate
only if the decision was asked for after the request arrived. Pipelined answers must keep their order although some wait
for the gate and some for a worker. No client may hold a snapshot, or memory without bound.

## One queue for each connection

Every request, including a malformed one and the wait for "100 Continue", takes its place in its connection's queue.
Netty's `HttpObjectAggregator` was ruled out because it writes 100 and 413 at once, ahead of answers that are waiting.

A request first tries the lease. If that fails, its connection joins the event loop's next batch, and the batch notes
*how many* requests each connection had when the gate was asked. Applying the decision to the whole queue looks the
same in every simple test and breaks P2: a request pipelined behind a waiting one would get the older tip.
`AdmissionTest.requestThatArrivesAfterTheGateWasAskedNeverUsesThatDecision` holds that case.

The first plan allowed one call to the gate at a time for each loop. That makes a request wait for two round trips, and a
refusal take twice the gate's bound. Each round of the loop now makes its own call, and the gate merges them.

The stream reuses all this. Each tip change, and each second, puts a made-up request in the subscriber's queue, so an
event is admitted exactly like a query, and a slow reader skips tips instead of queueing them.

## Limits

Answers are rendered only while the socket has taken all earlier ones. A slow reader therefore holds one buffer and no
pin. Limits on each connection alone were not enough, since 5,000 connections with 256 KiB each is 1.3 GB. Each loop has
a budget, and when it runs out it closes the connections that hold most. Refusing whoever asks next would let a few
clients starve everyone.

Two holes were found by reading, not by tests:

- Netty limits headers in bytes. 8 KB of `a:` lines become about 4,000 header objects on each connection. The decoder
  now keeps only the six headers that anything reads.
- A page of 100 transactions had no bound in bytes, so one GET after one odd block could stop every replica in turn, with
  the balancer's retries spreading it. A transaction's data is now limited to 16 MiB and a page ends at 16 MiB.

`FrontDoorIT` runs a real replica with a 160 MB heap against 3,000 connections that send bodies and headers without end,
or never read.

## One port for replicas and gateways

A gateway needs the same order, limits and stop, so each loop has a `Backend`: the gate and the snapshots, or a `Forwarder`. A second HTTP
server would have had to find the holes above again. A forwarder may reply before it returns, while earlier answers are still in the
turn's buffer, so that reply joins the buffer and is not written by itself. We wrote code to escape control characters in a forwarded
target, and deleted it when the test showed that Netty rejects them all.

## Cursors

A cursor is the last item's height, block hash and index. It has check bytes because every other mistake in it has a
meaning: a wrong hash reads as a fork (409), and a wrong index silently skips items.

## Overload

The target is prompt refusals at three times capacity while 80% of the best rate is kept. The profile of the standard mix
shows why one server cannot do both against clients that keep asking. Reading a request and writing any response is
about half of the cost of an answer (send 39%, receive and parse 12%). Refusing two requests for each one answered would
take the whole core.

So a refusal is a signal that moves a balancer away, not a way to absorb load. A loop refuses only after four separate
stretches of 50 ms with requests still waiting, so that a pause or one cold read refuses nobody, and spends at most a tenth
of its time on it ([now a twentieth](overload.md)). (The first rule counted long rounds, and is the one that the figures were taken with. A test with
pipelining clients showed that rounds can grow for 11 s before the third begins.) Everything else is answered late, and the connection limit bounds how late. The figures are in
[the entry for 0.4.0](figures-of-0.4.0.md#overload).

That missed the target, until [a lasting crowd was parked](overload.md). Against an open-loop client at 100,000/s the replica kept its lease and its imports, but only
48% of its best rate reached the client in time, and most requests timed out there.
Shedding that much has to happen in the balancer, with a small limit on connections to each replica.
