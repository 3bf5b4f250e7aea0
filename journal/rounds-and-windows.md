# Rounds of needs, and a full replica's windows

**Outcome:** a history no longer asks owners for empty runs or for bases that they mostly lack, and a call away from its owner takes one round in place of two.
In a true overload of real processes, 0.92 to 0.99 of the answers now come within 300 ms, where 0.25 to 0.35 did. The changes to rounds have not been timed alone.

## Where the rounds came from

These are the replicas' own counts in [the runs on real hosts](where-the-time-goes.md), for each call of that route. The fleet of 15 had disks too small for the unfolded runs.

| | 400 replicas, peak | 400, after a seal | 45, peak | 45, after a seal | 15, at 2,250 requests/s each |
| --- | --- | --- | --- | --- | --- |
| History: rounds | 0.91 | 1.70 | 0.89 | 1.12 | 1.63 |
| Its base, in the archive | 0.41 | 0.58 | 0.64 | 0.62 | 0.65 |
| Its owners | **0.48** | 0.67 | **0.23** | 0.21 | 0.25 |
| Owners of `EVENTS` | 0 | **0.62** | 0 | **0.55** | **0.95** |
| The base of `EVENTS` | 0 | 0 | 0 | 0 | **0.35** |
| Transaction: rounds | 0.38 | 0.59 | 0.36 | 0.34 | 0.52 |
| Its base | 0.35 | 0.42 | 0.33 | 0.32 | 0.35 |
| Its owners | 0.03 | **0.15** | 0.02 | 0.01 | **0.14** |

The second column is also an overload. A trip over a link took 6 ms in calm and 20 ms in the loss, so trips weigh as much as reads.

| Cause | Change |
| --- | --- |
| Among 400 replicas, spare room on the disks holds a part of the base of histories. One hit at any owner brought 16 more searches, of up to three owners in turn, mostly in other cells | A miss at a base counts as three hits, so owners are asked only while they have about three parts in four. With half, under 5% of searches ask. The archive gets the hits that this gives up: at 400 replicas at most a sixth more reads, by calculation |
| An account's key in `EVENTS` is a hash, so it has other owners than the account. A new segment's run has 32 parts, though on this ledger it is empty. A page asked for it twice, since the second search has another range | A run whose size in the catalog is that of empty parts is not searched. Owners are not asked for a base that this disk has, so both searches make one need |
| A full disk evicts the oldest run of a tier first, which was the empty base of `EVENTS` | A base of lists in one part ranks with the balances |
| A call away from its owner asked the owners, came back, and then asked for the base | The base's need rides with the owners'. The gateway starts both, and drops the read if the owners settle the search |

A later run on 45 real replicas had the first two changes. The needs of `EVENTS` were gone, and a history took 0.85 to 0.97 rounds outside overloads, also after seals. Its needs at owners stayed at 0.2 to 0.3,
so in that fleet the base is not their cause. We take them for runs that later owners have no room for, which the last change meets, but have not shown it. For 400 replicas the cause is inferred from counts and sizes.

We had guessed that the needs of `EVENTS` came with merges. They come with a seal, and end with the merge, whose run has one part.

## What is left of the tail

| Query | Trips to replicas | Reads in turn |
| --- | --- | --- |
| An absent transaction | 2 | 1 |
| An old transaction, 6% of the mix | 3, with its header's owner | 2 |
| A quiet account's first page | 2 | 1, or 2 while the gateway lacks the part's directory |
| Its third page | 3 or 4 | 3 to 5 |

- **The old transaction sets the p99.** Only a table of all headers at the gateway would save its middle trip. That is 1 GB a year for the blocks' names alone, so it was not built.
- The base of histories has 65,536 directories. At 300 such needs a second, a gateway has nine in ten after about eight minutes, so short runs mostly pay the second read.
- Reading the base of hashes beside the first pass would triple those reads, since two look-ups in three are recent.
- Equal reads under way are still not shared. A repeated call goes to another gateway, and the keys that reach the archive are the quiet ones. We did not count them.
- **A ledger with logs still pays for `EVENTS`** in every page: a round at other owners, and then its base, whose heads have only 8 entries. The cure is an index of derived parties under the account's own address.
  It would be at the page's owner, and far smaller. It needs a new format and a backfill.

## A full replica's windows

