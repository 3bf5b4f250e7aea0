# The check of the features, the block's index and the returns, and what is left

Four models that wrote none of the code tested it for about 30 minutes each, on a busy machine, so none judged a deadline. Two more read the whole change. Each fix has a test that was seen to fail. No tester has seen the fixes.

| Find | Outcome |
| --- | --- |
| **A skipped deposit:** a library for event streams drops an id that has no data, so a watcher with no `after` reconnected too late | Fixed by the event `searched` |
| **Wrong:** posted accounts could get a body that was not JSON, or a 304 meant for other accounts | Fixed |
| **Wrong:** a token that returns a string had 32 decimals; a revert with no data had each node's words | Fixed |
| **Wrong:** one search had a list before `tipfleet index`, and an error that named the same block after it | The error names no block |
| **Wrong:** three cases of pipes into `publish`, two of them from that day's fix of another | [Fixed, and then simplified](bugs/publishing/silent-pipe-serves-dead-branch.md) |
| Two ways in which an import across the upgrade could not be repeated; a very dense old block ran a replica out of heap | Fixed |
| Six faults of quotas, the slow log and pruned nodes | Fixed |
| `SmallHostTest`'s expected failures had been deleted, though they still fail | Put back |

Of the 251 scripts of earlier bugs, 145 ran on `c4b956b0`, from copies that follow the new contract, and showed no regression. Of those, 142 passed, three of them only when run again with more time. One shows a stated limit, and two gave no verdict:
`history-headers-fill-budget` needs more time than it got, and `clients-gateway-drops-costly-call` now ends before its fault. Those about following a node, the coordinator, records, guards and overload did not run.

## Not tested by another model

Gateways' slots and several cells under load; the bucket's resent requests; damaged parity under the new rule for abandoned blocks; SHA-256's warm-up; and the release's caches, but for `ReleaseIT`.

## Left open

- A node that drops both a revert's reason and its data looks like an empty revert, so two unlike nodes can give two answers for one block. The manual states that as a limit.
- A resume from a slow archive can leave a stream silent for over 3 s, when the manual says to reconnect. It still makes progress.
- By reading only: an import that died between its decision and its catalog, and is repeated across the upgrade, needs its decision deleted. Machines of one shared import read the level each for itself.
- Some replicas that returned with empty disks were benched soon afterwards, for an unknown cause.
- On a very busy machine, one restore in `StoredFleetIT` outlasted its command: a founding took 15 s, and a rival then claimed the next generation.
- Quotas, the slow log and a trusted proxy cost a plain request 9% together, against a goal of 2%. Watchers of 100 accounts each hear after 0.44 to 0.77 s, against 0.5.

## To simplify

The serving path grew by about 4,000 lines, mostly for the features, and nothing of size was deleted.

- `StreamPublisher` and `ForkReporter` tell a replay from a return through six fields. They need one pure state machine, and a model.
- `SharedTurns` and `Crowd` both share streams' turns, and `Dispatcher` drains in two ways.
- `ChainView` has three flags for whether an error may name its block. `Refiller` and `HistoryJobs` spread one rule of pacing over four.
- `Bill` parses a batch on the event loop, and two threads change its `laterCost` with no lock.
- `HeapLimit` polls and calls the collector. `OwnRounds` still repeats the admission of `ReadSchedule`.
- `ClientConnection`, `ChainSnapshot` and `BlockStore` have over 500 lines each.
