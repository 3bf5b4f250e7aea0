# A client with no key made the public HAProxy file refuse every customer

Found by a model that tested clients and balancers.

**What happened.** One address kept 6,500 preflights open over 65 connections of HTTP/2, each with a body that never came. A customer got 503 in 40 of 40 tries.

**Cause.** A preflight has no key, so no quota held it back, yet it counted towards the limit on requests. Limits by address counted only connections.

**Fix.** With [only HTTP/1.1](../../only-http-1.1.md) each preflight takes a connection, so those limits apply. That kept queries served, but one address could still hold 5,500 connections, and above 5,000 every new stream and
WebSocket is refused. Both HAProxy files now stop an address at 4,500. Answering preflights in HAProxy would not have been enough, since connections that send nothing do the same.

**Cost.** Behind a proxy that gives all clients one address, HAProxy carries 4,500 connections.

**Tests.** `PublicProxyIT.anAddressWithoutAKeyLeavesRoomForCustomersQueriesAndStreams` and `BalancerFilesIT.idleConnectionsDoNotFillHaproxy`.
