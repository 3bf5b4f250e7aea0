# A replica that seemed never to recover from overload

**Outcome:** it had recovered, but was benched and on probation, and the benchmark's clients have no other replica to ask. Nothing was changed.

## The problem

In one of three runs of `tipfleet bench`, the replica on one core was overloaded at 20,000 requests/s. Then 51,000 to 106,000 requests failed at
every later step, down to 10,600 a second. Version 0.4.0 failed none. That run's logs were not kept, so the cause below is that of our reproductions.

## The cause

The search keeps two replicas and queries only the pinned one. The other is idle and has the whole machine. A replica that holds a block 0.4 s after
the other is benched, and a busy core with low-priority imports is often that late, above all with a fork. Each further benching within a minute
brings a longer [probation](stragglers.md): 4 s, then 8, 16 and 32. The core is mostly idle meanwhile, and requests fail once they have waited 5 s.
On its return the replica meets up to 5 s of waiting requests, which can make it late again. The benchmark sees tips only in that replica's answers,
so it reports a long or infinite tip lag while the fleet's tip is moving.

In 0.4.0 a block needed copies at two replicas to become the tip, so in a fleet of two the tip waited for the pinned one, which could not be benched for
lateness. Now a feed's copy counts, and the tip goes on without it. So the two versions' searches do not run under the same rule.

## Measurements

These are single runs of `bench --replicas 2 --duration 30s --warm-up 15s`, on a shared machine at a load of 30 to 80. To imitate a slower machine, a process
of high priority took a share of the pinned core. Some runs had fewer steps, but all cover the first minute after the restart.

| Build | Share taken | Each benching lasted | Failed requests |
| --- | --- | --- | --- |
| 0.5.0 | none | 0.8 and 4.3 s, the second at a fork | 5,100, with a tip lag of 6.7 s; none in the next three steps |
| 0.5.0 | 20% | 0.03, 4.9 and 8.2 s | none in the steps; the benchings fell in the unreported warm-up |
| 0.5.0 | 30% | 0.1, 4.1, 8.9 and 16.2 s | likewise |
| Queries held to 40% after 0.2 s of lateness, instead of 1 s | 30% | 0.1, 4.0, 8.3 and 16.1 s, and then until the run ended | 31,014 at 5,000 a second, with an infinite tip lag |
| No probation | 30% | 13 benchings, 2.9 s in all | none |
| The pinned replica alone in the fleet | 30% | never benched | none, and the tip lag stayed under 0.9 s |
| 0.4.0 | 30% and 50% | never benched | none |

## What it was not

- **Starved sealing or settling.** During the 16 s probation the replica held every block within 0.2 s of the other, a sealing included.
- **Eviction.** The folder reached 2.5 GB of a budget of 70, and nothing was read from the archive.
- **Queries that stay offloaded.** No reader thread used measurable time.
- **A full heap.** It never had to be collected for growth, and the collector took at most 50 ms in any 2 s.

## What is left

The rule that [holds queries to 40%](costly-calls.md) begins after 1 s, and the grace is 0.4 s, so it shortens a benching but cannot prevent one. Beginning sooner did not
help. It does not limit the thread that polls for direct queries either, which took up to a quarter of the core at the queries' priority.

Probation stays, since without it a slow machine flaps and holds the tip for a grace each time. Behind a gateway, other replicas take a benched one's requests. But in a small
fleet near its capacity that could overload them in turn, which we have not measured.

A search with the pinned replica alone makes the tip wait for it again, as in 0.4.0. That changes how the published figure is measured, so it should come with new runs.
