# What a query of old history costs a replica

**Outcome:** on small machines with a year of history, a call went from 770 to 375 µs of Java. Changes to searches at peers and to admission share in
that. The aim was 250. What is left is spread thinly, and packets now cost twice what Java does.

## The problem

45 one-core replicas over a computed year collapsed at the usual load. Earlier profiles had all history in memory and tens of thousands of calls a second. Here a replica had 300, so its code
stayed cold for minutes, and nearly half of the calls went to the archive.

## Changes

| Change | What it had cost, by the profile of those machines |
| --- | --- |
| Parts' filters and directories stay in memory, up to 200 MiB | A read for each run that a search visits, and often a trip to a thread because the file was cold or not open. Reading files was a tenth of Java's time |
| A missed page brings no others with it | Reads of 20 KB on average |
| Equal searches share one that is under way | A query that had asked an owner and then moved to a virtual thread asked again |
| Our own S3 signer, which a test holds against the SDK's | 3.7% of Java's time, at 129 reads a second. It is now 1.7% at 268 |
| Only runs in the archive get a virtual thread | About 1% |
| The event loop times small HTTP exchanges | Two wake-ups of the JDK's timer thread for each read, which was 3% of a replica on one machine |

The first five were measured together, and not alone. Eight replicas shared two cores of a busy machine, over a year of 100 KB blocks, and every other one had the changes. Each column is one run.

| For a call: before; after | Cold and overloaded | Warm |
| --- | --- | --- |
| The loop, virtual threads and the HTTP client, µs | 1,900; 1,245 | 966; 872 |
| The optimising compiler, µs | 213; 273 | 919; 604 |
| Reads of files | 13.1; 4.9 | 12.8; 6.0 |
| Searches at peers | 0.97; 0.80 | 0.73; 0.74 |

We had expected more from sharing searches. It helps mainly while caches are cold, when a query needs several owners.

[An earlier trial](cold-reads.md#the-cost-of-a-warm-read) had dropped filters in memory, since they saved 2 to 7%. But there every page was cached and every file open.
They were first kept on the heap. Beside those read from the archive, that left 520 to 600 MB live, of 1 GB, and full collections took 230 ms. So both moved off it. A shared arena would have been safer than `malloc`, but closing one
waits for every runnable thread, and an eviction deletes hundreds of parts.

## Fewer bytes from the disk

A full replica still read its disk 500 times a second, and 9 MB. The kernel takes a miss beside a cached page for a scan, and reads ahead. A look-up that may wait now first names its exact range.
Three rounds of 1,000 random reads of 3,600 bytes, in a cold file of 40 MB, fetched 8.1, 10.1 and 12.7 KB each before, and 7.1, 5.9 and 4.7 after.

Not measured alone: a key's pages in a run are read together, up to 16 KiB, where a second page took a second read. And a page of history no longer opens a block's file for each of its items, which was 0.8% of Java's time.

## Training

`tipfleet train` ran only direct queries of recent blocks, so the JVM had no profile of links, peers, S3 or sealing. We recorded a cache on the fleet above, and restarted all eight replicas under load.

| µs for a call, with the quick compiler | No cache | That cache |
| --- | --- | --- |
| In the first 15 s, when gateways gave the trained ones 2.4 times the calls | 5,100 | 1,580 |
| In the next 25 s | 1,530 | 920 |
| In the next 30 s | 1,180 | 970 |

The computed archive is not in a release. So training now makes a young history that outgrows two disks of 40 MB, in a local bucket. That gave the watched replica 10,000 reads of the archive
and 1,600 searches at its peer, but no base.

Replicas also got the gateway's options against traps. In the same run they changed a call's cost by less than the noise. After a zone's loss, nine replicas' compilers had gone from 80 to 740 ms a second, and with the options
they stayed at 50 to 320, in one run each.

## Not done

| Idea | Why not |
| --- | --- |
| Run waiting queries as coroutines on the event loop, so that each runs once and changes no thread | It needs the JDK's internals, and any read of a disk would stop the loop. By calculation it saves 4% of a core |
| Write to S3 from the query's thread | It works only without TLS |
| Read 2 KiB of a block's file and not 8 | Many of Ethereum's transactions would need a second round trip |
| Keep blocks and scrubs out of the page cache | The window is needed there, and old keys are uniform, so one page of a part is as useful as another |
| Cheaper cutting | It is 2.5% of a core, and no step of it is over a quarter of that |
