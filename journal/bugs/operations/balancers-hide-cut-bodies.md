# The shipped balancers ended a cut body as if it were whole

Found by a model that tested clients and balancers.

**What happened.** A gateway was killed while it sent a result of 48 MB through `etc/haproxy-public.cfg`. Over HTTP/2, curl got 9.6 MB and ended with 0, and Node saw a normal end.

**Cause.** A server marks a cut by closing before the last chunk. HAProxy 2.6.12 turns that into an ordinary end of the stream. `etc/haproxy.cfg` also took HTTP/2, from a client that began with it.

HTTP/1.0 had the same fault in all three files. A body without a length ends when the connection closes, and neither HAProxy nor nginx passes on the reset with which a server marks a cut.

**Fix.** The files [speak only HTTP/1.1](../../only-http-1.1.md). Health checks and streams may still use HTTP/1.0, since the former have a length and the latter mark each event's end.

A client of HTTP/1.0 that asked a gateway or replica directly saw a cut only if the server lived to reset the connection. With the gateway killed, curl got 10.5 of 48 MB and ended with 0.
`SO_LINGER` is now 0 from when such a body begins until the kernel has its last byte (`LargeAnswersTest.overHttp10AResultWhoseServerDiesCannotPassForWhole`).

**Tests.** `PublicProxyIT.aCutBodyShowsWhicheverVersionTheClientPrefers`, `BalancerFilesIT.aCutBodyShowsOverHttp11AndOtherVersionsAreRefused` and `haproxyRefusesAClientThatBeginsWithHttp2`.
