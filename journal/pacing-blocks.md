# Pacing blocks on machines with a quota

Only pacing lowers the stalls that set the waits. Each replica paced itself at first; now [the feed sets one pace](pushing-blocks.md).

## The problem

On 83 one-core machines, p99 was 32 ms against a target of 10, a block took 0.9 s to arrive, and the machines were only half
busy. Thread priorities changed nothing. We guessed that queries queued behind chunks in the network's tunnel.

## What a block costs

We first built a stand-in on one host: four replicas, each on a core and in a network namespace of its own, behind a
user-space tunnel that burns 50 µs a packet and 3 ns a byte. It reproduced the 0.9 s. Each row is one run of 30 s.

| Change | Packets in and out for a block, queries included | Mean time to receive it, ms |
| --- | --- | --- |
| None | 4,140 | 940 |
| Offers ride with chunks, or come every 20 ms and not 4; a chunk's header shares its packet; no second hash | 3,150 | 620 |
| That, and four chunks outstanding in all | 3,190 | 627 |
| That, with chunks of 256 KiB or of 512 KiB | 3,100; 2,870 | 568; 563 |

We kept the second row. Larger chunks raised p99.9 from 11 ms to 12 and 16. In the simulator, which has no processor, the
slower offers cost 50 ms.

The stand-in did **not** reproduce the waits: its p99 was 6 ms in the first row too. So the guess was wrong.

## The cause of the waits

The real waits had a shape. From 12 to 27 ms each millisecond held the same 0.22% of requests, and then the tail ended. That
is what a stop of fixed length looks like, about 30 ms twice a second. Three things could stop a whole machine: a sync that
blocks the hypervisor's device thread, the first touch of fresh memory, or a processor quota. We tried each on 15 real replicas
at 450 requests/s each, for 30 s. Times are milliseconds, and those for a block are the median replica's.

| | Stolen, for a block | Relay thread, for a block | To receive it | p99 | p99.9 | Tip lag p50 |
| --- | --- | --- | --- | --- | --- | --- |
| Full speed | 75 | 155 | 623 | 21.9 | 34.6 | 953 |
| A sync every 256 KiB, not 2 MiB | 76 | 169 | 712 | 19.1 | 32.4 | 994 |
| A chunk every 4 ms | **15** | 182 | 888 | **7.8** | 23.4 | 1,074 |
| Page cache filled first | 75 | **86** | 538 | 23.8 | 36.4 | **708** |
| Filled, a chunk every 3 ms | 29 | 110 | 683 | 8.3 | 26.4 | 915 |
| Filled, a chunk every 3.6 ms | 12 | 106 | 856 | 6.2 | 24.2 | 873 |
| Filled, paced after a stall (kept) | 14 | 111 | 817 | 6.1 | 23.3 | 893 |

The waits follow the stolen time, and only pacing lowers it. So it is very probably a quota: the machine and the hypervisor's
work for its network and disk share one core's time, a block at full speed wants more, and the machine is stopped for the rest
of the period. We cannot see the host, so that is an inference.

Fresh memory was a separate cost, of about 70 ms a block. A host that has run for ten minutes reuses its page cache and does not
pay it, so the benchmark now fills the cache first.

## The choice

A fixed pace would cost a machine without a quota 500 ms of lag for nothing. So a replica paces itself only after a stall
(`Headroom`). That trades about 190 ms of lag for the wait, which comes first among the three numbers.

**The first signal was wrong** (`c924f0f`). It took a timer that ran 12 ms late for a stall. That worked on the real machines,
but on a busy host with no quota, tip lag rose from 115-150 ms to 720-780 with no gain in the waits. A timer is also late
behind page faults and queries. The kernel's count of stolen time is specific. It does not show a container's quota.

## It does not hold up at size

Half an hour later, on 100 replicas, every replica ran at the widest gap and the same work took a fifth more processor time.
Each row is one run of 30 s. The rows with other limits were built from patches that were never committed.

| | Stolen, for a block | p99 | p99.9 | Tip lag p50 |
| --- | --- | --- | --- | --- |
| As kept | 55 | 19.2 | 36.1 | 963 |
| Uploads paced too, at 1.4 times the rate of downloads | 70 | 21.8 | 36.6 | 972 |
| That, and a chunk every 4.3 ms | 48 | 15.2 | 31.0 | 1,104 |
| As kept, on a plain disk and not a loop device | 78 | 22.4 | 34.1 | 1,051 |
| That, and a chunk every 4.6 ms | 49 | 25.5 | 54.5 | 1,161 |

