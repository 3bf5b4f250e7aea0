# What broke at each size

[docs/performance.md](../docs/performance.md) has the figures. Machines were scarce: six requests for 12 to 27 of them were
refused before one was granted, 82 of the next 102 started, and a request for 346 more was refused. So the sizes reached
are 12 and 93 machines, and there was time for four runs.

## 12 machines: partitions and power loss

Seven replicas and three coordinator nodes of one core each, 25 MB blocks, 3,150 requests/s, 150 s, leases. A replica was
killed, the leader paused and a replica stalled. Then came a two-way and a one-way partition of a replica, a partition of a
coordinator node, and a power loss of every replica and coordinator node with the feed cut off.

| Promise | Verdict |
| --- | --- |
| P1, P2 | Kept, over 478,248 answers and 6 branch switches |
| P3 | Kept. The last request that a cut-off replica answered was sent 0.98 s after the cut |
| P4 | **Broken** twice: a tip 4.33 s after a kill, and another 5.73 s after a stall |
| P5 | Kept. Serving 17 s after the last node started |
| SERVICE | **Broken**: the killed replica took 42 s to answer again. No request failed while a quorum ran |

## 93 machines

Three runs with 83 replicas. The one with leases had no violation. The one with `confirm`, and one with leases and the
importer at nice 0, each broke P4 once: the tip took 5.25 and 5.46 s to reach a block after a replica was killed.

## Why P4's check fails there

**This is not mended.** What we know:

- A block takes about 0.9 s to reach a replica, where the relay's simulation said 0.3 s. That model has no processor. On these
  machines the relay thread needs 290 ms a block, against 100 ms on loopback, and the network's tunnel, the kernel and the
  JIT compiler want the same core. The hosts were 53% busy at only 450 requests/s.
- The synthetic ledger sends a fork's blocks about 0.45 s apart, so they queue. A tenth of all receipts took over 2 s.
- The same lag appears with no fault at all: 5.0 and 5.4 s for the block after the longest fork.
- The faulty replica was not what the tip waited for, where we can tell. The stalled one logged that it was benched 0.26 s
  after its stall began.

P4 lets the tip wait while most replicas lack a block, and that is very probably what happened each time. But clients cannot
see who holds what, so the checker allows a fixed 2 s for an import. We left the checker alone: a longer allowance would also
hide a real fault. Two things should follow. The leader should log why each slow tip waited, so that the record can prove or
refute the excuse. And receiving a block should cost less, since that one number is behind the tip lag, the waits, the
benchings and the slow returns. A returning replica gains only about one block in two on the ledger.

## The waits

p50 is 1.8 ms and p99 30 ms, and the plot shows p99 falling to 5 ms in the seconds with no block in flight. Lowering the
importer's priority changed nothing (see [sharing-one-core.md](sharing-one-core.md)), so the wait is not behind the replica's
own threads. The likely cause is that queries queue behind block chunks in the tunnel. We did not measure a bare server under
the same transfers. Smaller chunks, or fewer outstanding, would test it.

## 1,000 replicas on one machine

400 replicas in four processes broke nothing. 1,000 in ten saturated the 18 cores that they had. In the first 25 s of
queries 124,581 requests failed. The client began nearly all of them late, so it and the replicas were short of processor time
while their JIT compilers ran. None failed afterwards, through a failover and the loss of 300.

There is a real gap in that: a replica warms up before it joins a fleet that has a tip, but a new fleet has nothing to warm up on.
The 83 machines showed it too, with a p99 of 477 ms in their first seconds. A new fleet should take its traffic gradually.

A review of the relay, not a run, found that the tip could wait for ever if just the feed's four sinks had full disks: nobody
was behind anybody, so nobody was benched. The leader now draws other sinks while blocks fail to spread (`FeedSinksIT`).
