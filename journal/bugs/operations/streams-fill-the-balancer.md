# 4,000 streams made the shipped HAProxy files hang every other client

Found by a model that tested clients and balancers.

**What happened.** One address, or one key within its quota, kept 4,000 event streams open. Every later connection got neither an answer nor a refusal, while the servers behind had room.

**Cause.** At `maxconn` HAProxy stops accepting, and a stream or WebSocket never gives its place back. Idle connections could do the same, and nginx's workers had no bound either.

**Fix.** Each file refuses streams and WebSockets well below its limit, and earlier for a client that has many. A crowded HAProxy also keeps no connection idle, and at last closes new ones from a greedy address.
The limits rose so that the 4,000 which worked before still do. A plain limit for each address was rejected, since behind another proxy all clients have one.

**The first fix was not enough.** A second model opened 11,889 streams over 120 connections of HTTP/2, and HAProxy ran out of descriptors. Rules that counted requests as well as connections mended that, and were **replaced** by [speaking only HTTP/1.1](../../only-http-1.1.md).
They also took Java's `Upgrade: h2c` for a WebSocket, and refused such queries when streams were full.

The first model saw that a page of `/v1/blocks` had 2 s, where other lists have 15 s. It now has as long (`longCallIsAskedOnceAndAnswered`).

**Cost.** The balancers need 13,000 file descriptors, up from 8,000.

**Tests.** `BalancerFilesIT.streamsAndSocketsLeaveRoomForOtherClientsAndForQueries` and `idleConnectionsDoNotFillHaproxy`. The file for a public API was checked with the finder's script.
