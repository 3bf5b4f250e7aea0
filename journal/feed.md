# The feed

Any number of feeds take posts, keep no state but their files, and wait for neither a replica nor the archive.

## Knowing old blocks without keeping state

Posting any known block again must give 202, and a known hash with other content must be refused, even at a new height.
The coordinator remembers only its tree and the last 64 settled blocks, and the feed may be wiped at any time.

| Option | Cost |
| --- | --- |
| An index at the feed | It grows by 43,200 entries a day, and a wiped feed must read all of it before it takes a block. |
| Ask replicas about every hash that the chain does not know (0.4.0) | No publishing while the feed's four sinks are away. With the feed cut from 7 of 8 replicas, the tip stood until the cut healed. |
| Ask the archive, and replicas in its place, for at most 250 ms (chosen) | A reused ancient hash is taken if it is posted while nobody answers. |

0.4.0 gave 503 rather than guess. That guarded against a publisher's bug, which no promise covers, by breaking P4 under a
partition, which one does. Only a block that hangs from nothing in the tree still waits for a replica, which alone knows
whether it was abandoned.

## Several feeds

The log already decided every post, so a second feed needed no agreement of its own. What was missing was knowledge of
who is alive. A twin under one name displaced the first feed's subscription without telling it; the first then went on
accepting posts on a frozen chain, and deleted their only copies 20 s later.

One heartbeat, answered by the leader, now does five jobs. It keeps a name with its holder. It lists the feed's files, so only
live copies count. Its answer lists the blocks that no feed has. A missing answer makes the feed unready. And followers hear it
too, so one takes over when only the leader is cut from the feed: 2.6 s, against 5.4 s when that waited for the link to close.

Deleting was turned round as well. A file used to go unless the chain named it; now it stays unless the archive has it or the
feed saw it lose. A stale chain can then cost only a needless upload.

| When to upload | |
| --- | --- |
| At registration | It would be a second copy sooner, but it shares the feed's link with the relay just when the tip waits, and leaves blocks that were never served in the archive for good. |
| When the block is chosen as the tip (chosen) | Until then the publisher has the second copy. |

Publishers hedge, since a feed whose machine has lost power closes no connection. With small blocks on one machine, the tip stood
still for 1.0 s when the feed in use was paused, and 0.14 s when it was killed (one run each).

## Small blocks

A follower that was catching up managed 26 blocks a second, and the feed took 17 ms of each: a request, a question to a replica,
two syncs and a commit, all in series. A branch of up to 33 small blocks now shares one request. Their files are synced side by
side, with one sync of the folder, and their registrations are sent together. Staging gave the form for free, since only the last
needs to become a tip.

`SmallBlocksBenchmark` posts chains of 990 into a fleet of two replicas, here on a host with a load of 35 to 50.

| | Quickest request | Blocks served a second |
| --- | --- | --- |
| One block to a request | 5 to 7 ms | 50 to 110 |
| 33 to a request | 26 to 29 ms in the three best runs, and 52 in the worst | 220 to 480 |

So the feed alone can just reach the goal of 1,000 a second, and **the fleet does not**. Each replica makes about seven syncs for
a block, and the feed may be only 64 blocks ahead. A post that is too far ahead now waits up to 400 ms for the tip, in place of a
429 and a pause; the best run with that gave 480 against 330, which is within this host's noise.

## Order: write, push, sync, register

A 202 promises a durable copy, so the file is synced before the coordinator hears of it. It is pushed to the replicas
meanwhile. The feed leaves every verdict but a conflict to the coordinator,
as its own copy of the chain can come from a deposed leader. The price is that a refused block is written and deleted.

A registration whose answer is lost may still commit, so a file that no chain has named is left alone for 20 s after a post or a
restart.

## `?wait=tip` answered too early

The first version answered when the tip's log entry committed. The fork test with real processes failed on its second
block: under leases the entry commits before the handover, and a read sent after the 202 still named the old tip. The feed
first waited the longest possible lead, 250 ms. Now the leader says when a poll has proved the tip.

An abandoned block gets 202 with `"status": "abandoned"`, since the publisher's question is whether it may drop the block.

## Memory

Bodies are parsed as they arrive, but the block, its indexes and its file are in memory together. A count of requests
bounds nothing when one can be 256 MB, so the feed budgets bytes, and refuses with 429 instead of queueing.

