# Shared history meets real one-core machines

Outcome: the first version of shared history was right on one large machine, and collapsed on small ones at its first eviction.
Three changes in 20 minutes took the p99 from infinite to 14 ms. None of the causes showed on loopback.

All runs had 40 one-core replicas at 450 requests/s each, two gateways, 25 MB blocks, and SeaweedFS on 14 hosts as the archive.
Each is one run of about five minutes, on shared hosts. The first segment is evicted about 145 s after the first block.

| Commit | What changed | p99 before, and after, the first eviction | Tip lag p50 after | Hosts busy | Failed |
| --- | --- | --- | --- | --- | --- |
| `8b8121f` | Replicas ask owners over HTTPS; no routing by key | 10 to 15 ms; infinite | 4 s and more | 100% | 40% |
| `774de1c` | The gateway routes by key, caches and batches | 13 ms; 356 ms | 6.5 s | 78% | not recorded |
| `ff70092` | Owners answer one binary frame; hedges and archive reads have a budget; blocks are pushed down trees | 14.5 ms; 13.8 ms | 0.66 s | 44% | none of 5.4 million |

The last row has several changes, which were not timed apart on these machines.

## Why it collapsed

A fifth of all requests need old history. Until the first eviction none of them left its replica, so the code that asks an owner
had never run, and the compiler had never seen it. At the eviction all 40 replicas began to run it in the same second, cold, over
the JDK's HTTP client. From then on each step made the next worse:

1. An owner took longer than the hedge's delay, so a second owner was asked, and then the archive. One replica made 4,833 calls
   to owners and 3,743 to the archive, although every run was on some disk.
2. The core was full, so blocks came late, and late replicas fetched them a second time from the archive.
3. Late replicas were benched, so the rest got their share.

Sealing stood at height 32 for the rest of the run. Load that is shed ends; load that is retried feeds itself.

Routing by key alone removed most hops and ended the collapse, but each replica still made 2,700 to 6,300 archive reads in 200 s.
With a budget for fallbacks there were none.

## Wrong guesses

- That a fallback is free until it is needed. Here "ask the archive if the owner is slow" was the fault.
- That eight replicas on one large machine would show the costs. They showed 0 wrong and 0 failed. A packet costs about 60 µs
  through these machines' tunnel, and a cold TLS handshake had more profile samples than any of our own code.
- That one bare client at 9,000 requests/s is a fair floor. It sends a packet a request, and its own tunnel gave it a p99 of 24 to
  38 ms on two cores and 15 ms on eight, where the same program had 5.2 ms at 1,800 a second. A slow floor flatters the product,
  so later runs split the rate between two clients, and give the best window beside the median.
