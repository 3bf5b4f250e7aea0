# Tip leases on two clocks

Outcome: busy fronts now read under a short lease, and poll only to renew it and while the tip changes. Polls fell to under a twentieth, and on one machine a
gateway's median wait halved. No gain in the p99 stood out from the noise, on one machine or on forty. Any one clock may be wrong; with polls alone, all could be.

## The problem

Every read waited for a [poll](polls.md). At 400 replicas a poll alone took 5.3 ms at the median and 16 to 22 ms at p99, where a bare round trip took 1.4 and 5.
Each coordinator node answered 7,000 polls a second and used 0.33 to 0.42 of a core, against a target of 0.25. A replica that was asked directly waited up to 20 ms for its turn to poll.

The roofline is one round trip, and not none. A front may have been frozen, clock and all, while the tip moved, and cannot tell. So even a cached answer
needs word from another machine that was asked after the request arrived. But that machine need not be a coordinator node, and a gateway is already asking replicas.

## The options

| Option | Outcome |
| --- | --- |
| Each replica holds the lease, from the leader. The front times it too, from renewal numbers in each answer. The leader revokes all before each tip | The first design, and not built. Each tip would wait for the slowest of 400 one-core machines just as they finish an import, with every gateway polling meanwhile. A dead replica would hold the tip for a whole lease, and each election and recovery would have to wait one out |
| The front holds the lease, from all three nodes, and each node counts it out on its own clock | Safe with one wrong clock, since every majority has a second grantor. But one stalled or dead node would send all reads back to polls, just when the fleet is in trouble |
| The front holds it, from most nodes, and each counts it out on its own clock and a peer's | **Chosen** |
| The same, but with no round trip for a cached answer | Wrong after a frozen pause. A front that trusts its own clock alone gave an older answer in 128 of 200 simulated seeds |
| No witness when the front and the nodes are on one machine | Safe in principle, and it would flatter benchmarks on one machine. No real fleet gains, and it would break the tests that give each process its own wrong clock |

Three things made the chosen design small.

**A witness needs to know nothing.** It only reads its clock, which adds 34 bytes to an exchange and no packet. So the holders are the 16 gateways, and not the 400 replicas.

**A lease is a poll's reply.** A node that has granted one goes on naming the old tip. To everything else, that is a node that applies a start late, which the
protocol and its models already allowed. The leader, the log and the recovery code did not change.

**Few holders allow a short lease.** The nodes wait 210 ms, and not 1.2 s. That fits into P4's 3 s on top of the leader's longest waits, 2.5 s and 0.25 s.
The front uses only 140 ms of it, so the lease also survives every clock being 20% off at once.

## What was measured

On one 32-core machine, with five replicas, a 2 MB block every 2 s and 10,000 requests/s: three runs of 20 s each way, alternating. These are medians, with ranges.
The host stalled the machine in several runs of each kind, which set the upper ends. Processor time includes the compiler, as the processes were a minute old.

| | Polls | Leases |
| --- | --- | --- |
| **Through a gateway:** wait p50, ms | 1.14 (1.14 to 3.5) | 0.58 (0.55 to 1.6) |
| Wait p99, ms | 3.7 (3.6 to 163) | 3.5 (3.3 to 19) |
| Polls answered a second, by all nodes | 2,765 (1,819 to 2,792) | 73 (70 to 103) |
| Requests that a poll decided | all | 0.17% (0.15 to 1.3) |
| Packets a second, clients' included | 34,900 (30,800 to 35,300) | 29,800 (27,800 to 30,200) |
| **Direct:** wait p50, ms | 1.5 (1.1 to 5.2) | 1.0 (1.0 to 2.0) |
| Wait p99, ms | 42 (3.3 to 156) | 3.1 (2.7 to 43) |
| Polls answered a second | 8,975 (8,810 to 13,362) | 403 (402 to 669) |
| Packets a second | 41,100 (40,100 to 48,200) | 31,700 (30,600 to 31,700) |
| Cores of the three nodes | 0.88 (0.85 to 1.06) | 0.25 (0.24 to 0.38) |
| Cores of the five replicas | 2.3 (2.2 to 2.7) | 1.8 (1.7 to 2.3) |

On 40 one-core cloud machines, four gateways ran side by side for 120 s at 4,500 requests/s each, two each way.

| | Polls | Leases |
| --- | --- | --- |
| Wait p50 and p99, ms | 3.4 and 11.6; 2.8 and 10.0 | 2.9 and 12.5; 2.8 and 11.1 |
| A cached `/v1/tip`: p50 and p99, ms | 2.2 to 2.9, and 6.1 to 7.7 | 2.4, and 6.4 to 6.9 |
| Requests that a poll decided | all | 5.6% and 2.2% |

With all four on leases, and 400 direct reads a second that were too thinly spread to take any, a follower answered 920 polls a second in the fleet's first minute.
The direct reads account for up to 400 of those and renewals for 80. The rest are probably fallbacks, since a round trip there often passes the 3 ms of patience.

A tip change takes 3 ms longer in the simulator, whose round trips are 1.3 to 4 ms: 68.8 ms against 65.7 over 100 blocks. Leases add about 1,080 lines to the product, and remove none of the polls'.

Leases are the default because they take the coordinator out of the fleet's growth. A node's load is 20 polls a second for each gateway, plus fallbacks, so it no longer
has to space them out. That is where the 400 machines lost their time, and this comparison did not reach that size. `--polls-only` stays, since polls are the fallback anyway.

## Wrong guesses

- I expected the p99 at 40 machines to fall. With four gateways the nodes had room, so a poll was already one round trip that ran beside the call. The slowest requests
  there come from stalls of the gateway's own host and from blocks arriving, and a witness's reply waits through those too.
- I expected the direct median to fall more. It is set by the millisecond between questions, which was kept: a question is a packet each way at two replicas.
- A replica that was stopped kept its lease, so the next tip took 252 ms in a scripted story that allows 200. Fronts now give their leases up before they stop.
- Each reading first woke every event loop that had requests waiting. With a reading in every packet, that would have been thousands of wake-ups a second, where polls had caused at most one a millisecond.
  A busy loop now takes other loops' proofs on a timer. This was changed before it was measured.

## How it was checked

`LeaseModel` has the timing: three nodes, a front and a witness, with leases of two ticks and 4.2 million states. It holds with a wrong clock on each side at once, and fails with two on one side, or
without any of ten parts of the rule. `RecoveryModel` takes that result as given, and adds a lease to polls, restarts and foundings. It holds with one founding under each kind of disk fault (up to 14 million states),
and with intact disks also for two blocks, two terms or two foundings (38 million). It fails if a restart or a claim forgets a lease.

Random faults seldom hit the 140 ms that matter, so `LeaseTrial` aims at them. It catches each of eleven bugs planted in the real source.

Only argued: several fronts at once, which the simulator does run; five nodes; and two processes with one name, for which a new process counts from catching up and not from its start.
Not measured: hundreds of replicas that are all asked directly. Each tip would then wait for the slowest of them, for 0.21 s at most.
