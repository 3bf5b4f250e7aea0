# Suspended queries

**Outcome:** a cheap query waits only by stopping, and running again on its loop. What it lacks goes to the gateway that sent it. Over a computed archive, a replica's reads of the archive fell from 0.39 a call to none,
its context switches from 5.5 to 2.5, and its query threads' time by a quarter to two fifths. No route of the standard mix takes more than about one round at its owner.

## The problem

A one-core replica that answered only from its own disk carried three times the rate of one with a year of history. A query of old history could start six times: on the loop, after its turn in a queue,
after an owner's reply, and in three pools. Exceptions and two scoped values steered it, and every hand-off woke a thread on cold caches.

A prototype had shown that no single change helps, since any one wait sends the query to a thread. The archive and owners on the loop gave 323 µs against 327, and the disk on the loop 317. Both together gave 262.

## The design

A read that lacks something notes a `Need` in the query's `QueryReads`, and throws. Independent reads go on first, so all their needs make one round. The call keeps its snapshot, its sealed height and its results.

| Question | Options | Choice |
| --- | --- | --- |
| How does a query wait? | A virtual thread for each; callbacks through every read; stop and run again | Run again. Queries have no effects, and were already repeated for costly calls. Throwing is 3% of the query thread |
| How large is a need? | One plan of owners, runs and a base, which the gateway walks; or one step | One step. The walk stays in one place, and a search at owners carries no list of runs. Steps that may be wanted go in the same round |
| Who decides whether owners are worth asking? | The gateway; the replica | The replica, which knows whether its disk is outgrown. The gateway decides whom |
| How does a costly call wait? | Run it all again for each round; or only the step that stopped | The step. It may read 128 MiB, so it forgets its results beyond 4 MiB between steps |
| A long JSON-RPC batch? | Wait on its reader's thread; or stop there too | Stop. Four batches would otherwise hold every reader while the archive hangs |
| A cold page? | A thread; `io_uring`; try again after a millisecond | Try again, for up to 84 ms. `io_uring` was not built. A missed read starts the disk only on some kernels, so `posix_fadvise` follows it |

A stream's turn ends after 300 ms of waiting. On a repeated run that would have ended it at its first step, and lost all that it had waited for. So the time counts only beyond the step where the last run stopped.

## Measurements

Eight replicas with 700 MB disks and one gateway served 74 computed days of 250 KB blocks, at 25 ms a read. Runs left the page cache every 6 s. All of it shared four cores of a busy machine, with 50 to 230 calls a second for each
replica, and the compiler was still at work. **So trust the counts, and take the times as rough.** Each route ran once for each build, for 9 s, and the mix twice. No answer was wrong.

| For each call | 0.8.0: archive reads; searches | Needs; rounds | Switches, 0.8.0 and now | µs, 0.8.0 and now |
| --- | --- | --- | --- | --- |
| Recent transaction | 0.005; 0.006 | 0.005; 0.005 | 1.5, 1.4 | 160, 140 |
| Absent transaction | 0.86; 0.02 | 0.87; 0.87 | 9.1, 3.9 | 774, 477 |
| Old transaction | 1.99; 0.77 | 1.06; 1.06 | 19.1, 6.2 | 1,449, 798 |
| Balance | 0; 0.004 | 0; 0 | 2.4, 1.8 | 241, 213 |
| 20 balances | 0; 0.009 | 0; 0 | 7.4, 3.1 | 731, 661 |
| History | 0.77; 0.19 | 1.39; 0.70 | 9.4, 4.1 | 1,325, 1,112 |
| Old or absent block | 0; 0.73 | 0.72; 0.72 | 4.3, 2.7 | 361, 325 |
| **The mix** | 0.39; 0.15 | 0.42; 0.32 | 5.6 and 5.4, 2.2 and 2.6 | 610 and 465, 365 and 344 |

Times and switches are those of the threads that run queries, and include an owner's part. The new link and gateway are in them too. The gateway's time for a call of the mix rose from 170 µs to 280.
Calls that took a thread for the disk fell from 0.41 to none, and 0.46 are suspended for it.

With the last row of the next table, a call of the mix has 0.345 needs:

| Need | For each call |
| --- | --- |
| The base of transactions | 0.196 |
| The base of histories | 0.088 |
| An old header, for a block's own route | 0.028 |
| Bytes of a block | 0.016 |
| Owners of histories and transactions. About one a second for each replica asks whether they have the base by now | 0.016 |

On 45 real replicas with 50 million accounts, balances added 0.03, since no disk has them all.

| Change, in their order | Gain |
| --- | --- |
| A history's second list, of derived parties, is asked with the first | Rounds for a history: from about two to one, where it lacks anything. The build without it also had the bug below, so that is counted from its needs |
| A base is asked with the runs above it | From 3 rounds to 2 for a transaction, and to 1 for a quiet account's history, in a test with nothing on the disk. Histories on outgrown disks had taken 5.5. It wastes a read when those runs settle the search |
| A repeated run skips the window | Not measured alone. The window's filters were 8% of a real replica's query thread, with about two runs a call |
| A base of one part is kept on every disk | Needs: from 0.42 to 0.345. That base is the empty one of events, so a ledger with logs gains nothing |

The table of headers was measured only in the prototype, where it took 262 µs to 239. It fills as queries look headers up. The prototype's thread that filled it was left out.

Over a young ledger nothing changed beyond the noise. One replica on its own core was asked directly, at 12,000 requests/s with 1 MB blocks every 0.5 s, beside a test suite. In three alternating runs,
its query threads took 44, 38 and 38 µs a call with 0.8.0, and 39, 34 and 43 now.

## Wrong guesses

- **That a count of suspended calls could replace the adaptive limit.** It does where gateways meet the needs. A replica that meets its own does most of that work after the call has left its link's window. A surge then had 219 timely
  answers a second, and did not end. `OwnRounds` limits those rounds, which gave 2,659.
- **That a digest names a block.** The computed archive's blocks share one, so cached bytes of one were given for another. Their checksums failed, and 1 request in 2,000 was refused for good. Bytes are now kept under the whole block.
- **That one step of the profile would stand out.** Reading files is 11 to 17% of the query thread, mostly starting the disk. Nothing else but the link's system calls and the filters is over 3%.

An old bug showed on the way. A page of a history that ran out of time names no block, but the cache of pages took it, and would serve it under the tip's name. It now takes only answers that name one.

## What is left

- An absent hash waits for the disk, and only then asks the base. Asking both at once would save a run in a fifth of all calls. But 4 to 6% of recent look-ups wait for the disk too, and they would wait 25 ms for nothing.
- A call that is not at its key's owner takes a round more.
- A new fleet that met 1,500 requests/s at once, on those four cores, failed requests in its first 10 to 20 s, mostly for needs that the gateway refused. Four to 72 failed after the warm-up, and 1,298 beside a test suite. With 0.8.0 none did, in one run.
- Queries no longer halve their reads while sealing is behind. The archive's client has one limit, for which sealing does not wait.
