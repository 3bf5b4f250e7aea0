# A request beside nginx

**Outcome:** a gateway's cost fell by a third with the ledger standing still, and by a fifth in single runs with blocks arriving, and a replica's by under a tenth. The target of 1.7 N for both is missed by far: the kernel alone takes about 1.5 N.
[Performance](../docs/performance.md#one-machine) has the figures of the whole.

**N** is nginx's processor time for a constant body of 2,000 bytes. A profile of release 0.6.0 had found 4.2 N for a request, and a prototype without hedges, limits
or metrics had reached 1.8 N, with mapped files and io_uring.

## Measuring

N moved between 7 and 13 µs within an hour, so `tipfleet bench cost` has nginx and the gateway fill one core at the same time. Its first run gave 4.14 N. It starts any release through that release's
own launcher. Its client spins, since `tipfleet load` adds five times nginx's whole wait.

The older search for one core's rate gave 9,600 to 15,600 on one commit, because one failed step bounded its bisection. It now goes up and down. In a model, no single
failed step costs it over a fifth. Its spread on a real fleet was not measured.

The levers below ran side by side on one core of a busy AMD EPYC virtual machine, with 83 full-size blocks standing still, under a client that checked only statuses.

## A gateway's cost

| Change | Before; after, in N | Kept |
| --- | --- | --- |
| The serial collector, with compact headers and huge pages | 2.93; 2.73 | On one core |
| A young generation of 4 MB and not 16 | 2.73; 2.69 | No. It has 64, for fewer pauses |
| Send from one buffer of the loop, straight to the socket | 2.63; 2.54 | Yes |
| Our own parser for ordinary requests, with one header | 2.54; 2.37 | Yes |
| Read an idle connection past Netty's pipeline | 2.27; 2.07, and 2.14; 1.94 | Yes |
| Less inlining | 2.33; 2.37 | Yes, for the warm-up |
| The JVM's own limits on traps | 2.37; 2.20 | No. The first fault would throw the hot code away, and the wait in a fault ranks first |
| Netty with `Unsafe` | 2.10; 2.03 | No. The JDK warns of it, and will remove it |
| IPv4 sockets | 2.17; 2.15 | No |
| A loop in place of a stream over a call's attempts | 2.14; 2.15 | Yes, though it gained nothing |

Not measured alone: written-out `equals` for hashes, a link's buffer sized by its calls, and the JDK's map for a link's calls. Each was 1 to 2% of a profile.

We had planned a loop of our own, as in the prototype. But its connections would have needed a second copy of every limit and timeout. So only the three ends are our own: the read, the parser and the
write. Each hands anything unusual to Netty, and the parser is fuzzed against Netty's.

The read gained most, though it saves few instructions. Among hundreds of connections, each of a channel's dozen objects is a wait for memory.

## Where the rest goes

| | N |
| --- | --- |
| The gateway in the kernel. nginx spends 0.8 there, on sockets that it answers while they are still in the processor's cache | 1.0 |
| The gateway's own code. Polls are about 0.15, and routing, the cache, hedging and the link under 0.1 each | 0.9 |
| The replica in the kernel, nearly all [reading files](cold-reads.md#the-cost-of-a-warm-read) | 0.5 |
| Its look-ups, rendering and link | 0.7 |

Not tried: io_uring, an answer that passes the gateway without a copy, and one index over the window.

The load client takes 2.0 to 2.6 N, against a target of 1.1. Half of that is the kernel's, and a fifth is the model working out each answer. We found 5% that was easy to save, and changed nothing.

## The median wait

A replica asked for [ticks](../docs/gateway.md) from 1,500 packets a second, however idle it was, and a tick adds half a millisecond. It now allows 12,000 while its machine is over half idle. With that and quicker polls,
the median at 10,000 requests/s went from 16-21 times nginx's to 8, in the two of three runs in which the host stole no time. We did not measure the two apart. The target is 4, and a poll alone takes about that.

## Warming up

| A new gateway on one full core | The optimising compiler needs | Its rate after 3 s and 15 s, over a warm one's |
| --- | --- | --- |
| Before | 9.8 s | 0.31 after 15 s, with a new replica too |
| Less inlining, and the serial collector | 6.8 s | 0.55; 0.82 |
| And the ahead-of-time cache, with its profiles | | 0.84; 0.75 in that noisy run, and 0.90 in the benchmark |

A cache fits one collector, so a gateway on one core has its own. With more cores it keeps ZGC, whose threads then take nothing from requests. In turns of 4 s the two
collectors had the same p99. The replica's compiler keeps its low priority, since a replica behind a full gateway has half of its core free.

## A second look at each miss

These profiles are of `94223e04`, on four cores of a busy machine, with 38 to 56 full-size blocks standing still. Variants ran side by side on one core.

**A request's cost** was 1.85 N at the gateway and 0.87 at the replica.

| A full gateway | % | The replica behind it | % |
| --- | --- | --- | --- |
| Sending responses, in the kernel | 38 | Reading files | 31 |
| Receiving requests, and epoll | 10 | The window's filters, and prefetching | 15 |
| Polls and the link's packets | 15 | The link | 14 |
| Parsing and routing | 4 | Routing | 5 |
| The cache | 5 | Rendering | 4 |
| The rest, with no part over 3 | 28 | The rest | 31 |

So the kernel's sockets and files alone take 1.3 N of the 1.7. **The rate over a proxy's** would need a gateway of 0.7 N, which is less than its sockets take. Neither target can be met by
tuning our code. io_uring gained 0.17 N at most in the prototype, and containers often forbid it, so it would be a second transport. Mapped files would gain 0.25 N, and [lose prompt refusals](cold-reads.md#options).

| Tried on a full gateway, and not kept | Cost, over the default's |
| --- | --- |
| The JVM's own inlining | 1.02 |
| Its own limits on traps | 0.97 and 1.05 |
| Both | 0.92. The first fault would throw the hot code away |
| Netty with `Unsafe` | 0.96 |
| Its pooled allocator, no checks of access, and IPv4 | 1.00 |
| A young generation of 2 MB, to fit the processor's cache | 1.28 |
| One standing timer in place of a timeout for each sleep | 1.04 and 1.11; but 0.88 to 1.03 at 3,600 requests/s |

**The median wait** is made of wake-ups. In a test between two cores, a send that wakes a sleeping one cost the sender 11 µs, and the reply came after 40. A sleep cost 10 to 15 µs, and 6 more with a timer
of 1 ms. nginx needs one wake-up. We need three in a row, and a request may wait for the poll before its own, so four times nginx is about the floor. At 3,600 requests/s a request cost the gateway 115 µs, of which polls were half and
sleeps a fifth. With 80 links it cost the same. Polls [now go to a bare majority](merged-polls.md). Spinning would save a wake-up, but we did not try it, since small machines need that time for their network.

**The p99** must be near 1 ms, so every stall of over 1 ms counts, and together they may take 1% of the time. At 10,000 requests/s the young collections took 2 to 3 ms, in each of the two processes. The compilers kept the
loops waiting for up to 4 ms, which is one tick of this kernel, for 0.8% of the time, a minute after the start. Imports did so for 0.1%. We tried no cure.

**The load client** spends 30% of its time sending, 5% receiving and 13% going to sleep, which together is about the target. The model takes 18%. At 20,000 requests/s it took 27.5 and 26.8 µs for a request. Reading whole
responses past Netty gave 27.4 and 22.9, and sending every 250 µs as well, in place of 100, gave 28.5 and 23.1. That is within the noise, so neither was kept. On small machines its packets cost far more than all of this.

**A start** gains from [training on more of the code](cost-of-old-history.md#training). **Direct balances** were not profiled again.

## Other ways to ask

| Gateway and replica together, in N | REST | JSON-RPC | Ratio; the target is 1.3 |
| --- | --- | --- | --- |
| A balance | 2.4 | 2.7 | 1.14 |
| A transaction | 2.8 | 3.5 | 1.24 |
| 20 balances, or a batch of 20 calls | 5.4 | 13.8 | **2.5** |

The batch took 16.1 N while bodies over 2 KiB left the event loop; now that begins at 4 KiB. Some of that gain is the aligned parts'. A batch is still parsed into a tree, and gets no prefetch.

Each event stream asked a replica at every tip and every second. Streams at one position now share a call. With 10,000 of them, two replicas went from 0.23 of a core each to 0.11, their imports included. The gateway went from 0.57
to 0.49, of which the writes are most. A tip took 0.2 to 0.3 s to reach them all, before and after, as read by one Python client. That machine's limit on descriptors did not allow 20,000.
A port takes about 2,000 WebSockets, and a tip reached them all in 70 to 100 ms.

A replica now has a loop for every core, where it had four at most. That was run on four cores only. Its young generation stays at 80 MB, which will probably be the next limit.

## Beside 0.8.0

These runs alternated 0.8.0 (`4c771d62`) with `3d558fe3`, in the order shown, on a 32-core AMD EPYC virtual machine with nginx 1.22.1. Neither was trained. Each was `./tipfleet bench cost --installation DIR`
from `3d558fe3`, so 0.8.0's own load client was not measured. No run was left out, and every answer was right.

| | 0.8.0 | `3d558fe3` | 0.8.0 | `3d558fe3` | 0.8.0 | `3d558fe3` |
| --- | --- | --- | --- | --- | --- | --- |
| Time that the hypervisor took, over all cores, in s | 0.2 | **39** | **125** | 0.8 | 1.0 | 0.8 |
| N, in µs | 10.86 | 12.00 | 16.14 | 10.96 | 11.86 | 10.53 |
| The gateway's cost, in N | 1.60 | 1.57 | 1.90 | 1.58 | 1.68 | 1.53 |
| The replica's | 1.45 | 1.35 | 1.53 | 1.22 | 1.24 | 1.16 |
| A request's | 3.14 | 2.92 | 3.46 | 2.92 | 2.92 | 2.80 |
| Its mean, with all imports and sealing | 3.13 | 3.25 | 3.52 | 3.37 | 2.97 | 2.93 |
| The gateway's rate, over a proxy's | 1.34 | 1.68 | 1.33 | 1.67 | 1.42 | 1.55 |
| Direct balances, over nginx's | 0.53 | 0.54 | 0.41 | 0.51 | 0.50 | 0.54 |
| Median wait; nginx's, in µs | 368; 50 | 1,409; 66 | 424; 53 | 463; 52 | 438; 53 | 417; 50 |
| Worst p99; nginx's, in µs | 3,703; 140 | 13,435; 4,047 | 3,654; 177 | 4,817; 401 | 3,785; 209 | 5,505; 205 |
| The load client's cost, in N | 1.77 | 1.42 | 1.64 | 1.87 | 1.42 | 1.72 |
| Requests/s through a warm gateway on one core | 41,924 | 26,652 | 34,841 | 45,436 | 37,196 | 51,760 |
| The rate 15 s after a start, over that | 0.90 | 0.55 | 0.89 | 0.78 | 0.86 | 0.68 |
| The start, in s | 4.0 | 9.9 | 4.4 | 4.8 | 4.2 | 4.9 |
| Answers | 4,350,252 | 3,937,076 | 2,751,472 | 4,472,086 | 4,117,061 | 4,616,699 |
| Refusals that were retried | 0 | 2,095 | 0 | 0 | 0 | 0 |

The worst p99 rose by 1 to 2 ms in the undisturbed runs too. We did not find why, nor what caused the refusals. The ratio after a start fell mostly because the warm rate rose: in the undisturbed runs the
rate after 15 s was about 35,000 requests/s, and 0.8.0's was 32,000 and 38,000.

The manual's targets are the nearer ones. Those that the sections above weigh are 1.7 N for a request, 4 times a proxy's rate, and 4 and 5 times nginx's median wait and p99.
