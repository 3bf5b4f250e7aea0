# Tests that pass every time

## The problem

The suite had passed many times on the machine where it was written, and failed on its first run on a fresh one with 32
idle cores. It had never been run whole on two cores. And only two of its real-process classes tried both read modes.

## The failure on the fast machine

`ReplicaRecoveryIT` wipes a replica and expects `catching up` in its log. The log had this:

    59.898 no peer is known that has the settled log
    01.899 importing normally
    04.488 serving

It looks like a replica that spent 2 s looking for peers, and that was our first guess. It was wrong:

- The first grant brings the chain. The list of peers follows at least 20 ms later, because the leader gathers changes before
  it plans. The replica reported that moment as trouble.
- The log took one line in 2 s, so that line used up the slot. The rebuild of 643 blocks was over before the next one. On
  five shared cores it takes 4.8 s, which is why we had never seen this.
- The last 2.6 s were the warm-up, which then began only after catching up.

| Option | |
| --- | --- |
| Publish more blocks, or assert on a metric | The test would pass, and an operator still could not see a short rebuild. |
| Log every change | A line for each block. |
| **Always log the start and the end, and sample the rest** | Chosen (`ImportLog`). Peers that have not been named yet are no trouble, and their arrival starts a plan at once, where it used to wait up to 500 ms. |

## What else was found

| How | What | Mended by |
| --- | --- | --- |
| The whole suite on 2 cores | `LoadIT`'s benchmark printed an infinite wait. Eight cold JVMs were compiling throughout its 4 s. | The quick compiler only, as in the other short-lived fleets. |
| The threaded unit tests in random order, on 2 cores beside 3 busy loops | `FeedNodeTest` failed once in 8 runs. Netty queues a write from another thread and makes the loop's own at once, so the fake coordinator's messages changed places. With its loop at nice 19, 7 of 7 runs failed so. | Every send goes through the queue: 0 of 7. `Link` now states the rule. |
| The same, at nice 19 | Those tests posted without waiting for the feed's first link. | They wait. |
| Reading | `FreePorts` only probed, so two fleets could be given one port. | Each port is claimed by binding its UDP twin. No lock file is left behind, whatever kills the process. |
| Reading | Stories asked twice who leads; asserted before SIGSTOP had to have taken effect; read a counter before the work that moves it; timed rounds by the real clock. | One question, waits for conditions, and an injected clock. |
| Reading `LostFileIT` | A defect of the product: merges could lag by more entries than the coordinator remembered, so a restart of every replica could lose some. The simulation had read them from an oracle. | The chain keeps entries until their holders have stored them. |

## Both read modes

`@InBothReadModes` repeats a class for each mode. No story failed in confirm mode. To pay for the repeats, classes run side by
side.

- **JUnit's own parallel mode** was tried first, for its `@Isolated`. With classes set to be concurrent, parameterized classes
  still ran one at a time. Making everything concurrent would have split up classes that share a fleet.
- **Failsafe's forks**, one for every eight cores, were chosen. Each has its own heap, so one class's collections cannot pause
  another's hollow replicas. The chaos runs time P4, and have a second execution to themselves. A failure planted in the
  first execution still failed the build.

Whole runs, all but the first on a machine whose other cores and disk were busy:

| Cores | Classes at once | Modes | Time | Result |
| --- | --- | --- | --- | --- |
| 32, idle | 1 | mostly lease | 15:10 | the failure above |
| 2 | 1 | mostly lease | 30:46 | `LoadIT` failed |
| 2 | 1 | both | 33:14 | passed |
| 5 | 2 | both | 19:26 | passed |
| 5 | 3 | both | 15:16 | passed |
| 3, without `--all`, with only Debian's required packages on the path | 1 | both | 17:55 | passed |

The two runs on 2 cores differ by more than the modes: the code and the neighbours' load changed between them.

## A coordinator that is still starting

On two cores, `FeedSinksIT` once failed in its set-up: with eleven processes starting, one request for the fleet's state took over 2 s. That wait now retries, within the same
two minutes. A second model judged the test as strict as before.

## Two cores, for 0.4.0

The whole suite did not pass on two cores of a busy machine. No test was changed or repeated for that.

| Commit | Cores | Time | Result |
| --- | --- | --- | --- |
| `24d1ef5` | 2 | 76:38 | `ChaosIT` broke P3's 2 s once: a replica kept a client waiting 2.11 s, 20 s after a power loss of everything, as the fleet began to serve again. The other tests passed. |
| `f58098a` | 2, shared with another run at the end | 89:37 | `LoadIT` had no answer in 5 s. `ChaosIT` had a wait of 2.31 s, and a replica that took 47 s to return. |
| The product code of `24d1ef5` | 6 | 39:02 | Passed. |

Seven cold JVMs then share two cores with the clients, so we suspect a lack of processor time. We did not trace it, and did not run 0.3.0 on two cores to see whether it is new.
