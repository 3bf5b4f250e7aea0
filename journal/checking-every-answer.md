# Checking every answer at full size

## The problem

A wait counts only if the answer was right, so the load client has to know the right answer to any query, at whatever
block the replica names, forks included. At full size the ledger adds 25 MB every 2 s: 7.5 GB in ten minutes. The
clients run on many hosts, each with as little as one core and 4 GiB.

## Options

| Option | Verdict |
| --- | --- |
| Check a sample, or compare replicas with each other | Not built. A bug in the block file or the store is the same on every replica, and a sample misses what only a fork's first milliseconds show. |
| Record every body and check afterwards | Not built. A history page is some 20 KB, so clients would write as fast as they read. |
| Ship the blocks to each client | Not built. It is the fleet's own bandwidth problem again, and 7.5 GB does not fit. |
| **Regenerate the ledger in each client, and keep only numbers** | Built. |

A payment is 24 bytes: an id, two account numbers, a value and a nonce. Its hash, addresses, fee and data are functions
of those numbers. The first word of each hash and address is a reversible scramble of its number, so the model needs no
hash table. Each account heads a list of the blocks that name it, on every branch; a query skips the blocks that are
not on its chain, which jump pointers decide in a few steps. So a fork undoes nothing and readers take no lock.

Measured in thread CPU time on a shared 32-core AMD EPYC virtual machine, whose load average was about 100:

| Full size: 59,943 payments, 53,365 changed accounts and a 25.5 MB file on average over 50 blocks | |
| --- | --- |
| Generate a block | 52 ms |
| Spell it out for publishing | 38 ms |
| Generate and index it in the model | 76 ms |
| Heap after 347 blocks, which is 624 s of ledger | 2.15 GB |

The price is memory that grows with the ledger's age, and a start that replays it. Dropping old blocks would fix the
first, but a fifth of the look-ups are over all history, and those are the ones that reach the base store.

## The settings live in the block hash

The first plan was to pass the seed and sizes to every client. One wrong flag would then make every answer "wrong", after
the machines were paid for. Five settings and a sequence number fit in 24 bytes, which leaves 8 for a checksum, so the
block hash carries them. `load` learns the ledger from its first answer, a publisher resumes from the fleet's head, and
any answer tells the client its block's order. That last point gave a check of P2 that needs no clock and costs one
comparison.

## Comparing bodies

Most of a body is hex, so the model writes the expected bytes, eight digits at a time, and compares arrays. Only if they
differ does it parse both, which keeps it independent of member order and names the first difference. Cursors and error
messages are holes in the expected text. The checker is itself tested against a plain scan of the blocks, and by
changing every byte of one body of each kind.

## What the client costs

The aim was 30,000 checked requests a second on one core. All figures are over loopback, against four real replicas
holding 20 full-size blocks, on the same machine.

| Client pinned to one core, which other jobs also used (load average 45 to 60) | User + kernel µs a request | Answered | Begun late | p50, p99 |
| --- | --- | --- | --- | --- |
| 20,000 requests/s | 16 + 24 | all | 22% | 0.9 ms, 50 ms |
| 30,000 requests/s | 10 + 22 | all | 13% | 0.4 ms, 49 ms |

So one core can check 30,000 a second, but it is then full, and its waits are its own. An earlier build managed only
12,000 of 30,000 on such a core. `load` starts a thread for each 15,000. No run had a quiet machine.

- **Wrong guess: parsing and checking would dominate.** `perf` put 59% of the client thread in the kernel, and 27% in
  one place, the unlock that ends waking the server's thread. `wrk` asking only for `/v1/tip` cost 34 µs a request on the
  same machine in the same minute. Of the Java samples, about 45% were the model's first touch of a row, and JSON hardly
  showed.
- Payments began as six arrays, so reading one cost up to six cache misses. They are now packed by row. Both
  side-by-side runs were spoiled by the machine's load, so the gain is not measured.
- G1 with huge pages used 23 µs of user time a request against ZGC's 26, side by side. But it paused for 5 to 16 ms
  every 1.2 s, which would be charged to the fleet as its p99. ZGC stays.
- Netty's default leak sampling showed up as stack traces in the profile, and is off.

Since a client can be the bottleneck, it counts the requests that it began over 1 ms late, and every report shows that
count. It is how the runs on the busy machine were known to be worthless: a client thread there spent 4.5 s waiting for
a core for every 1.7 s that it ran.

## Two ways in which the open loop was not open

- **A cap of 64 connections a replica.** With the leader 200 ms away, confirmed reads took half a second, the cap held
  the client to about 460 requests a second, and requests failed unsent. The cap is now 1,024.
- **First in, first out.** In an overload every request left the client's queue just before its deadline. One run
  reported 291 answers a second out of 20,000. A queue that is half a deadline long is now served newest first.

## The publisher

Its first form guessed that the feed had lost its disk whenever the tip stood still, and posted everything again with a
doubling pause (00a3675). With the tip held on purpose, that is up to 64 full blocks each time. The feed now lists the
blocks that it lacks, and the publisher posts those alone.

## Making the client cheaper

On real machines a four-core client was 40% busy at 9,400 requests/s, and a million requests/s would need too many of them. A
profile at 14,000 requests/s, with the record on, showed the kernel's sending at 24%, the model at 12%, Netty's HTTP decoder at
12% before its aggregator, first touches of fresh heap pages at 9%, and each right answer being parsed a second time for the record.

One thread offered more than it can send, one run each, on a machine shared at a load of 23:

| | µs a request |
| --- | --- |
| Before (`72ca673`) | 42 |
| Headers read in place, right answers not parsed again, a young collection every second (**chosen**, `6ca61f2`) | 26 |
| The same with the serial collector and huge pages | 26 |

The aim was half, and this misses it. Of what is left, 46% is the kernel and 13% the model's cache misses. Pipelining would cut
the first, but would also make each request cheaper for the replica than a real client's.

Our first comparison, at a fixed 20,000 requests/s, gave 44 µs for both. A thread with time to spare spends it on sleeping and
waking for each request, so its share of a core says little about how much more it could do.
