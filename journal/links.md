# Links from gateways to replicas

**Outcome:** one framed connection for each gateway and replica carries every call, and a poll beside each call proves its tip.

## The problem

Version 0.4.0's gateway gave each request a socket. So it could not cancel a hedge that had lost, any failure on a socket ejected the
replica, and each request cost the replica two packets. It also believed whatever a listed server said: with another fleet's replica in
the list, 89 of 400 balances came from the wrong ledger.

## The roofline

These figures are from bare C programs and from profiles of 0.4.0, on the one-core machines that the fleet is meant for.

| What | Cost |
| --- | --- |
| A request and its answer in packets of their own, through the host's tunnel | about 60 µs of the core: 9,000 a second keep it 58% busy |
| The same at nine requests to a packet | 24% busy |
| A replica's look-up and rendering, warm | 15 µs, of which look-ups are 11 |
| Importing 25 MB every 2 s | 15% of the core |
| The share of a core that can be used before the hypervisor's stalls set the p99 | about half |
| A round trip | 1.5 ms |

A replica therefore has about 35% of its core for requests. That is 4,700 a second at one to a packet, and 16,000 at nine. So the
packet is the cost, and the levers are, in order: send fewer requests, put more in each packet, and only then make each cheaper.

A gateway cannot avoid one read and one write for each client's request. On loopback a server that does nothing else, nginx with a
constant body, passes 3.2 times the rate of nginx as a proxy. That is the gateway's ceiling.

No answer can leave before its poll returns. Polls are 1 ms apart, so the least wait is a round trip and, on average, half a millisecond.

## The protocol

A prototype passed these multiples of nginx's proxy rate on one core, as medians of 14 alternating rounds:

| Link | Rate | Verdict |
| --- | --- | --- |
| A socket for each request (0.4.0) | 0.85 | |
| HTTP/2 on Netty | 1.9 | It has streams, cancellation and flow control ready made, but a channel object for each stream |
| **Plain frames** | 3.0, and 2.7 with polls | Chosen. Ten frame types |

A link begins as an HTTP upgrade on the query port. A port of its own would have changed every node's three ports, and the relay's port
is served by a low-priority loop. The upgrade also gives a stray an ordinary request to refuse, so the log can say what it answered.

The gateway sends the request's own target, and the replica parses it again. A binary form of each route would save about a microsecond,
and make every new route a change to the link.

## Health belongs to the link

0.4.0 had three states for a replica, and rules to tell a lossy network from a long call, since each request had its own socket and its
own fate. On one ordered connection all of that is one number: how long the replica has owed a reply and sent nothing. A late call
provokes a ping, so a replica that is only working is never silent for long, and a request that the network has lost holds its ping back too.

## Streams

The old gateway relayed a replica's event stream byte for byte, which no poll can prove. A stream is now a series of ordinary queries,
each carrying the position that the last one returned. So each event is proved like any answer, and the stream no longer ends with its replica.