| Request | Peak resident memory, 3 GB heap |
| --- | --- |
| 255 MB of accounts, then 245 MB of transactions, G1 | 2.2 GB |
| The same, serial collector | 1.9 GB |
| One `ethereum` member of 252 MB, copied at each level of nesting and refused afterwards | 3.1 GB |
| The same, refused at 16 MiB while reading | No rise |

A binary account takes as few as 30 bytes against 80 in JSON, so binary bytes count three times.

## Time

The target was well under 2 s for a full-size JSON block. The host was shared (load 25 to 100), and it shows.

We expected parsing to dominate. For 37 MB of JSON it took 150 to 250 ms of CPU, and encoding took 430 to 900 ms, much of
it in sorting addresses through pointers. Sorting packed keys brought that to about 300 ms in the same harness.

We chose G1 for short pauses, with a small initial heap. On one core a block then cost 1.4 to 2.0 s of CPU, against 0.6 to
1.0 s with the serial collector and a large young generation. Later runs gave G1 the same young generation and could not
tell the two apart, so its size probably mattered more than the collector. Huge pages made no clear difference. Compiling
with C1 only cut the first block from 5 or 6 s of CPU to 3.3 s, and doubled the later ones.

On one pinned core, a post takes 0.9 s at the median once warm. **The first two after a start miss the target**, at 4.0 and
2.7 s, because the compiler shares the core.

In release 0.4.0 a request of about 250 MB, all accounts or all transactions, took 13 to 16 s on one core, and 1.9 GB resident at most.

We came back to that. Even with less inlining, the two compilers have 46% of the core in the first block, and the
interpreter 15%.

| Parsing and encoding alone, one core, one run each, s | First | Second | Fourth |
| --- | --- | --- | --- |
| As it was | 2.6 | 1.1 | 0.57 |
| Less inlining | 2.2 | 0.76 | 0.33 |
| Also huge pages, hex parsed in one pass through a table, and loops compiled later (chosen) | 1.6 | 0.64 | 0.35 |
| The same, but with C1 only | 1.4 | 0.64 | 0.61 |

The real feed kept less of it. With `bench/feed-json`, one run after the other, the first four posts took 2.6, 1.3, 1.7
and 0.9 s before, and 2.7, 1.1, 0.58 and 0.50 s after. **The first still misses.** A rehearsal on made-up blocks would hide
that only if the feed then stood idle: after a restart the publisher is already waiting, and the compiling has to be paid
for either way. We did not build one. The feed is level with a 2 s ledger again after the second block.

A third look found no cure that is worth its price. The host was busy (load 25 to 30), so these are medians of five
interleaved runs, and differences under 0.3 s in the first block mean nothing.

| Parsing and encoding alone, one core, s | First | Fourth |
| --- | --- | --- |
| As it is, in two series | 1.9, 2.1 | 0.47, 0.41 |
| Hex parsed in the parser's buffer, and no sorting of equal keys | 1.8 | 0.41 |
| Also loops compiled sooner, and the heap touched at the start | 1.9 | 0.34 |
| C2 for cryptography only | 1.2 | 0.55 |
| C1 only | 1.3 | 0.78 |

We had guessed that garbage was the cost, since one profile showed 29% in the kernel's zeroing of pages. It is the
compiling. C2 for cryptography only did not carry over to the real feed either: in two runs each, the first post took 2.4
and 2.0 s against 2.9 and 1.9 s, and the last three 0.7 to 1.0 s against 0.4 to 0.6 s. Every fork's burst would pay for one
block after a start. On two cores the first took 1.9 s twice. Nothing was changed.

## Coordinators that go back

A deposed leader's older chain would make the feed call blocks abandoned, and coordinators on old disks used to look the same.
0.4.0 told them apart by registering a block that is always refused, which only a real leader can commit. Terms now rise with
each generation, so the feed just waits 10 s before it follows a lower one.

## Bad input

Fuzzing found the JSON library's advice about its own options ("enable `JsonReadFeature...`") in our errors, and filtering
it by pattern kept missing cases. Syntax errors now give the field, line and column only. Of 45 variants of a block as
people and other programs might save it, 15 gave the same answer as the original and 30 were refused with the field or the
place named. None was accepted as something else.
