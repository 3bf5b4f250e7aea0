# A zone's loss on real machines

## The question

On real one-core hosts and a real network, does a year-old fleet keep a p99 of 300 ms while one of three zones falls silent at twice the usual load?

One machine cannot say. There, nine replicas under a processor quota share one page cache and one disk, packets cost little, and blocks have
500 KB. A real replica has 4 GiB of memory for a full disk of 8 GiB, imports 25 MB every 2 s, and merges runs on the core that answers.

The smallest fleet that answers it has 15 replicas in each zone, so that every zone has its own copy of shared history. It gets 450 requests/s for
each replica, as 400 do, and twice that at the peak. The computed year ends ten minutes before a merge of 2,048 blocks, so the disks are full when that merge begins.

The plan was rehearsed on one machine, with nine replicas and 100 KB blocks. The loss had a p99 of 289 ms there, and all five promises held.
