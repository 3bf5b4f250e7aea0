# Three times capacity

**Problem.** Offered far more than it can answer, a replica kept only 57% of its best rate. The target is 80%, with prompt
refusals, and with the lease and imports kept. Figures are from one core of a machine shared at a load of 20 to 35.

## What cannot be done

A refusal costs a read and a write, about half of an answer. Refusing two requests in three would take the whole core. So the
excess has to wait outside: a refusal takes the replica out of a balancer's rotation, and the replica's part is to respond soon
to whatever does arrive. With a single replica, two requests in three still fail in the client, whatever the replica does.

## Thousands of connections made each request dearer

The loop read every ready socket first, to learn how many were waiting, and only then answered them. With 4,000 connections each
one's state had left the processor's caches by its turn. But the count is not needed: the time since the round began says how
long the next connection has waited. So each is now answered as soon as it is read.

The standard mix from wrk, which retries at once, with a still ledger. Turns of 3 s:

| | 64 connections | 4,000 connections | Kept | p99 at 4,000 |
| --- | --- | --- | --- | --- |
| Read all, then answer; a tenth of the time for refusals | 48,300; 52,900; 56,800 | 29,200; 33,900 | 60% | 121; 149 ms |
| Answer at once; a twentieth (**chosen**, `6e84a2b`) | 56,900; 57,600; 57,500 | 40,300; 46,500 | 76% | 97; 92 ms |

The two changes were measured together. The smaller share for refusals can explain five points at most.

## One connection for each turn

While measuring that, a request for `/metrics` took 10 s. We suspected the metrics library, and then the loop's task queue. `ss`
showed 1,443 connections waiting to be accepted.

An earlier change had raised Netty's limit from 16 to 256 accepts for each turn of the loop, and had no effect: on epoll the
listener stops after one, because its guess at whether more is waiting is meant for reads. At 40 ms a turn that is 25 connections
a second. So any backlog left an open-loop client's new connections, each with a request on it, waiting for seconds, and
health checks too. The coordinator's listener had the same flaw. `TransportTest` counted one accept in the first turn, and with the
guess turned off it passes.

Offered 100,000 requests/s while importing, twelve scrapes on new connections then took 130 to 240 ms. In two runs the replica
answered 42,400 and 44,400 requests/s and never lost its lease.

## The result is still a miss

`bench/one-core.sh` offers 100,000 requests/s over 5,000 connections. The replica answered 31,400 and 32,700 a second in two runs, against
12,600 before. But wrk's best rate rose too, to 66,600 and 54,700, so the share kept is 47 and 60%, against 57%. The rate no longer falls as the
offer rises: it is 32,600 at an offer of 50,000. A request then takes 26 µs and not about 15, and the profile is flat but for waking the
client. We put it down to cold connections, and did not confirm that. A balancer that caps its connections to each replica would keep the higher rate.
