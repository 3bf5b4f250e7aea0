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

RocksDB 11.8.1 was then read at its tag.

| Assumption | Source | Holds |
| --- | --- | --- |
| A snapshot does not see a later ingestion, even into an empty database. | `external_sst_file_ingestion_job.cc` forces a new sequence number while any snapshot exists; it is published after the manifest is written. | Yes |
| An ingestion is durable when it returns. | The same syncs the file and its folder, and `version_set.cc` the manifest. `StorePowerLossIT` agrees. | Yes |
| A failed one leaves nothing, or damage that we notice. | It deletes its link even if the manifest may name it. The next open then finds a table missing, and we rebuild. | Yes |
| Reads check checksums, and an iterator that meets damage shows no older entry instead. | `verify_checksums` is on by default; `MergingIterator::Valid` needs a good status. | Yes |
| A pooled iterator is usable after an error. | `Seek` clears the status, but a table that could not be opened is an error iterator for good (`table_cache.cc`). One moment without descriptors would have failed history pages until the next merge. | **No.** It is now closed, and `StoreDamageTest` fails otherwise. |
| Readers never delete files. | Whoever lets go of a compacted table last deletes it, which can be a query. | **No.** `avoid_unnecessary_blocking_io` is now set. |
| Only our rule starts compactions. | `column_family.cc` gives universal compaction a full rewrite every 30 days, from two settings. A fleet that started together would do it together. | **No.** Both are now 0. |
| A full disk during a compaction loses nothing. | `error_handler.cc` makes it a soft error. After a hard one, ingestion returns that error and we reopen. | Yes |
| Closing is safe under readers. | The Java binding frees at once and checks nothing. Our lock around every native call is what makes it so. | Yes |

An interrupt closes a file channel for all of its readers, who open it again; `BlockStoreTest` shows that, and the JDK's
source was not read. But a read after the store had closed also opened it again, and leaked the descriptor. It now fails.

## Mended later

| What went wrong | Fix | Evidence |
| --- | --- | --- |
| A damaged block that everyone had dropped stayed wanted, and kept its replica on the bench until a restart. | It is discarded if the plan would discard it undamaged. Deleting every damaged unsettled file at once is simpler, but could take the last copy of a served block after one passing read error. | `DroppedBlockTest` |
| A replica that was catching up vouched for a long-dropped block, and the feed answered `tip`. | Until it has caught up it vouches only for settled blocks. | `DroppedBlockTest` |
| A first `up` that was killed while founding left a folder that had to be deleted. | The credentials are a draft until founding is complete, and a draft lets `up` start over. Lost credentials never do. | `FoundingIT` |
| The demo's 1 GB counted for each run of `up`. | It counts the blocks that the fleet has. | `PublisherTest` |

## Second review

Another reader, again not the author, read every package that a node runs, and `check`, `fleet` and `follow`, as of 0.1.0. Again no
path to a wrong answer or a lost block was found.

