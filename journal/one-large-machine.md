# One large machine

**Outcome:** 32 cores carry 200,000 checked requests/s at a p99 of 10 ms in the worst 10 s, clients included. The target of 500,000 is missed by far.
The load client became a tenth to a quarter cheaper, and misses its target of 1.2 times nginx.

## The floor

At 500,000 requests/s, 32 cores give each request 64 µs, and about 50 if waits are to stay short. Release 0.8.0 took about 70 on full threads: 28 in the client, 24 in the gateway and 16 in the replica.
Full threads now take 21, 23 and 7. So the rate just fits, with no room for a stall. The kernel's sockets are about half of a client's time, and the model a fifth.

## The runs

`tipfleet bench machine` ran on AMD EPYC virtual machines. At `b46af52c` it had three replicas, one gateway with 14 threads, and 14 client threads, for 30 s after 40 s of warm-up. No answer was wrong.

| Requests/s | p99 in the worst 10 s | µs: client; gateway; replicas | Cores busy; stolen |
| --- | --- | --- | --- |
| 200,000 | 7.5 and 9.2 ms | 42; 44; 15 | 21.8; 0.1 and 0.4 |
| 250,000 | 11.6 and 19.5 ms | 36; 37; 13 | 23; 0.3 |
| 300,000 | 48 ms | 29; 32; 12 | 23.5; 0.9 |
| 500,000 | a fifth failed | 30; 29; 10 | 28.8; 0.8 |

Each miss had a full gateway thread while 3 to 9 cores were idle, since loops get uneven loads. A thread's cost for a request falls as it fills, so the busy cores say little about the room that is left.
One run at 250,000 had a median tip lag of 748 ms, against about 50 in the others at that rate or below. We do not know why.

## Trials

These are single turns of 5 s in one fleet, after a first warm-up of 22 s. A patch that was not kept set each turn's rate, client threads, warm connections and round, gave each client thread one gateway, and pinned threads with `taskset`. They show costs, and are too short to show that a rate is carried.

| Trial | Result | Kept |
| --- | --- | --- |
| Bare sockets in the client, with one buffer for each loop | Not timed alone. With the next two, `bench cost` gave 2.91 to 2.62 and 2.76 to 2.11 times nginx, on a busy machine | Yes |
| Four warm connections take turns on loopback, and not all | p99 51 ms against 199 at 350,000, at about the same cost. The second turn also had more work in the background | Yes. Between hosts all take turns, which saves packets |
| A fast client thread sleeps out rounds of 250 µs | 26.8 to 24.6, 25.0 to 23.6, 24.8 to 22.6 and 22.4 to 21.7 µs | Yes, above 20,000 requests/s a thread |
| The parallel collector and huge pages in the client | 24.8 to 24.0 µs | No. Its pauses would be charged to the fleet |
| The same in the gateway | 27.9 to 25.7 µs | No |
| Both, with two gateways of seven threads, each with its own clients, and rounds of 400 µs | 500,000 at a median of 8 ms and a p99 of 45, with 26.7 cores busy | No. It was the best turn at that rate |
| 22 gateways, each pinned to one core with its client thread | 18 and 21 µs at 400,000, but a p99 of 565 ms | No |
| Clients ask the replicas, before the client's changes | The client was full, and replicas took 17 cores against 15 with gateways | No |
| 12 gateway threads and 11 client threads, with the JVM's own limits on traps | p99 7.8 ms at 250,000, and 29 at 350,000 | No. It deserves a whole run |

**Wrong guess:** that Netty's pipeline was most of what the client could save. Its time is mostly waits for memory, which moved to the next object that it touches.

Not tried: io_uring, evening out the gateway's loops, and a gateway that lets a connection change its loop.

## The gateway's collector, and other splits

These runs of `f90c1d5c` changed no default. The host took cores in six of the eight, so their waits cannot rank the settings. No answer was wrong or stale.
Those at 300,000 lasted 15 s after 30 s of warm-up, and the others 30 s after 40 s. All but the first gave the gateway `-XX:PerMethodTrapLimit=100 -XX:PerBytecodeTrapLimit=4`.
The parallel collector had eight threads, huge pages, `-XX:MetaspaceSize=128m`, and a fixed heap of 2 GiB, half of it young. Pauses include the warm-up's.

