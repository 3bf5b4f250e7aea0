# A zone's return

## The problem

400 one-core replicas at 240,000 requests/s [carried the loss of a zone, and collapsed 20 s after it returned](where-the-time-goes.md#at-120000-and-240000-requestss).
We had that run's counters for each period, the clients' records for each second, and the logs of the run before it on the same fleet.

## What happened

The zone was paused from second 55 to 94.

| Seconds | p99, ms | Cause | How we know |
| --- | --- | --- | --- |
| 60 to 93 | 150 to 230 | | |
| 94 to 108 | 190 to 420 | Each returning replica fetched its 20 missed blocks by itself: from survivors and from each other. The archive, which it asks first, had probably counted as slow under 532 downloads at once | Other zones sent it 39 GB, and nearly all of its blocks came through the relay |
| 109 to 113 | 350 to 580 | Block 256 completed a segment, and all replicas began to cut it | The tip's time |
| About 114 | 1,200, then failures | All 400 took up the catalog of the segment before, which had been complete since second 45. Each read abandoned blocks back, the returning ones downloaded 24 GB of runs, and every page of history began to search an empty run of `EVENTS` at an owner | Those searches went from none to one a page. Counting back from their total gives the second, within about three. The archive's hosts went from 34 to 103 MB/s |
| 118 | | A fork, after the collapse | |

The clients' second attempts kept it down. The returning replicas answered one call a second in all that time, so the survivors never got relief. Three faults kept them out:

1. **They throttled each other.** A replica that had once served sent old blocks only in its idle time, and at least 2.6 MB/s. One that catches up has no idle time. Five fellows make 13 MB/s, and we measured 13.6.
2. **They chased the ledger.** A replica fetched unsettled blocks only while it lacked no settled one, and dropped those downloads when the next tip settled another. The logs show "caught up: 1 settled blocks" again and again.
3. **The first to serve forwarded for the whole zone.** Only serving replicas had places in the trees, so one replica got 132 children, and ten got 53 each. They were late and benched, and the next took over.
   In the run before, that went on for 30 s, and the tip waited up to 1.8 s for them.

## Wrong guesses

- The fork, and cells that were dealt again. Neither had a part.
- That calls had left their owners because of the return. The needs of blocks tripled in the same way in an overload with no fault.
- That a gateway's thread for the archive was full, at 86%. That figure is the sum of four threads.
- That a local fleet with only the quick compiler would show catching up. Its cores were full, and 20 s passed with no replica serving, before and after the change.

## What changed

| Change | Measured alone |
| --- | --- |
| While under two thirds of a zone serve, all of it forwards, until nine tenths serve | In the plan, at most 6 children for each replica in place of 132, and no change of parents meanwhile |
| Replicas that return together ask each other for old blocks. Each asks a survivor only after a random wait, and none asks the archive first | With real relays on loopback, 1 to 3 of 133 asked a survivor for a block, and 1 of 15 |
| A replica that is catching up sends at full speed | Not alone |
| It fetches unsettled blocks together with the settled ones | Not alone |
| When a quarter of a serving fleet returns, each downloads its shards at 10 MB/s, and what it needs to serve at 20 | Not measured. They took half of their idle time, which for 133 empty disks would be about 6 GB/s |
| A replica says when it lacks half of its shards, and gateways then prefer the other owners | Not measured. The survivors keep the calls that they carried, and the new zone takes what they are slow with |

The read-backs and the empty search were removed by other work.

On one machine, 14 replicas shared four cores, with 6 MB blocks and no queries, and one of two zones was paused. That is too small and too short of processor time to show much. Each row is one run.

| Pause | 0.8.0: until all serve; bytes between zones | Now |
| --- | --- | --- |
| 26 s | 2.7 s; 517 MB | 2.7 s; 482 MB |
| 44 s | 8.7 s; 767 MB | 7.8 s; 523 MB |

## Empty disks on real hosts

The first three changes, and the fetching of unsettled blocks, then ran on 45 real replicas at the peak, on very noisy hosts. No request failed in either return.
After a pause of 50 s, the zone held the newest block after 17 s (half) and 27 s (all), and the p99 did not rise beyond its first second. That is slower than the 10 to 12 s of an earlier run on quieter hosts, so it shows no gain in time.

**With empty disks, none served in 80 s.** Sealing was 84 entries behind, so each needed about 100 blocks. A new process there takes in 30 to 50 MB/s with a full core, and most of that was wasted:

| Waste | How we know | Change |
| --- | --- | --- |
| It received and forwarded every new block, and kept none. It wanted only blocks from the tip on, and the tip passed each before it was whole | 0 to 4 pushed blocks were completed, of 38 | It goes on with all unsettled blocks, the newest first |
| It fetched 1.2 GB of balances and hashes first | Its runs at the end | While other owners answer, it needs only the headers |
| No block was whole within 3 s, so it began eight more, and after 4 s fetched from the archive too. The next catalog then made the unfinished ones needless | 16 downloads were open, and the count of settled blocks stood still for 35 s | Chunks count as progress. An abandoned block no longer holds up those behind it meanwhile |

These first ran on one machine, where seven wiped replicas served after 17 to 23 s, with 3 MB blocks. They cannot meet 30 s on such hosts while sealing is that late: 2 GB of blocks take 50 s or more.
That needs prompt sealing, or a replica that holds an old block by its index alone, as it does an offloaded one.

## Where an empty replica's 94 s went

With those changes, 15 of 45 real replicas returned with empty disks at the peak. The first served 55 s after the wipe, half after 94 s, and six not in 120 s.
Each took up the last catalog within 13 s, and then lacked 67 blocks, or 1.75 GB, while the ledger grew by 13 MB/s. Little was wasted: one that finished received 3.2 GB, for about 125 blocks.
So the time is 1.75 GB over the amount by which a replica outruns the ledger, and they took in only about 20 to 50 MB/s.

**They digested blocks with unoptimised code.** Only the optimising compiler uses the processor's SHA instructions.

| SHA-256 of chunks, on one core of our machine | MB/s |
| --- | --- |
| The quick compiler, while it profiles | 26 |
| The quick compiler | 60 to 85 |
| The optimising compiler | 600 to 1,100 |

That compiler runs at nice 10, and a replica that catches up has no idle time. In one profile of that period, SHA-256's plain Java took five times as long as its instructions.
The thirteen replicas that had a core to themselves fell into two groups:

| The optimising compiler's time in the first minute | Replicas | Seconds of hashing files for peers, and of taking blocks from the archive | Had all settled blocks after |
| --- | --- | --- | --- |
| 6.2 to 9.5 s | 7 | 0.2 to 1.8 | 52 to 81 s |
| 2.1 to 3.1 s | 6 | 7.1 to 11.6 | 72 s, 105 s, and four not at all |

The slow ones also fed the others. They turned to the archive when their downloads seemed stuck, which left the compiler still less.

A replica now digests 16 MB before it does anything else, and lowers the compiler only afterwards. That takes 0.1 to 0.3 s, and the rate had risen within the first 7 MB in all six starts.
We wiped one replica of two, and started it on one core with its ahead-of-time cache. It needed 460 MB of blocks, most of them from a folder archive, and the ledger stood still. The runs alternated.

| Seconds from the start until it serves | Without | With |
| --- | --- | --- |
| Alone on its core | 7.9, 7.2, 8.3 | 4.0, 3.9, 4.1 |
| Beside a busy loop | 11.5, 13.2, 12.0 | 5.7, 5.2, 4.9 |

The threads that take blocks in used 0.8 to 1.0 s, where they had used 4.4 to 6.5. **This has not run on real hosts, nor with a whole zone.**

### What is left

To serve in 30 s with that backlog, a replica must take in about 85 MB/s from its fifth second, and pass most of it on. The best one managed about 50, with the kernel's work on packets taking a quarter of these cores.
So we do not expect the warm-up alone to meet 30 s. The backlog must shrink too. It is 16 unsettled heights, 0 to 32 of an incomplete segment, and those that come while a segment is being sealed.

| Segment | From its last block's settling until it was sealed |
| --- | --- |
| A zone was returning from a pause, and the publisher shared its core with a busy loop | 85 s |
| A zone was away or empty | Up to 92 s, of which 13 s were spent waiting for the segment before |
| The next | Over 65 s, when the run ended |

A segment comes every 69 s, so sealing barely keeps up at the peak, although it takes only 4 to 6% of a core. Its steps come one after another:
1. Every owner cuts, which is 2 to 4 s of processor time. At a tenth of a core, with pauses while blocks arrive, that should take 30 to 40 s.
2. Only then does the one publisher read 800 MB back for the parity. That took about 2.3 s of its processor, and the code expects 32 s on a busy host.
3. It lists the parts, and waits 10 s or more for each owner's turn if any is missing.

No node logs these steps, so their shares are estimates. The publisher is known only from its threads' times.

| Next step, none of them built | Expected gain | What to watch |
| --- | --- | --- |
| Write the parity during the cut, on another thread or replica | Up to 30 s of sealing, or 0.4 GB | The publisher must still confirm it before the catalog |
| Scan more of a segment before it is complete, or cut at a fifth of a core | Up to 15 s, or 0.2 GB | All replicas cut at once, so the p99 pays |
| Hold a settled, archived block by its index alone, as an offloaded one is held | Only the 16 unsettled blocks, 0.4 GB, and the indexes would be left. That is about 15 s at 50 MB/s, whatever sealing does | It changes what "holds" rests on, so it needs the model. An index must be verified without the whole file, queries would read the archive meanwhile, and the replica could not cut its parts |
| A native SHA-256 from a library | No warm-up, and no copy of each chunk to the heap | A native library for each platform |

Only the third meets 30 s at every point of a segment, with slack. With instant sealing the backlog would still be 0.4 to 1.25 GB, or up to 39 s at 50 MB/s.

## Options that we left

| Option | Why not |
| --- | --- |
| One replica in 16 fetches each block, and the rest wait for a fixed time | Built first. In a zone of 15, a third of the blocks would have no fetcher, and then all would ask at once. Random waits that are seldom short need no count of the zone |
| Trees of their own for the replicas that do not serve | Each would change all its parents just when it begins to serve, and must be on time |
| Gateways stay unready until their zone serves | Gateways' hosts were the fuller ones, and a survivor's packets on links did not rise when they came back |
| Downloads that slow down when the archive does | By then the queries are slow too |

## What each second's p99 follows

On 45 real replicas at the peak, it was 100 to 130 ms in most seconds.

| Seconds | p99, ms | With |
| --- | --- | --- |
| Four, around a fork of six blocks | 176 to 270 | **Full collections on 35 of the 45 replicas,** of 0.3 s each |
| Three, around a fork of five at the usual load, with no collections | 125 to 139, from 93 | The burst itself |
| One | 180 | Probably a new catalog |
| The first of the loss; of the return | 266; 200 | |

Every replica looked at its heap each 30 s from its start, and the peak had grown all heaps at once. The intervals are now random, from 30 to 180 s. That has not run on real hosts.

Tip lag was not improved. Under load, the leader's account of a slow tip had 500 to 800 ms until the first copies, and 100 to 290 ms for the record, which takes about four requests to the archive in a row.
Overlapping those changes the rules of recovery, so it needs the model checker first.
