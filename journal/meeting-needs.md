# Meeting needs at the gateway

On real one-core hosts, 0.8.0 was filled by the packets that a replica sends to anyone but its gateways. So a replica now states what a call lacks, and the gateway that sent the call gets it.
This entry is about the class that gets it, `NeedMeeter`. A replica that is asked directly uses the same one.

## The result

Eight replicas with disks of 450 MB served the standard mix over a computed 40 days of 100 KB blocks, at 25 ms a read. One fleet took 1,200 requests/s for 45 s through a gateway with the archive, and then through one without.
Each is one run on a crowded machine, so only the counts mean anything. No request failed, and no answer was wrong.

| For 54,000 requests | No `--archive` | With it |
| --- | --- | --- |
| Replicas' reads of the archive | 19,963 | 0 |
| Replicas' searches at peers | 31,061 | 112, none for a call |
| The gateway's reads; its searches at owners | | 20,437; 35,652 |
| Rounds for transactions | 15,112 | 9,269 |
| Rounds for histories | 16,821 | 16,183 |

A history that lacked anything took 5.5 rounds here, against the aim of two. These disks lacked the unfolded runs, and two lists were searched one after the other.

## Choices

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| What one need is | One search at owners, one run, or one range. A round has many | One need with a plan of owners, runs and a base. The walk over runs would have been written twice |
| How a search of a part waits | It stops at the first range that it lacks, and runs again | A thread for each. Readers that take callbacks, which would be a second copy of each format |
| Cached directories | Read in place, outside the heap | A copy for each search, as before |
| An old transaction's bytes | The gateway reads 8 KiB, checks the frame, and sends only that | All 8 KiB, which is six packets on an ordinary network |
| Old headers | 8,192 are cached, under their base's name | No cache. We guessed that it would never hit, since old transactions are spread evenly. It hit 62% of 69,000 look-ups, in a mix with only 200,000 accounts |
| Bytes of blocks | Not cached at the gateway | A cache would need a way to hear of damage, and hot answers are cached already |
| Hedges between owners | The calls' `Hedging` and `RetryBudget`. The archive is tried only after a silence | The searches' own budget and timers, which also refused when all owners were slow. The archive's limit does that now |
| A direct replica's links | The old protocol, numbered if both ends support level 3 | The gateways' link classes. The old protocol had to stay for 0.8.0 in any case, so nothing would have been deleted |
| An archive that the gateway cannot read | It declines those needs one by one, and still asks owners | Handing all needs back. In an outage of the archive, every replica would at once dial its peers |

Parsing the runs' names took 14% of the samples on the gateway's archive thread, so they are cached. We did not measure that change alone.

## What we got wrong

- **The gateway first reported a missing or damaged part as such.** A gateway that is given an old copy of the archive finds the right marker there, and its replicas would have refused for ever with no alarm. It now declines, and a replica judges only its own reads.
- **Bytes were kept under the block's digest.** The blocks of a computed archive share one, so 1 request in 3,400 got another block's bytes, failed the check, and was refused for good. They are kept under the whole block now.

## A full archive fed itself

The first run on 45 real replicas collapsed 5 s into its peak, and stayed so at the usual load. Each gateway made 5,300 to 7,700 reads a second, against 1,100 in calm.

A simulation showed why. Its store serves 2,000 reads a second. Calls make two reads in turn, and wallets repeat them after 250 ms, or 100 ms after a refusal. The load goes from 0.7 of the capacity to 1.4 for 14 s.

| Store | Rule | Useful reads in the surge, over capacity | After the surge |
| --- | --- | --- | --- |
| Gets slower | 0.3 s of reads under way, and a queue for half of a call's time | 0.26 to 0.44 | Never recovers |
| | While full: twice the calm time under way, and a queue of 75 ms | 0.96 | No failure, but 98% take over 250 ms, still after 15 s |
| | **1.5 times, and 40 ms** | **0.98** | **Calm after 8 to 10 s** |
| Throttles | The window alone | 0.9 | A median of 0.7 s, still after 18 s |
| | **The same rule** | **0.99** | **Calm after 8 s** |

What matters is that a call which gets in ends before its client repeats it. A gateway also keeps one deadline over a call's rounds, by which the schedule lets it go first.

Telling a full store from a burst took four tries, each of which failed one older simulation. A queue that stands for half a second is not enough, since stray throttling and large pages make one.
It must be 100 ms and 64 reads long, and the store must throttle 1 request in 100 or take twice its calm time. Those numbers were fitted to the simulations, with their seeds, and no real store has tested them.
Two tries to fill a computed archive on one machine failed: 120 reads a second for each folder was never reached, and with 30 the run gave no result in four minutes.

Equal reads that are under way are not shared. The gateway no longer hedges a call that waits for its own needs, and we did not count what is left to share.

## Fault runs

With eight replicas and three gateways, `tipfleet chaos` killed and paused owners and gateways, hid and damaged the archive, and restored the coordinator. Gateways met about 14,000 needs, and all 94,117 answers kept every promise.

A second run added five rewinds and an archive that went back, and all 101,866 answers kept P1, P2 and P5. It broke P3, with waits of up to 2.25 s, and failed requests that the checker does not excuse.
Its 15 nodes shared four cores. Release 0.8.0 broke the same two verdicts with that script, so the run says nothing about either.