The rig of [the hub](one-hub.md#a-true-overload-with-real-processes) had two replicas with 0.15 of a core, packets of 125 µs and four gateways. Two calls in five read an archive 25 ms away. Clients offered 4,500 requests/s, and about 13,000 attempts.

Each link's frame took 130 to 180 ms, of which the replica held it for 6. So windows held three times their 50 ms. A replica measured its speed only while it had read a call and not yet settled it,
and most of a small host's time goes elsewhere: to packets, and to running calls again. The frames waited unread, which was also the silence of 150 ms that gateways saw.

| Five seconds each, in turns on one fleet | Answers a second | Share within 300 ms | Timely and still needed, a second | Gateways' retries a second |
| --- | --- | --- | --- | --- |
| Before | 3,760; 3,990; 4,010 | 0.30; 0.35; 0.25 | 1,070; 1,330; 950 | 1,015; 735; 879 |
| All time counts while a gateway says that calls wait for room | 3,340; 3,700; 3,140 | 0.96; 0.99; 0.92 | 3,190; 3,660; 2,840 | 36; 0; 58 |
| **All time counts while the host is full,** on a later fleet | 3,290; 2,910; 2,680 | 0.96; 0.97; 0.94 | 3,150; 2,810; 2,520 | 28; 18; 39 |

Smaller frames cost at least a tenth of the answers, and the last fleet also met a busier machine. Against the first row's 3,900 answers, its timely ones are 0.64 to 0.80 of capacity.
No reply took over 1.2 s, and the fleet was calm 8 s after the surge. In the first 4 s of a surge the share was 0.77, since a host counts as full only after 2 s.

The second row needed a flag in the link's format, and missed a cold replica whose overflow goes to others and so never waits. The simulation showed that, once it hid half of a call's time from the replica.
Windows of 20 ms without either rule gave only 0.55.

**Our wrong guess** was that calls whose needs are met had to go before new ones. They did already, within a frame, and the frames were the queue.

The simulation still lets a replica show that it is alive while a frame waits unread. Without that, 1.7% of calls left their cell in a surge, and with 90 gateways for a cell only 0.05 of capacity was timely.
The truth lies between, since a real loop reads its sockets every 3 ms unless the host's tunnel holds the packets. Real hosts should say which.

## A cold fleet

Eight replicas, a gateway, the computed archive and the client shared four cores, with no trained caches, and met 1,500 requests/s at once. **This is not fixed.**

| What was cold | Failed | Refusals |
| --- | --- | --- |
| All, in release 0.8.0 | 3,853 | `overloaded` |
| All, now | 3,905 and 3,665, within 10 s | Nine in ten `overloaded` |
| Nothing, after a rest of 6 s | none | |
| Only the gateway | 435, 677, 400 and 326, within 5 s | `history_unavailable` |
| The same, with 256 reads under way at least, in place of 32 | 328 and 446 | The same |

We had blamed the limit on reads, which starts low. The last two rows say that it matters little. The gateway's two loops for the archive ran or waited for a core all the time, in code that was not yet compiled,
and needs ran out of time in their queues. A trained cache is the next thing to measure.

## A store that was not full

In a zone's loss on 45 real replicas, with a log-normal archive and noisy hosts, four gateways refused 990 calls a second with `history_unavailable`. The store throttled nothing, and its hosts were mostly idle.
We first took the gateways' thread for the archive to be full. That figure was the sum of three threads, and the gateway that refused most had lost no time to its hypervisor. Later rounds were seldom refused, which is the mark of `ReadSchedule`'s rule for a full store.

That rule allowed 1.5 times the calm *mean* read. If hosts that stand still now and then hold the mean above that, the limit shrinks with no queue in the store, and each refusal keeps it full for another second.
A queue delays every read, so the rule now goes by the rise of the median.

| In the simulation | By the mean | By the median |
| --- | --- | --- |
| Calls refused 4 to 7 s after the store had room again, while a quarter of reads meet a pause of up to 300 ms | 91% | none |
| Useful reads in a true overload, over capacity, in 36 runs | 0.97 to 0.99 | 0.97 to 0.99 |
| Calm again after it | 8 to 11 s | 8 to 11 s |

The gateways do not report their reads' times, so this cause is inferred, and real hosts have yet to confirm the cure.

## A read's cost at the gateway

On real hosts the profile is flat: waking 14%, the schedule 7%, writing 6%, caches 6%, signing 5%. Waking those loops also took 6.5% of the hub, which is the fullest thread.
The needs and findings of one of the hub's turns now go to one loop together, and old headers are cached in a plain table. One gateway took turns with and without both, at 3,000 requests/s on a busy machine.

| For each read, on the archive's loops | Before | Now |
| --- | --- | --- |
| µs | 213; 208; 215 | 201; 180; 153 |
| Wake-ups | 1.77; 1.73; 1.72 | 1.40; 1.72; 1.34 |

Using the archive's warm connections in turn, and delaying their acknowledgements [as for clients](gateway-packets.md#acknowledgements), gained nothing on loopback: 1.3 packets out and 1.5 in for a read, against 1.4 and 1.4. It was not kept.

## A replica's query thread

Three real replicas' profiles are flat too: reading files 16%, writing to links 14%, searches for others 8%, filters 9%, and throwing 3%. Making lambdas took 8%.
Nearly a third of that was one lambda for each run that a search visits, which is now a record. We did not time that change.

## What was not merged

`OwnRounds` and `ReadSchedule` both refuse new calls, for different causes. The first guards a busy core, also against searches at peers, and the second a full store.
A read that is slow because its own host is busy says nothing of the store, so one limit would have to tell the two apart again.
