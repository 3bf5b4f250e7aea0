# Design review

One reader, who wrote none of the code, went through every package that a node runs, and through `fleet` and `follow`.
The tools that test them (`load`, `model`, `check`, `chaos`, `synthetic`, `bench`) were not read. No path to a wrong
answer or a lost block was found. Most of the defects are ways to stop for good after a rare event.

## Defects

| What went wrong | Fix | Evidence |
| --- | --- | --- |
| **One lost file stopped the ledger.** The feed asks replicas about every new hash. A replica with any damaged or owed file answered 503, so once all lacked the same old block (or the only replica did), no block was ever accepted again. | The settled record answers, whatever has become of the file. | `LostFileIT` failed with `replicas_away` |
| **Posting a settled block restored nothing**, though posting a known block is meant to. | The feed offers its bytes to the replicas that are asking. | `LostFileIT` |
| **One failed `socket()` cut a node off for good.** Netty then returns a stand-in channel whose close future never completes, and the dialer waited on it. | A connect that fails at once is retried. | `DialerTest` failed |
| In the same state, making an HTTP client for the settled log threw an unchecked exception, which ends the process. | It is trouble to report, and is retried. | By reading |
| **64 old blocks that nobody had took every place for old blocks**, so the replica could never catch up again. | The most urgent 64 have the places. | `FetcherTest` |
| Each damaged file queued a plan that lists all damaged files, ahead of live imports. | Queued events share one plan. | By reading |
| JSON-RPC read 256 transactions before it checked its bound on bytes: up to a whole 256 MB block on each of four workers, in a 1 GB heap. | They are read one at a time. | By reading |
| Reopening the base showed it before it dropped the markers of merged blocks, so a settled file could be discarded. | One step, and discarding asks the base. | By reading |
| The importer's thread could be started by the merger, and inherit its nice level. | It starts first. | By reading |
| An error status from a coordinator ended `up`, and with it the fleet. | It counts as no answer. | By reading |

A wrong guess: the first fix for settled blocks skipped the offer when the spool still had the file, as for new blocks.
But the relay finds spooled files through the chain, which may have forgotten the block. The test caught it.

After the fixes, a running replica had its descriptor limit cut to 3 for 28 s, with a 5 s pause in it to break its links,
and then the feed had for 8 s. Both recovered without a restart.

## Tangles

- The relay could resume a partly written file, but no caller ever left one. It is gone (last in `4ac2455`).
- The coordinator's and the replica's hosts had the same timer. Both now use `node.DeadlineTimer`.
- `Snapshot` had each scan twice, and production and test fakes implemented different ones. One is now derived.
- Two `Downloads` and two `Shelf` classes lay on a block's way. The replica's is now `Fetcher`, the relay's `ShareOpener`.

## What the code assumes of its libraries

| Assumption | How it was checked | Holds |
| --- | --- | --- |
| MicroRaft 0.9 commits on a follower no further than the request's own entries, so an empty append cannot commit a stale suffix. | Source of `AppendEntriesRequestHandler` | Yes |
| It answers an append from index 0 with its commit index, and changes nothing, so a pulse is safe. | The same | Yes |
| It flushes the store after appending or truncating, and before it replies. | The same | Yes |
| A Netty channel from `Bootstrap.connect` always completes its close future. | `DialerTest` | **No** |
| A Netty listener goes on after `accept` fails for want of descriptors. | The run above | Yes |
| The JDK reports a lack of descriptors as a `FileSystemException`, which the store does not take for damage. | The run above | Yes |

The uses of RocksDB (snapshots across ingestion, an iterator's status, closing under readers) and of interruptible file
channels were read for their logic only, not against those libraries' sources.

## Left as it is

- A block that was never served, is found damaged, and is dropped by everyone before it has been fetched again stays on
  the damaged list until a restart. Meanwhile that replica does not return from the bench.
- A replica that is catching up may still have a long-dropped block that was never served. If the feed asks it, which it
  does only when fewer than four serve, posting that block again gets `tip` and not `fork_too_deep`.
- A first `up` that is killed between founding the coordinators and saving the credentials leaves a folder that holds no
  data and has to be deleted.
- Among the 60 largest repeats, those that remain are
  constructors, option lists and builders that share only their shape, and a few lines of test fakes.