| What went wrong | Fix | Evidence |
| --- | --- | --- |
| **A feed that outlived a restore of the coordinators refused every block for good**, if their term and chain were both older than its own. | It [asks that leader to commit something](feed.md#coordinators-that-go-back). | `FeedNodeTest` failed |
| **Under TLS, each HTTP connection waited for a reverse DNS look-up**, inside the JDK's server. The final check found it. | The process makes none. | `ForwardResolverTest` failed |
| The checker set a replica's whole log aside after any clock step and any restart. | Only a process that started under the step loses its say, over the blocks of its life. Fault logs say when a clock is right again. | `HeldBlocksTest` |
| Fault runs reset a node's stepped clock whenever they started it, so none had ever started with the wrong time. | It stays wrong. | A scripted run: one process's 171 lines were an hour early, and all five logs were used |
| An I/O error just after an ingestion would have merged its blocks again, repeating items in histories. | The base refuses such a batch, which ends the process. | By reading |
| `RaftMember` routed messages, recovered, and helped others recover. | The last two are `Participation` and `Witness`. | The Raft tests, unchanged |

The first test for the RocksDB iterator failed with the fix as well as without: opening the store had already opened
every table. It now opens the base alone.

| Assumption | How it was checked | Holds |
| --- | --- | --- |
| Netty's event loops have buffer caches of their own. | `AdaptivePoolingAllocator`, in 4.2.7, gives them only to its own thread class, and ours are plain threads. | **No.** Its class saved 70 ns for a request's two buffers, so ours stay. |
| A MicroRaft handover always ends, so proposals go on if the heir never stands. | `TransferLeadershipTask`, after the 0.8 tag, fails it after ten heartbeat periods. | Yes |
| Tables are opened after the base is, so a query can meet a failure to open one. | `version_builder.cc` opens 16 at most. | Yes |

## Third review

A third reader took what had come since 0.1.0: [restored logs](restored-logs.md), and the query port's split and [overload control](overload.md).
There were three ways to a wrong answer after a restore. Every fix has a test that failed without it.

| What went wrong | Fix | Test |
| --- | --- | --- |
| **A replica answered from a lost tip.** It ran on, paused or cut off, while restored coordinators went another way without it. Its gate kept the last snapshot by epoch, and the new history used that epoch again. This was in 0.1.0 too; the simulation has no gate. | The gate compares whole tips. | `BackupsIT` |
| **A drain in the backup excused a replica**, though it had been undone since and that replica had carried the tip on. The final check found it. | In doubt, only drains under the present leader count. Retired replicas must be drained again. | `OldDisksTest` |
| **Replicas that joined after the backup were not awaited** if no older one had heard of them, though the feed had. This was documented, and the final check reproduced it. | A leader in doubt [waits for the feed's count](restored-logs.md#options). | `OldDisksTest`, `RestoreTrial` |
| **One backup of a lost history ended both healthy coordinators.** After a restore, terms were used again, so that log looked the best and did not match theirs. The final check found it. | Copies yield to a majority of originals, which needs no clock. And a doubt takes its term from the date, for when most are such copies; a fixed or random jump would let a node that restarts in a loop run out of terms. | `RecoveryTest` |
| A replica could take its lost tip for the outgoing one of a handover. | A whole copy of the chain makes it forget that tip. | `ReplicaSessionTest` |
| A grant that had lain in a paused replica's socket let it vouch for the next leader's log. | Contact counts from the renewal's sending. | `ReplicaSessionTest` |
| Each quorum round started the next, so a busy leader went on granting after its log fell in doubt. | The round is abandoned. | `RollCallTest` |
| `drain --undo` did not bring back the wait for a replica, and for a misspelt name it added one to wait for. | Both mended. | `RollCallTest` |
| A restarted replica said `name_in_use` for as long as the leader waited for others. | An announcement clears it. | `ReplicaSessionTest` |
| A rewrite whose sync took over a second made the log look backdated. | It is written to once more. | `DiskLogFileTest`, and a run with `strace` delaying each sync |
| A seal that was deleted after a failed rewrite failed every later one. | Another is made. | `DiskLogFileTest` |
| **A response that failed to render left its connection open**, if it was deferred or direct memory had run out. A pipelining client would have taken the next answer for it. Its buffer leaked. | The connection ends. | `LimitsTest` |

Netty was read at 4.2.7, and systemd for its `StateDirectory`.

| Assumption | Source | Holds |
| --- | --- | --- |
| A task runs only after every ready socket has been read, and a scheduled one only after the next look at them. | `SingleThreadIoEventLoop.run`; `runAllTasks` takes scheduled tasks once, at its start | Yes |
| A failure in a task reaches the connection's handler. | `safeExecute` only logs it | **No.** See above |
| A client's last requests are read before its end is reported. | `epollRdHupReady`, `epollInReady` | Yes, even with reading turned off, so only the socket's buffer bounds them |
| A failed write closes a channel that allows half closure. | `handleWriteError` | Yes, or `Outbox` does |
| systemd leaves the data files alone. | `path_chown_recursive` skips a folder whose owner and group are right | **No.** The install steps left the group as root, so the first start changed every file. They now set it |

With real processes, three coordinators and three replicas went from 0.1.0 to this code, back, and forward again, one node at a time.
Of 45,070 checked requests none failed or was wrong, and the longest waited 13 ms. Then one replica was killed for good. Killing all
coordinators, moving their folders, and `chown -R` on one at a time made no leader wait for it. `chown -R` on all at once did, until it was drained.

## Left as it is

- `chown -R` on most coordinators at once [cannot be told from a restore](restored-logs.md#options). Waiting is the safe mistake.
- `scripts/simulate forks 40000` fails seed 22050, with a standstill of 3.16 s. A stuck replica was benched 2.4 s after most held the block. A second
  straggler then took 1.55 s of its own grace on the fork. P4 allows that, but the trial allows it only if that replica is benched, and we have not loosened it.
- During a roll call, a new replica on an empty disk counts as one of those whose joining the log has lost, since a wiped one looks the same.
- A burst counts as a lasting crowd at once if not even a health check has come since the last crowd. Ending a crowd after a silence would
  also end it during a slow machine's wait for the gate.
- The feed's first JSON block can take over 2 s on one core: see [feed.md](feed.md#time).
- A process that starts with its clock a few seconds behind can date its first line, about a block from before its start,
  too early. That makes the checker stricter by one replica's word, and never laxer.
- Among the 60 largest repeats, those that remain are
  constructors, option lists and builders that share only their shape, and a few lines of test fakes.
