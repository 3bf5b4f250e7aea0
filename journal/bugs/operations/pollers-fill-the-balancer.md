# 6,000 wallets that polled over HTTP/2 made HAProxy hang every new client

Found by a model that tested clients and balancers.

**What happened.** 6,100 wallets each asked for the tip every 8 s through `etc/haproxy-public.cfg`. HAProxy kept 6,000 connections and stopped accepting, so a new client's handshake timed out.

**Cause.** A crowded HAProxy [frees places](streams-fill-the-balancer.md) by adding `Connection: close` to its answers. HTTP/2 has no such header, and HAProxy 2.6.12 sends nothing in its place.

**Fix.** The files [speak only HTTP/1.1](../../only-http-1.1.md).

**Test.** `PublicProxyIT.inACrowdAPollerThatPrefersHttp2KeepsNoConnection`.
