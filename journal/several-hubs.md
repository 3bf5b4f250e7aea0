# Several hubs, and a third look at a gateway's cost

**Outcome:** a gateway starts more hubs as its requests grow, and so goes past the 190,000 to 230,000 requests/s at which one is full. A request on one core became 0 to 6% cheaper.
The goals of 1.25 times nginx's cost, five times its median wait, and 2% for quotas are all missed.

N is nginx's processor time for a constant body. Unless a section says otherwise, runs were on a 32-core AMD EPYC virtual machine that lost some time to its host, with blocks of 2 to 4 MB, and every answer was checked.
Variants took turns in one fleet, three times each.

## When one hub is not enough

Each hub has its own link to every replica, and [links are what filled small replicas](one-hub.md). So the count must follow the load, and not the cores.

| Option | |
| --- | --- |
| A hub for every few cores | A large gateway with little load would have many links, each with a frame for every call |
| More threads that are only hubs | Every request would keep its two hand-offs |
| Each hub has a part of the replicas | A hedge or a search would cross threads |
| **A hub for each 25,000 requests/s, on the clients' own threads** | Each has at least the requests of a small gateway, so no more packets for each. At the top nothing is handed over |

The first three were rejected by argument. A small cloud host runs out of packets below 25,000 requests/s, so it never has a second hub. All hubs share one poll.

| Eight threads on nine cores, before four replicas | Most requests/s, in thousands | Gateway, µs a request |
| --- | --- | --- |
| One hub | 203, 232, 192 | 27.6, 26.6, 27.9 |
| **Hubs by the load** | 252, 271, 278 | 29.3, 27.6, 28.6 |
| And a trap limit of 1, [below](#the-compilers-traps) | 263, 273, 288 | 25.8, 27.1, 27.2 |
| And the parallel collector, with compact headers and huge pages | 302, 210, 299 | 24.4, 28.0, 24.5 |

With hubs by the load, all eight threads were nearly full. A request took 2.05 packets, so links cost little. My wrong guess was that it would get cheaper without its hand-offs.
The last two rows also had the slots of 0.2 ms that follow. The parallel collector was not kept: its full collections were not measured, and the launcher would give it to small hosts of four cores too.

Two more trials at 180,000 requests/s gained nothing. A request there cost 31.6 to 33.6 µs, and 2.14 packets.

| Trial | µs a request |
| --- | --- |
| Slots of at least 0.2 ms on a busy hub, however quick the network; of 0.4 ms | 31.5 to 32.8; 31.0 to 32.8 |
| Those of 0.2 ms, and compact headers with ZGC | 31.3 to 32.4 |

## The compiler's traps

`PerMethodTrapLimit=0` keeps hot code through a first fault, but C2 then refuses every intrinsic that has a trap, and so makes lambdas in the runtime. That was 3.7% of the hub's and the clients' threads on real hosts.
With a limit of 1, a method that has met one missing branch keeps them all. These are three gateways under one flood, on a busy Xeon. The fault paused their only replica, and then a coordinator node, for about a second each. It is one run.

| Limit | Traps until warm | Traps in the fault | C2's time in the fault, ms | Making lambdas, % of a profile |
| --- | --- | --- | --- | --- |
| 0 | 36 | 8 | 570 | 3.0 |
| **1** | 112 | 24 | 450 | 0.5 |
| The JVM's 100 | 211 | 45 | 480 | not profiled |

The 0.5% is from the flood of balances [below](#quotas). A zone's loss meets more new branches than this fault does, and was not run. The classes that stood in for lambdas are gone.

## A request's cost

| A full gateway on one core of the Xeon | % |
| --- | --- |
| System calls | 42 |
| The compiler, half a minute after the start | 8 |
| Polls, with their system calls | 7 |
| Parsing and routing | 5 |
| Copying bodies, from the link to the heap and on to the socket's buffer | 3 |
| First touches of a connection's queue | 3 |
| Making lambdas | 3 |
| The cache; metrics | 3; 2 |

The floor is still the kernel's [1.0 N](beside-nginx.md#where-the-rest-goes). The goal leaves 0.25 N for all else, which takes about 0.9 in many small parts.
A rate of twice nginx's as a proxy needs the same saving, and was not measured again.

| Cost over `eae0a110`'s | Sharing one core with it | Each alone beside nginx |
| --- | --- | --- |
| Requests form their own queue, the length is one write, small requests are not counted across threads, and a poll needs no timer | 1.03, 0.96, 1.02 | 0.96, 1.09, 1.00 |
| Those, and a trap limit of 1 | 0.98, 0.94, 0.95 | 1.00, 0.99, 0.99 |

The first row is within the noise, and its four changes were not measured apart. They stay since each only removes work. Both rows had the slots of 0.2 ms.

**io_uring.** The kernel allows it. A minimal Netty server on it cost 0.86 to 1.19 of one on epoll, with a median of 0.93 in six turns, and the same with a ring of buffers. That was on the busy Xeon, under `wrk`.
Netty's transport would take away the read past the pipeline and the send from one buffer, which saved 0.3 N together. So the gateway was not moved to it.

**An answer without a copy** was not built. It could save only the copy to the heap, which is about 1%, and the cache and the hand-off would have to count references.

## The median wait

At 10,000 requests/s a gateway's one core is 80% busy, at 80 µs a request, where nginx takes 25. A request has 4.5 packets, against nginx's 2.2, and most sends wake another core.
So the wait is three wake-ups in a row, as [before](beside-nginx.md#a-second-look-at-each-miss), and a queue behind the gateway's own sends. nginx's median was 56 to 60 µs.

| Trial | Median, µs | Packets a request |
| --- | --- | --- |
| The product | 1,695, 452, 491 | 2.9 to 4.5 |
| Polls are not spaced, and links have no slots | 444, 407, 438 | 4.6 to 4.7 |
| Polls are a whole median call apart | 491, 454, 708 | 3.7 to 4.3 |
| Polls are not spaced, and overlap after 80 µs | 446, 466, 1,114 | 4.2 to 5.3 |

None reached 300 µs, and none was kept. The p99 was 3 to 8 ms in all of them, and nginx's was 0.4 to 3 ms, so the host's stalls hid any difference. A cheaper poll, outside TLS and Netty's pipeline, is the lever that is left.

The median of `tipfleet bench` [rose from 0.82 to 0.97 ms](three-zones-and-a-cell.md#on-fast-cores) after release 0.8.0. That benchmark asks the replicas, so the gateway is not the cause, and a replica's polls have not changed.
With blocks of 2 MB, and 16 cores for each fleet, 0.8.0 had 0.90 and 0.94 ms while warming up, and this code 0.92 and 0.93. A run with full blocks was void, since the host took the cores. The cause is not found.

## Quotas

Four gateways shared one core of the Xeon, under `wrk` with 1,000 names and uncached balances. Only statuses were checked. The figures are from four turns of one set of processes.

| Quotas, the slow log and a trusted proxy | Cost over a gateway with none | Their share of a profile, % |
| --- | --- | --- |
| The product | 1.19 to 1.25 | 10.1 |
| Recent names are remembered, and not hashed again | 1.12 to 1.22 | 9.5 |
| That, and a bucket of two fields in place of Bucket4j | 1.10 to 1.16 | 9.1 |

Finding the name and the account took 5 to 6% in all three, so it is waits for memory, and not MD5. Those two look-ups alone are over the goal of 2%. In a second set of processes, both changes together cost 0.94 to 1.00 of the product in eight turns, with a median of 0.98.
That is too little for a cache and a bucket of our own, so neither was kept.
