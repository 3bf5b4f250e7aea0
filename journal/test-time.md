# A short test command

## The problem

The README's command took 32 minutes on four cores in 0.4.0, and the target was 10. Four cores give 2,400 processor-seconds in that time.
Compiling and linting took about 80 s of wall time, and one fleet of eight processes took 60 processor-seconds to start and serve for 3 s.
The suite starts about a hundred fleets.

Every figure here is from pinned cores of a 32-core virtual machine whose other cores were busy, at load averages of 25 to 270. The same class
took up to twice as long from one run to the next, so small differences mean nothing.

## Starting a fleet

Two replicas, three coordinator nodes, a feed and a gateway, from `up` until 3 s after the first answer. One run of each.

| JVM options | Processor-seconds | Verdict |
| --- | --- | --- |
| As shipped | 60 | Kept for `ChaosIT` |
| The quick compiler only | 34 | **Chosen** for the other tests |
| That, with thresholds ten times higher and no pre-touching | 35 | No gain |
| The quick compiler, and an ahead-of-time cache for every role | 27 | Not built. Training takes about 35 s, which is most of what it would save on four cores |
| Those caches with the serial collector, which can also map cached objects | 23, where the quick compiler alone took 42 | Not built. It would test a collector that we do not ship |

We had guessed that loading classes was most of a start. With the caches it was still spread thinly over the compiler, page faults and interpreted code.

## The whole command

| Step | Time on four cores | Processor time |
| --- | --- | --- |
| The quick compiler, two classes at once, and the longest fault runs tagged `long` | 15:47 | 46:49 |
| More of them tagged, and three unit classes at once | 11:42 | 35:22 |
| The seeded sweeps of the store and the log tagged too | 12:14, at a load average of 110 to 270 | 34:40 |

**The target is missed.** The last run's processor time alone is 8:40 on four cores, and no run was made on a quiet machine.

Most of the gain is work that moved to `--all`. No test was dropped. The short command still runs real processes through forks, restarts on
old and empty disks, a cut-off leader, a lone survivor and an upgrade, and 2,000 seeds of the simulation.

- **Three fleets at once** on four cores made classes half as slow again as they were alone on two. The cores were already three-quarters busy with two.
- **The quick compiler for unit tests** saved 30% of their processor time and no wall time, since many wait.
- **Sharing more fleets** was not done. The classes that remain either share one already or kill its nodes.

Running more at once showed three tests that assumed too much. One waited for 300 answers from a lying replica, of which about one had anything to lie about.
One asked for a refusal before a tip lease had ended, and one asked a node that had logged but did not yet listen. Each now waits for that condition.

## Two cores

The short command took 25 minutes. Every real-process test in it passed; two unit tests failed there as they did on any number of cores, and have been mended.
`LoadIT`, which had failed in 0.4.0, passed whole in two runs of two.

`ChaosIT`, which only `--all` runs, still breaks P3's 2 s there. When the fleet returns from a power loss, the client sends 5 s of backlog over 1,024 new
connections to each front. A profile showed both cores full, a tenth of a core for each query loop, and 0.2 ms for a new connection whether it is answered or
refused. That is 2 s, so no deadline can help. The coordinator nodes took a quarter of the two cores, with no hot spot.

| Tried | Slowest refusal |
| --- | --- |
| The code as it was | 2.9 s, and 2.0 s with only the power loss |
| [Deadlines from a request's arrival](prompt-refusals.md), on a busier machine | 2.6 to 3.5 s |
| Those, with an ahead-of-time cache for every role | 2.7 s |
| The code of 0.5.0, at a load average of 110 to 270 | 3.5 s. The fleet also took 34 s to serve again, where the limit is 30 s; no tip was lost |

Its run with a hung disk fails on two cores too, with waits of 2 to 3 s from the start. The tests' limits and load were left as they are. A cheaper refusal, made before a connection gets its objects, has not been tried.
