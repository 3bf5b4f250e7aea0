# Checking the promises from outside

## The problem

The promises are about what clients see, so the checker may use nothing else: not the coordinator's log, not a replica's
opinion of itself. It was written from the promises and the outside contract, apart from the fleet's code, and landed
before a fleet could run. Three things made it more than a loop over a history:

- At 1,000,000 requests/s a record grows by 60 MB a second, and only 64 MB in all can be fetched from a cluster.
- Hosts' clocks differ, and P2 is about real time.
- P4 speaks of what replicas hold, which no client can see.

All figures here are from one 32-core machine that other builds and tests shared, at load averages from 15 to 80.

## Decisions

**No general linearizability search.** The tip is a register whose values come in a known order: the order in which the
ledger published its blocks. An ancestor and an abandoned branch are both earlier in that order, so one comparison covers
both halves of P2. Judging by the fleet's epochs alone would have been simpler, but a fleet that stepped back to the
common ancestor under a new epoch would pass. Both orders are checked.

**Reduce on each host, without knowing the faults.** Sampling attempts was rejected: a stale tip may be served once.

| Promise | What a host keeps | Lost |
| --- | --- | --- |
| P1 | the model's verdicts; every body compared locally; 10,000 fingerprints picked by hash, repeated queries first | other comparisons between hosts |
| P2, P5 | for each tip, the first answer to finish and the last request to begin | nothing |
| P3 | for each replica, runs of answers linked within 0.5 s | periods of silence under 0.5 s; a property test shows the rest is exact |
| P4, service | when each tip was first seen; counts and waits for each 250 ms | nothing that is judged |

One cell for each replica and second was the first idea for P3, but 1,000 replicas on 30 hosts make 9 million cells in
five minutes. Runs make one entry for each interruption. On a generated record of 5.4 million attempts at 1,000 replicas,
writing took 515 ns an attempt and 310 MB; reducing took 14 s on one core with a 1 GB heap, and gave 445 KB. Checking 34
such summaries took 5 s. `check` always goes through summaries, so small runs test the path that large ones need.

**Every doubt favours the fleet, and is kept small.** A fault is logged after it has taken effect and a heal before it
begins, so an alarm is never the log's fault. The price is excuses, and each excuse is a place for a bug to hide. Five
were too wide at first:

| Excuse or measure | What it would have hidden | Now |
| --- | --- | --- |
| P4 counted from the feed's acceptance | a feed that stops accepting, or accepts late | from the offer, plus the usual time to post |
| The usual lag was the median of all blocks | after a 10-minute hold it was 529 s | only blocks that nothing could hold up |
| A dead feed excused any held tip | a block that had already spread | only blocks with under 2 s to spread, or since forked off |
| A request was excused by any overlap with an outage | failing for seconds after recovery | at most 3 s of its life outside |
| A damaged node that would not start was wiped | damage that wrongly blocks a start | only if it cannot identify its folder |

One was too narrow. A failed request was first excused only within 1 s of an outage. That flagged 262 requests which had
spent most of their 5 s with no quorum, and failed 1.3 s after it returned. No promise covers those, so the rule now uses
the request's own lifetime.

**Faults in namespaces, not proxies.** A TCP proxy between nodes needs their addresses rewritten, and acknowledges what it
then drops. With each node on its own loopback address, nftables drops real packets, one way too, and the fleet runs
unchanged. This kernel has no netem, so delay routes packets through a TUN device. Power loss is ext4's own shutdown call
on a loop device. Its first catch was the runner's: an old disk restored with `cp` and never synced came back as empty
files after the next power loss.

## What the checks found

| Found by | What | Outcome |
| --- | --- | --- |
| `ForksIT`, on its second block | Under leases, `?wait=tip` answered when the tip's entry committed, up to 250 ms before replicas switch. A query sent next got the old block. | Fixed: the feed waits out the handover. |
| A run on two busy cores | A restarted replica's low-priority warm-up starved: 54 s to serve, and once a crash on the warm-up's own timeout. In the crashing run the other threads had a raised priority, which made it worse. | Fixed: it is bounded by the clock, and its failure is harmless. |
| `delay leader` in confirm mode | With the leader 200 ms away a read takes 0.4 to 0.6 s. The load client's 64 connections a replica then capped it near 460 requests/s, and 33 requests failed in its queue. Many reads were refused, too. | The cap is 1,024. Slow reads are the price of `confirm`. |
| Reading the commands | The way on from a too-deep fork pipes `export --chain` into `publish`, which took one block. | Fixed; `ContractIT` follows it. |

