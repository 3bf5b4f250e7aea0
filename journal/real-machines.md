# What broke at each size

[The figures of 0.4.0](figures-of-0.4.0.md) have an entry of their own. Machines were scarce at first, so the early runs had 12 and 93, and later
ones 15, 100, 400 and 926 replicas.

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

What we knew then:

- A block takes about 0.9 s to reach a replica, where the relay's simulation said 0.3 s. That model has no processor. On these
  machines the relay thread needs 290 ms a block, against 100 ms on loopback, and the network's tunnel, the kernel and the
  JIT compiler want the same core. The hosts were 53% busy at only 450 requests/s.
- The synthetic ledger sends a fork's blocks about 0.45 s apart, so they queue. A tenth of all receipts took over 2 s.
- The same lag appears with no fault at all: 5.0 and 5.4 s for the block after the longest fork.
- The faulty replica was not what the tip waited for, where we can tell. The stalled one logged that it was benched 0.26 s
  after its stall began.

P4 lets the tip wait while most replicas lack a block, and that is very probably what happened each time. But clients cannot
see who holds what, so the checker allows a fixed 2 s for an import. We left the checker alone: a longer allowance would also
hide a real fault. Since then each replica logs when it holds a block, and the checker uses that. Those early runs have no such logs,
so they stay unexplained, and a pass under the new rule is not comparable with them.

## The waits

p50 is 1.8 ms and p99 30 ms, and the plot shows p99 falling to 5 ms in the seconds with no block in flight. Lowering the
importer's priority changed nothing (see [sharing-one-core.md](sharing-one-core.md)), so the wait is not behind the replica's
own threads. The likely cause is that queries queue behind block chunks in the tunnel. We did not measure a bare server under
the same transfers. That guess was wrong: see [pacing-blocks.md](pacing-blocks.md).

## 1,000 replicas on one machine

400 replicas in four processes broke nothing. 1,000 in ten saturated the 18 cores that they had. In the first 25 s of
queries 124,581 requests failed. The client began nearly all of them late, so it and the replicas were short of processor time
while their JIT compilers ran. None failed afterwards, through a failover and the loss of 300.

There is a real gap in that: a replica warms up before it joins a fleet that has a tip, but a new fleet has nothing to warm up on.
The 83 machines showed it too, with a p99 of 477 ms in their first seconds. Replicas now [warm up on a built-in ledger](starting-on-one-core.md).

A review of the relay, not a run, found that the tip could wait for ever if just the feed's four sinks had full disks: nobody
was behind anybody, so nobody was benched. The leader now draws other sinks while blocks fail to spread (`FeedSinksIT`).

## 15 and 100 replicas

The waits turned out to come from the hypervisor: [pacing-blocks.md](pacing-blocks.md). One client of eight cores offered 30,000
requests/s well. At 40,000 it fell behind, opened connections until it had no descriptors, and crashed; it now caps them. The run of 100, with
every kind of fault, broke no promise and failed no request.

## 400 replicas: the handover outran the leader

The first run (`dc38ced`) had coordinator nodes of two cores and twelve clients, most of four. No request failed, but three times the whole
fleet stopped answering: at the first handover of each new leader, and once with no fault of the coordinator, in a fork's burst. The clients'
retries then kept 180 requests waiting over 2 s, so **`check` reported P3 broken**.

The leader allowed 20 µs for a message to one replica, a figure from loopback. Here its handovers took 40 to 130 ms when warm, and over
300 ms at first, against the 66 ms that it allowed. Leases ended at F before the next grants came. Each waiting replica then sent a renewal
every 50 ms, 8,000 a second in all, to a leader that was already behind. That is our reading of the logs and the code; we did not trace it.

The leader now times its own broadcasts and assumes slow ones until it has, and a replica waits longer for each unanswered renewal (`c0c182a`).

| Worst 10 s, p99 in ms | Before | After |
| --- | --- | --- |
| The leader killed | 208 | 28 |
| The leader paused | 647 | 26 |
| The fork's burst | 1,171 | 30 |
| No fault | 44 | 32 |
| `confirm`: p50, and failed requests | 305, 847,471 | 56, 0 |

**The second run also had coordinator nodes of four cores and eighteen clients of eight**, so the table does not show how much the change did
by itself. There was no budget to separate them. Tip lag p50 was 1.52 s before and 1.46 s after. The cost is that a new leader of a large
fleet can take 0.5 s for its first handover, which leaves P4 little room if a straggler meets an election.

Our first version let the new leader's pessimism fade over nine handovers. The simulation then no longer caught the planted handover that
aborts for a slow replica, since a long lead hides it. Now the first measurement replaces the guess.

## 926 replicas

Nothing broke at 417,000 requests/s, and the figures are nearly those of 400. Of 995 machines 965 took part; the rest were left from earlier runs.

At 1,000,000 requests/s each client offered 30,300, which is near what its tunnel carries, and had only a few seconds to warm up. Six
failed requests; the other 27 failed none, though some had waits of a second. We think the clients were the limit, and did not prove it. `check` also
reported one tip as late there. It fell in the six seconds between the two loads, when no client was asking, and the leader's log has a later tip
1.7 s after that wait began.

Starting the last 536 machines cost twice what we had planned, so there was one short run and no second.
