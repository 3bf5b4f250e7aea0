# Only HTTP/1.1 at the balancers

**Problem.** `etc/haproxy-public.cfg` offered HTTP/2, and both HAProxy files took it from a client that began with it. Its [streams passed the limits on connections](bugs/operations/streams-fill-the-balancer.md), so a second set of
rules counted requests. Then its [pollers could not be told to go](bugs/operations/pollers-fill-the-balancer.md), and it [hid cut bodies](bugs/operations/balancers-hide-cut-bodies.md), as HTTP/1.0 did.

**Options.**

| Option | Why not |
| --- | --- |
| Close every HTTP/2 connection after a short idle time | It leaves cut bodies hidden, and faster pollers still keep their places |
| Require a later HAProxy | 2.6 is what Debian 12 has and what the tests run. No later one was tried |
| `option nolinger`, so that HTTP/1.0 sees a reset | HAProxy's manual says that it cuts whole answers too |
| Refuse HTTP/1.0 only when the answer has no length | A client would work until its first large answer, and an `if` in nginx runs before there is an answer |

**Choice.** TLS offers only `http/1.1`. `option disable-h2-upgrade` refuses a client that begins with HTTP/2, and all three files answer HTTP/1.0 with 505.
A connection now carries one request at a time, so the rules that counted requests are deleted.

With a stub behind each file, curl reported every cut over HTTP/1.1: a close, a reset or a stall, with chunks or with a length. Over HTTP/1.0 it reported none of a body without a length.

**Cost.** Clients that negotiate need no change, but each request in flight takes a connection, and browsers open only six to a host. A client that insists on HTTP/2 or HTTP/1.0 is refused.
That includes an nginx in front with its default `proxy_http_version`.