No run has shown a wrong answer, an older block or a lost tip.

## Runs

Blocks of 20 KB every 250 ms, a tenth of them forks, 5 replicas, 1,000 requests/s and the chains of reads. "Let go" is
P4's first clock, whose limit is 3 s.

| Run | Answers | Let go: faults, median, worst | Verdict |
| --- | --- | --- | --- |
| 8 min, lease, seed 1 | 756,607 | 15, 0.97 s, 1.59 s | P1 to P5 kept; the 262 requests above |
| 8 min, confirm, seed 2 | 570,346 | 19, 0.47 s, 2.39 s | P1 to P5 kept; the 33 requests above |
| 30 min, lease, power loss, seed 4, 173 episodes | 3,570,244 | 72, 0.96 s, 1.69 s | P1, P2 and P5 kept; **P3, P4 and service broken** |
| 14 min, confirm, 5 coordinator nodes, seed 5, 84 episodes | 1,148,260 | 35, 0.44 s, 1.60 s | no violation |
| 30 min, lease, power loss, seed 4 again, on `c01b1dc`, whose elections and warm-up had been mended | 2,818,343 | 71, 0.99 s, 1.69 s | no violation |

In the first 30-minute run the tip once stood still for 6.0 s, 1,397 requests failed around it, and two attempts waited 2.1 and
2.2 s. All fell within 80 s in which a trial at nice -15 held two of its cores and the load average was 60 to 70. The
client's own timers fired 2 s late, and elections took nine terms. Starvation is the likely cause, but that is not
proven, and the run does not count as clean. It does show that P4 assumes processor time.

Over that run, by thirds, the median replica held 313, 335 and 354 MiB of anonymous memory, 51 threads throughout,
and never more than 3,202 descriptors. Coordinators stayed near 325 MiB with under 100 KB on disk. Nodes restart
every few minutes in such a run, so it cannot show a slow leak.

**A held tip.** Two of three replicas were stalled for 10 minutes, with 5 MB blocks every 2 s and `--retained-bytes 200MB`: a
fifth of full scale. The feed pushed back after 135 s, at 64 blocks ahead. From the third minute on, each replica's disk
stayed at 114 MB and its anonymous memory between 360 and 383 MiB, and the feed's disk under 470 MB. No request failed.
The tip caught up within 2 s of the stall's end. `level-memory.md` has the run at full size.

**Full-size blocks.** One minute with 25 MB every 2 s and 3 replicas, through a replica's and then the leader's power loss, a
stall, a wipe and a power loss of everything, showed no violation; the fleet served 11 s after its last node started. It
also showed how blunt P4's measure is on a slow ledger: "let go after 3.06 s", though the tip moved after 0.97 s, because
the first block that the dead replica could not have was offered only after 2.45 s. That is why fault runs default to
250 ms.

## Two cores

The short suite first failed on two cores, which other jobs were also using: a whole fleet took 49 s to restart.
Seven JVMs' optimising compilers were the suspects. With the quick compiler only, and the two cores nearly to itself, the
same script and limits passed, and the restart took 17 s. Those two changes were made together, so their shares are not
known. `tipfleet chaos` now uses the quick compiler on fewer than 8 cores. The tests that start `tipfleet up` do too, and
`ForksIT` lost two padding blocks after each fork; both only for run time, having passed before.

## Not covered

- The tip stream is checked in `ForksIT`, not under random faults. Under those, JSON-RPC is probed with `eth_blockNumber` only.
- Clock steps move wall clocks. Monotonic clocks drift only in the simulator, and no fault here makes a disk slow.
- Power loss drops unsynced writes whole; it does not tear sectors.
- The checker has seen records from many hosts only as generated ones.
