# Three times capacity

**Problem.** Offered far more than it can answer, a replica kept only 57% of its best rate. The target is 80%, with prompt
refusals, and with the lease and imports kept. Figures are from one core of a machine shared at a load of 15 to 35.
The last sections have the design that meets it on average.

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

## That was still a miss

`bench/one-core.sh` offers 100,000 requests/s over 5,000 connections. The replica answered 31,400 and 32,700 a second in two runs, against
12,600 before. But wrk's best rate rose too, to 66,600 and 54,700, so the share kept is 47 and 60%, against 57%. The rate no longer falls as the
offer rises: it is 32,600 at an offer of 50,000. A request then takes 26 µs and not about 15, and the profile is flat but for waking the
client. We put it down to cold connections, and did not confirm that. A balancer that caps its connections to each replica would keep the higher rate.

## Finding the cause

The core's speed flips between about 30,000 and 55,000 answers a second every few seconds, with its neighbours, so runs in turn showed
nothing. We changed the client's cap on connections every second instead, in one run at 100,000 or 130,000 requests/s with a still ledger. That
also compares like with like: wrk has other keys and fewer threads. These were throw-away builds. Each figure is the mean of 12 to 15 seconds.

| Client threads | Connections, and right answers a second | | |
| --- | --- | --- | --- |
| 4 | 64: 42,500 | 512: 31,500 | 4,096: 27,600 (65%) |
| 7, as the benchmark had | 63: 35,000 | 4,900: 23,900 (68%) | 7,168: 15,600 (45%) |

So there were two causes.

- **The client was over the limit of 5,000 connections.** We had written that it used 5,000, but it opens 1,024 a thread. Each one over the
  limit was closed and came straight back, which took a third of the core.
- **Many connections make each answer dearer.** By `perf`, 44 µs against 32. Of the 12, 5 went to waking the client, which on loopback the
  replica pays for, 5 to the rest of the kernel, and under 2 to Java. A leaner connection in Java could not have closed the gap.

| Option | Of the rate with 64 connections | |
| --- | --- | --- |
| As it was, with 4,096 connections | 61 to 73% | |
| Read, answer and write in groups of 32 or 128, to wake the client less | no gain | Sending took 3 µs less, and touching each connection twice took most of it back |
| Only raise the limit; 7,168 connections | 64% | |
| And serve 64 a round, parking the rest; answer those each second | 89% | This client has asked again by then, so the answers are wasted. The wait can near 2 s |
| The same, but refuse them each second (**chosen**, `8841eef`) | 94% | |

The last three rows are from one run, in turns of 3 s. With 4,096 connections, answering the parked each second kept 78% and each half second 67%, so
we took the longest wait that leaves room under 2 s.

A crowd is 1,000 waiting connections, and must last for a second and three rounds. Below that nothing changes, since in a burst the order of arrival
gives the shortest worst wait. Our first rule took any half second without a crowded round for the crowd's end. A test with slow queries showed that
a slow machine would then never have parked anyone.

## Before and after

`bench/one-core.sh --parts WAITS,OVERLOAD --rates 15000 --seconds 15 --blocks 24`, alternately, after first. The client had up to 7 threads, on four
cores that it shared with the feed. A turn is 8 s of three times wrk's rate while importing, and is compared with wrk just before and after it.

| In order | after | before | after | before | after | before |
| --- | --- | --- | --- | --- | --- | --- |
| Answers/s in each turn, thousands | 30, 22, 31 | 20, 16, 17 | 35, 38, 29 | 15, 28, 18 | 20, 32, 35 | 19 |
| Kept in each turn, % | 74, 64, 84 | 44, 46, 53 | 104, 110, 91 | 50, 115, 76 | 52, 100, 107 | 70 |
| Kept in the run | 74% | 47% | 102% | 78% | 84% | 70% |
| Longest tip lag, ms | 1,057 | 1,170 | 584 | 790 | 655 | 943 |
| At 15,000/s: p99, ms | 1.8 | 3.7 | 3.0 | 2.5 | 3.3 | 4.1 |
| The same: queries' share of the core | 43% | 47% | 44% | 44% | 45% | 46% |

Over all turns it kept 86%, at 30,100 answers a second, against 61% and 18,800. Three turns of nine were under 80%. The figures over 100% show how much the
host moves any one turn. The last "before" run ended in its second turn, when the replica closed the benchmark's own scrape as one connection too many. No answer was
wrong, and no refusal was for the lease.

## Again, on a quiet machine

`a36b2b6`, with `--parts WAITS,OVERLOAD --blocks 24 --rates 450,20000 --seconds 15`, on an older EPYC that ran nothing else.

| | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Answers/s in each turn, thousands | 26, 26, 26 | 26, 33, 26 | 25, 21, 28 |
| Kept in each turn, % | 99, 87, 104 | 69, 107, 87 | 86, 75, 101 |
| wrk between the turns, thousands/s | 21, 31, 28, 21 | 43, 31, 31, 28 | 28, 30, 27, 30 |
| wrk a minute before, with less history | 41 | 34 | 42 |

We had blamed the neighbours for the spread between turns, but wrk's rate moves as much here. The replica's own merges are the likelier cause.
Against wrk's earlier rate the runs kept only 64, 84 and 60%, so the target is met by the comparison that is close in time, and not by every one.

## What it costs

- Under a lasting crowd, a request is answered at once or waits a second for a refusal. Before, all waited about 0.2 s for an answer, if they had a connection. A lone client
  beside a flood had 57 of 69 requests answered, with a median wait of 4 ms and a longest of 1.14 s.
- Refusals take about a sixth of the core at 7,000 connections, and that grows with their number. Past 10,000, the storm of reconnections must return. We did not measure it.
- With `--tip-read confirm`, the loop has spare time whenever it waits for the coordinator, and uses it to admit those parked. We expect no gain there, and did not measure it.
- A balancer that keeps to about 64 requests for each replica still does better than any of this.