| Requests/s | Gateways × threads; client threads | Gateway's collector | Cores stolen | p99 in the worst 10 s | Young pauses, median and longest in ms: gateway; replicas |
| --- | --- | --- | --- | --- | --- |
| 300,000 | 1 × 14; 14 (the defaults) | ZGC, 1 GiB | 9.6 | over 1% failed | not logged; 14 and 47 |
| 300,000 | 1 × 13; 10 | ZGC, 4 GiB | 6.1 | over 1% failed | not logged; 13 and 70 |
| 300,000 | 1 × 18; 10 | ZGC, 4 GiB | 4.2 | over 1% failed | not logged; 8 and 45 |
| 300,000 | 1 × 13; 10 | Parallel | 2.9 | 1,032 ms | 15 and 35; 10 and 73 |
| 300,000 | 2 × 6; 11 | Parallel | 2.8 | 179 ms | 22 and 47; 10 and 43 |
| 225,000 | 2 × 6; 11 | Parallel | 5.7 | 48 ms | 14 and 29; 6 and 29 |
| 225,000 | 2 × 6; 11 | Parallel | 0.0 | 7.9 ms | 7.8 and 14; 2.8 and 23 |
| 225,000 | 2 × 6; 11 | Parallel | 0.0 | 7.4 ms | 7.2 and 18; 2.6 and 19 |

- **Wrong guess:** that ZGC with 1 GiB stalls allocation. It logged no stall and took 0.2 cores, though that run answered only about 180,000 requests/s.
- The parallel collector was not kept. Its young pauses alone take most of the 10 ms, and one full collection, forced during the fourth row's warm-up, took 105 ms. None came by itself.
  The two quiet runs lie between the defaults' figures at 200,000 and 250,000, so they show no clear gain.
- Ten client threads were full at 300,000 in the third row.
- The median tip lag was 590 to 820 ms in every run with stolen cores, and about 45 ms in the other two. So the host may also explain the 748 ms above.

## Starting on two cores

`up` took 53 s to its first answer on two busy cores, which is 105 s of processor time in eleven JVMs. With three replicas and only the quick compiler it took 28 and 29 s.
The target of 15 s was set where the old start took 30, and was not measured there. Loading classes is now the largest part, at 2 to 3 s for each JVM.

## The question of a year on large machines

Do twelve replicas of eight cores carry 180,000 requests/s over a year of history, also when a zone of four is lost, and how many of their cores does it take? The manual has no fleet of large machines that is known to suffice.
One machine cannot hold them beside the clients and the archive. Twelve are the fewest whose disks here give each zone one copy of the runs.

**They do, with two thirds of their time idle.** This is one run of `0c212293`, with 24 gateways and 16 clients of four cores, and 13 hosts for an archive with a real bucket's habits. No host was slowed. It took 51 core-hours.
It is void, since four clients' hosts and two of the archive's were starved at times. No request failed, none of 32 million answers was wrong, and P1 to P4 held. The checker calls SERVICE broken only because no client asked the returned replicas directly.

| At 180,000 requests/s | No fault | The 10 s of the loss | Zone away | It returns |
| --- | --- | --- | --- | --- |
| p50; p99; p99 in the worst 10 s, ms | 16; 162; 176 | 24; 184 | 21; 212; 330 | 15; 152; 201 |
| Tip lag, p50, ms | 857 | 952 | 949 | 906 |
| A surviving replica's host, busy: median | 33% | 33% | 32% | 31% |
| Java, and the kernel for it | 19% | 24% | 22% | 18% |
| A surviving gateway's host, busy: median | 64% | 67% | 65% | 61% |

So the replicas took about 32 of their 96 cores, tunnels and stolen time included, where 360 small ones took about 185 for the same load. The gateways took 61. The returning replicas held the newest block within 4 s. We did not look for the smallest fleet.
