# What a request costs a gateway

**Outcome:** a request of the standard mix costs a gateway 55 to 90 µs on small virtual machines, and 45 when its thread is full. The goal was 33, or
30,000 requests/s a core, and is missed. The one large lever was the number of threads, whose default is now two to four.

## The problem

At 400 replicas, 16 gateways used 18 cores against a target of 6. Each took 100 µs for a request, on three threads, though one saturated thread on
loopback needs 25.

Unless they say otherwise, the figures here are single runs of 14 to 20 s. A gateway and its checking client shared a virtual machine of four or eight cores,
in front of ten one-core replicas, with a tunnel in user space between the machines. One machine's speed drifted by about a tenth between runs.

## The roofline

For each request a gateway must read once and write once. 45% of the standard mix goes to an owner of its key, and those calls seldom share a packet.
This is a profile of one thread at 11,000 requests/s, before tip leases and with the rounds described below, which took 61 µs a request:

| Part | µs | Can it go? |
| --- | --- | --- |
| Sending, in the kernel | 20 | No. 11 of them deliver to the client on the same host and wake it |
| Receiving, interrupts and `epoll` | 8 | No |
| Sleeping, waking and other system calls | 4 | Yes, with fewer threads or rounds |
| Parsing the request and writing the response, with Netty | 10 | Some |
| Choosing, links, hedges, the cache and proofs | 7 | Some |
| Polls, in TLS and CBOR | 3 | Mostly. Tip leases have replaced them |
| The rest of the loop, the compiler and the collector | 10 | Some |

So the kernel alone takes 28 µs of the 33 that the goal allows, and a program that did nothing else would pass 36,000 requests/s on a full core. No Java method has over 3%. The tunnel costs the host about 65 µs more, outside the gateway's process.

## Threads

The default was one thread for each core, and all threads shared one set of links. We blamed the hand-offs between them, and gave each thread its own links.
That removed every lock from a link, but gained only 0 to 5%: 83 to 79 µs on one host, and 76 to 76 on another. The cost is in having threads that are each nearly idle:

| Threads, at 11,000 requests/s | 1 | 2 | 4 | 8 |
| --- | --- | --- | --- | --- |
| Processor time for a request, µs | 68 | 92 | 122 | 152 |
| Wake-ups for a request | 0.26 | 0.54 | 1.13 | 1.68 |
| Cache hits | 40% | 38% | 35% | 34% |
| Wait p99, ms | 9.9 | 11.3 | 14.2 | 12.0 |

With links of their own, threads also cost the replicas more. On a 32-core machine, 32 threads took a replica from 40% to 80% of its core at 50,000 requests/s.

One thread is the cheapest, but it was full at 22,500 requests/s, with a median wait of 42 ms, and slower hosts fill it sooner. So the default is a third of the cores, from two to four.
Filling one thread before using the next would be better still. It was not built, since a client's connections outlive the load that placed them, and cannot be moved between threads.

## Wrong guess: that wake-ups are most of it

`4b6af75` lets a busy loop sleep out rounds of 0.5 ms, as a network card limits its interrupts. It stops by itself when rounds gather under two events.

| Setting | Without rounds: µs; p50; p99 | With them |
| --- | --- | --- |
| 11,000/s, one thread, eight cores | 68 to 71; 2.9; 10 to 13 ms | **54**; 3.3; 9.7 ms |
| The same, with rounds of 1 ms | | 63; 4.6; 11.5 ms |
| 11,000/s, one thread, four cores, two hosts | 57 and 62 | 55 and 60 |
| 11,000/s, three threads, four cores, two hosts | 76 and 79 | 77 and 79 |
| 22,500/s, two threads, eight cores | 66 and 60 | 64 and 66 |
| Requests/s from 32 clients in a closed loop | 32,000 | 26,000 |

Rounds of 1 ms cut wake-ups to 0.08 a request and the cost hardly moved. A loop that is 60% busy already handles several events at each wake-up. Rounds won one setting, and every
request paid half a millisecond, so they were taken out.

Two other guesses gained nothing, beside 68 and 71 µs for the default: Netty with `Unsafe` allowed took 72, and the serial collector with a 16 MB young generation and huge pages took 74.

## The cache cannot get much further

A transaction's hash is almost never asked for twice, and a hot account changes with every block. So the tip, 22% of the mix, is most of the hits. This is a simulation of the mix at one hour of history:

| Rule | 3,750 requests/s a thread | 11,250 | 30,000 |
| --- | --- | --- | --- |
| Keep at the second miss, remembering 4,096 misses | 32.3% | 33.7% | 35.4% |
| **Remembering 65,536** | 33.8% | 35.5% | 37.2% |
| Keep at the first miss | 34.2% | 36.2% | 38.3% |
| That, and keep headers across tips | 36.6% | 38.1% | 39.9% |

The larger memory is one constant, and took the measured share from 36 to 39%, with a shorter history. Keeping at the first miss would copy every transaction. Keeping headers across tips means that the gateway
rewrites bodies and follows forks, for two points. Those calls already travel in other calls' packets, so it would save none.

**Not built: telling recent hashes from old.** Two thirds of transaction look-ups are for recent blocks, which any replica has. With the blocks' filters a gateway could put those in shared packets, and halve the packets on its links.
But 20 filters that each pass one absent key in 200 would send 1.2% of all requests to a replica that must ask an owner, and that hop would set the p99. It needs a filter of its own, ten times as exact.

## Against nginx

Each had one core of the eight-core machine, in front of four replicas on loopback, with uniform keys that the cache cannot help. These are thousands of requests a second, in three alternating rounds:

| Connections | Gateway | nginx 1.22 as a proxy | Ratio |
| --- | --- | --- | --- |
| 512 | 30, 31, 34 | 16, 15, 19 | 1.9, 2.0, 1.8 |
| 32 | 27, 28, 26 | 15, 19, 24 | 1.9, 1.4, 1.1 |

The goal of twice nginx is just missed with many connections. With few it is far off: those clients wait for proofs and ticks, and nginx does better with fewer sockets. Earlier comparisons used only 512, which flatters the gateway.
The kernel has 48% of the gateway's time at that rate.

## Density

180,000 requests/s on 80 replicas is 2,250 each. Ten replicas with 25 MB blocks carried that with no failed request, and 4,200 each too, but not within the wait goal:

| History | Requests/s a replica | Wait p99 | What set it |
| --- | --- | --- | --- |
| In memory, with 2 MB blocks | 1,100 | 10 ms | |
| In memory | 2,250 | 25 to 47 ms | Probably the gateway's host, where the client itself began requests late |
| Partly on disk, from the eighth minute | 1,400 | 60 to 190 ms | The replicas, at 0 to 30% idle |
| The same | 1,800 to 2,250 | 300 to 850 ms | Every call waits for the four threads that read from disk |

In so small a fleet each replica cuts a fifth of all history, and sealing fell 135 blocks behind. So 80 replicas may do better, but no such run was made.

A replica asks for pauses above 1,500 packets a second. We tried 500 while it was under half idle, switching every 20 s at 1,800 requests/s each. The p99 was 23 to 37 ms either way, so the mark stays.

Pauses batched only the calls. A replica that reads from disk finishes them one at a time, and sent a packet for each. Letting such answers gather for up to two ticks took the packets that it sends, for each that it receives, from about 1.0 to about 0.93, comparing four replicas
with the other six.