Pacing uploads evened them out, from 65 MB at the busiest replica to 42, and gained nothing. Drawing sources at random, and not
the quickest first, gained nothing on 15 replicas either. A slower pace no longer removes the stolen time, so some of it is
probably other machines on the same hosts. The same code on the same 15 machines gave a p99 of 6.1 ms, and 11.8 ms ten minutes
later, while a hundred more were starting. Differences of that size between single runs mean little.

On 400 replicas, again 30 s each and while more machines were starting:

| | Stolen, for a block | p99 | p99.9 | Tip lag p50 |
| --- | --- | --- | --- | --- |
| Full speed | 146 | 33.3 | 48.9 | 1,248 |
| As kept | 124 | 27.4 | 39.4 | 1,330 |

There a block takes 0.9 s even at full speed, so the widest gap hardly binds. We kept pacing for its large gain on quieter hosts, and
its small cost here. **The target of 10 ms is missed at 400.** A block and the queries beside it cost such a machine about 0.8 s of
processor time, of which the relay's thread is 0.13 s; the tunnel, the kernel and the disk are most of the rest. Fewer bytes would
help, but a block file is nearly all hashes and random data, and zstd saves 11%. What we would try next is to keep queries away
from a replica while it receives, which needs the fleet to receive in turns and so costs lag. We [hedged the reads](hedging.md) instead.

## What it all cost on one machine

`./tipfleet bench --duration 30s --warm-up 15s` on a quiet 32-core machine, the two commits in turn. The later one also has the work on
starting, merging and overload.

| | `72ca673` | `ffd703e` |
| --- | --- | --- |
| Wait, p99 in the worst 10 s, ms | 3.6, 2.0, 1.7 | 1.8, 1.8, 1.8 |
| Tip lag p50, ms | 293, 191, 193 | 163, 166, 174 |
| Tip lag p99, ms | 328, 227, 219 | 189, 187, 193 |
| Requests/s on one core | 16,200, 11,800, 15,600 | 20,000, 16,800, 16,200 |

The lag is lower in every run. The ranges of the rate touch, so that gain is likely and not shown. One run of the later commit had a p99.9 of 35 ms, against
4 to 8 ms in the other five.

## Does a fleet with gateways still need it?

With [hedged reads](hedging.md) the waits were met at 400, and the largest miss became tip lag after a fork. The mean gap there was 2.7 ms, so a burst
of five blocks was bound by the pace. We built two other rules (`e889740`), and ran three fleets of 16 real replicas side by side, three times for 80 s, with the
rules rotating over the fleets. Each replica had about 500 requests/s. Waits are the p99 of the worst 10 s.

| | Through a gateway, ms | Direct, ms | Tip lag p50, ms | Longest tip lag, s |
| --- | --- | --- | --- | --- |
| **Paced** (kept) | 4.7, 5.0, 4.9 | 17, 16, 16 | 793, 851, 764 | 2.8, 4.4, 2.5 |
| Full speed for a block that arrives behind another | 5.1, 10.6, 6.8 | 27, 30, 28 | 755, 866, 852 | 1.0, 2.6, 2.3 |
| Never paced | 6.4, 6.5, 7.3 | 31, 30, 32 | 680, 674, 709 | 1.9, 2.0, 2.0 |

We had expected the middle rule to get the best of both. It got the worst: the worst 10 s is a fork's, so it loses pacing's gain, and it keeps the cost for ordinary blocks.
Never pacing is a real trade: 0.1 s less lag, and about 0.8 s less after a fork, for waits that are a third longer, and twice as long without a gateway. It
still misses the 1.5 s for lag, and its whole-run p99 of 5.5 to 6.0 ms misses the 5 ms that pacing meets (4.3 to 4.5). The wait comes first, so pacing stays.

The same runs are the cleanest measure of the gateway, since both clients meet the same stalls: it cut the wait by 2.8 to 5.2 times in all nine.

## Fewer packets, and a lag of 0.7 s

On one-core machines with packets of 60,000 bytes, blocks take about 860 of a busy replica's 4,400 packets a second. That is five for each chunk: three of data, and two acknowledgements. These were calculated, and not built.

| Option | Gain | Cost |
| --- | --- | --- |
| Send a stripe's chunks in pairs | 170 packets a second | Each hop holds a chunk back, and the bursts double |
| Delay the acknowledgement of a chunk's last packet | 85 | A system call for each chunk |
| A pace of 25 MB/s in place of 22 | 0.1 s of tip lag | More stalls, and the wait ranks first. `--spread-rate` makes that trade |
