# The journal

Each entry records one design decision: the problem, the options that were tried with their numbers, the choice, and the guesses that
were wrong. An entry describes the code of its day, and is not kept up to date; [docs/](../docs) describes today's. Versions before
0.4.0 appear only here. P1 to P5 are [the promises](../docs/promises.md).

## Read these first

These ten explain the main design, and how it is checked.

| | Entry | It answers |
| --- | --- | --- |
| 1 | [Tip order](tip-order.md) | What does "never an older block" mean when the ledger forks? |
| 2 | [Polls](polls.md) | How does a read prove its tip without trusting a clock? |
| 3 | [Silence never moves the head](no-timer.md) | Why must a publisher say where a fork ends? |
| 4 | [Recovery](coordinator-recovery.md) | How does the coordinator come back from old or empty disks? |
| 5 | [Sharing history](sharing-history.md) | How do small disks serve a history that grows for ever? |
| 6 | [Pushing blocks](pushing-blocks.md) | How does a 25 MB block reach 400 replicas? |
| 7 | [Hedging](hedging.md) | Why does the fleet have a gateway of its own? |
| 8 | [Clocked links](clocked-links.md) | Why are packets the limit on small machines, and what rations them? |
| 9 | [Checking the promises](checking-the-promises.md) | How is a run shown to have kept them? |
| 10 | [The full size](the-full-size.md) | What happens on 500 real machines when a zone is lost? |

The rest of this page lists every entry by subject, and then [the bugs](#bugs).

**Replaced** marks a mechanism that is gone, and names the entry that took its place. In entries from before [tip leases](leases.md), a
"lease" is what the manual now calls a replica lease, which up to 0.4.0 also let a replica answer without asking anybody.

## Agreeing on the tip

| Entry | Outcome |
| --- | --- |
| [Silence never moves the head](no-timer.md) | No timer ends a fork. One that waits for 30 s makes the ledger lost. |
| [A return gives its own marks](marks-of-a-return.md) | The fleet remembers no marks of settled blocks, and asks for them. |
| [The end of a burst](end-of-a-burst.md) | Only a publisher's own silence ended a fork early. **Replaced** by [no timer](no-timer.md). |
| [What a fleet cannot know](what-a-fleet-cannot-know.md) | Why some cases of a lost ledger stay as they are. |
| [Tip order](tip-order.md) | Tips are ordered by the log and not by height, so one comparison rules out every ancestor and every former tip. Its wait for the rest of a fork is **replaced** by [whole branches](whole-branches.md). |
| [Polls](polls.md) | Every read proves its tip by polling the coordinator nodes, so no clock can cause an older answer. |
| [Replays and returns](replays-and-returns.md) | A pipe's known blocks move nothing and withdraw nothing. One that is off the head's branch is reported. |
| [The fast ledger](fast-ledger.md) | A record takes three round trips, a slow one is repeated, and publishers do not wait for each block. |
| [A record in one round trip](a-record-in-one-round-trip.md) | Reading ahead spoiled a backup, and listing the claims early trusted a clock, so both were **undone**. The relay's pace keeps tip lag above 0.7 s. |
| [Rewinds](rewinds.md) | A deep fork takes a frozen chain, a new generation, and hidden tips. An operator only permits it. |
| [The roster's tree](roster-tree.md) | In a large fleet the leader tells one replica in each zone, and replicas pass the roster on. |
| [Quick and merged polls](merged-polls.md) | A poll leaves at once, and many fronts poll through a few replicas. |
| [Tip leases](leases.md) | A gateway holds a short lease, and checks its clock against a replica's, so the usual read leaves the coordinator alone. On one machine the median wait halved; no gain in the p99 was shown. They [could give older answers](bugs/tip/frozen-host-older-answer.md), and are **replaced** by [quicker polls](merged-polls.md). |
| [Stragglers](stragglers.md) | The slowest 5% of replicas are benched after a short grace. Its fixed 200 ms is **replaced** by [a grace that follows the fleet](tip-lag-at-the-leader.md), and its probation by [a shorter one](benching-less.md). |
| [Benching less](benching-less.md) | Long probations kept over 1% of the fleet out and bought no lag. A late replica now returns as soon as it has caught up. |
| [The leader's share of tip lag](tip-lag-at-the-leader.md) | Choosing a tip while the last replicas finish hides the archive's write. |
| [Whole branches](whole-branches.md) | Staged blocks join the tree in one event, so the tip crosses a fork in one step. |
| [Bursts and returns](bursts-and-returns.md) | A fork that is no higher than the head waits for its next block, and a block that the ledger returns to gets a new order. Its timer is **replaced** by [none](no-timer.md). |
| [Two copies](two-copies.md) | A post is answered when a replica has the block too, or failing that the archive. |
| [Leased reads](leased-reads.md) | Of four ways to move the tip under read leases, a scheduled handover won. **Replaced** by [polls](polls.md). |
| [Lease against confirm](lease-against-confirm.md) | Leases hid elections from clients, and became the default of two read modes. Both are **replaced** by [polls](polls.md). |

## The coordinator and its recovery

| Entry | Outcome |
| --- | --- |
| [The Raft library](raft-library.md) | MicroRaft takes our threads, clock and store; the log file, timers and recovery are our own. |
| [Scale](coordinator-scale.md) | What broke, in order, as one leader was taken to thousands of replicas. Its work on the handover is **replaced** by [polls](polls.md). |
| [Recovery](coordinator-recovery.md) | One rule replaced five mechanisms: no node votes from its own disk, and a lost quorum returns as a new Raft group. |
| [An old site that lives beside a restore](a-live-old-site.md) | It cannot learn of the restore without the archive, and serves tips that the restored fleet lacks. It keeps their blocks, and says how to post them. |
| [Tips from replicas](tips-from-replicas.md) | A new leader waited for replicas, and adopted their chain. **Replaced** by [recovery](coordinator-recovery.md). |
| [Restored logs](restored-logs.md) | A node told a restored folder by its inode times. **Replaced** by [recovery](coordinator-recovery.md). |
| [Rolled-back volumes](rolled-back-volumes.md) | The feed vouched for the coordinator's log. **Replaced** by [recovery](coordinator-recovery.md). |
| [A quorum of replicas](quorum-of-replicas.md) | The tip waited until half of the replicas knew of it. **Replaced** by [recovery](coordinator-recovery.md). |

## Taking and spreading blocks

| Entry | Outcome |
| --- | --- |
| [The feed](feed.md) | Any number of feeds take posts, keep no state but their files, and wait for neither a replica nor the archive. |
| [Pushing blocks](pushing-blocks.md) | New blocks go down four striped trees at one pace, and a fork's repeated payments go as references. Its pace and starting point are **replaced** by [pushing while posting](pushing-while-posting.md). |
| [Pushing while posting](pushing-while-posting.md) | A block spreads from its first bytes, which pays for half the pace at the same tip lag. Overlapping a fork's posts lost. |
| [Spreading blocks](spreading-blocks.md) | A pull mesh beat trees in a simulator. It now only repairs, and is otherwise **replaced** by [pushing](pushing-blocks.md). |
| [Pacing blocks](pacing-blocks.md) | A hypervisor stops a small machine while a block arrives, and only pacing helps. Each replica's own pace is **replaced** by [the feed's](pushing-blocks.md). |
| [Cheaper blocks](cheaper-blocks.md) | Chunks travel in bursts, for a fifth fewer packets. Letting parity vouch for abandoned blocks could lose one, and was undone. It has what sealing costs an owner, and designs for cutting runs once. |
| [The early scan](early-scan.md) | Owners scan each block as it settles, since cutting once would double the archive's traffic. Fresh parity spares most read-backs. It has the profiles of a post and of `import`, which miss their goals. |
| [Encoding without keeping objects](encoding-without-objects.md) | A block is encoded in two thirds of the time, with the same bytes. A post and `import` still miss their goals. |

## Storage

| Entry | Outcome |
| --- | --- |
| [Deletions](deletions.md) | Each deletion and overwrite, with what proves it safe. A check may end as unknown. |
| [Starting states](starting-states.md) | An export marks every state, an import forgets none, and a block that could mean two things is refused. |
| [The import's manifest](import-manifest.md) | An import claims its archive first, and binds its input, with no conditional write. |
| [Ten million entries](ten-million-entries.md) | One key of that size stopped no route, job or other client. |
| [Counting again](counting-again.md) | A new index counts every kind of transfer, and keeps addresses with one point apart. |
| [The archive](archive.md) | One small object store, behind a marker that turns "empty" into "away", and a random id for each fleet. |
| [Parity in the archive](archive-parity.md) | One XOR object for each segment, and a spare for what has none, make any one object dispensable for 3% more room. |
| [Stores that are versioned, distant or busy](real-stores.md) | No routine listing may run out of live keys. Small blocks are read back side by side, and a refusal is not damage. |
| [One client of the bucket](bucket-client.md) | One window for each process falls when the store throttles. Calls are served or refused whole, and retries and hedges share a budget. |
| [Throttled runs](throttled-runs.md) | A few hot folders held down the window for all reads when most replicas died. Runs get a schedule of their own, but only while they are throttled. |
| [Sharing history](sharing-history.md) | Owners cut history into sorted runs and a catalog seals them, so a replica's disk is a bounded cache. Its choice of owners in a large fleet is **replaced** by [cells](churn.md). |
| [One class for an index](index-seam.md) | An index says what it takes from a block, and picks its rules from short lists. The window's entries are made on first use, and runs are read backward for rising order. |
| [The second catalog](catalog-2.md) | An index covers the heights of its runs, and unknown ones are carried along. It has the design for imports, retired runs and rewinds. |
| [Bases for old history](bases.md) | Each index keeps its runs, and gains one base that is derived from them. A run's name says where to read, so a hash takes one read and a list two. |
| [Sealed history after a rewind](truncated-runs.md) | Readers cut old catalogs themselves, and one cursor hides what a run has above the fork. |
| [Bulk import](bulk-import.md) | Machines make one plan from the blocks alone, and meet through notes in the archive. |
| [Binding the archive](binding-the-archive.md) | From feature level 3, a backup counts as away until a restore claims it, and only that claim judges old history. |
| [Imports do not guess at starting states](marked-imports.md) | A file's first block says whether a state begins there, as every block of an export does. |
| [The log hash](log-hash.md) | A sum, and not a chain of hashes, names a history. An upgraded fleet's replicas vote on its first value. |
| [Faults at the seam](seam-faults.md) | Pauses at any step found two ways to lose sight of history. A backup of a live archive holds off collection. |
| [Shared history on small machines](shared-history-on-small-machines.md) | The first version collapsed at its first eviction, for reasons that never showed on loopback. Three changes mended it. |
| [Many replicas leaving and coming](churn.md) | Ownerless shards had filled the archive, and replicas that returned fetched blocks twice. Cells, stand-ins and paced repair let 40 replicas lose 60% with no failed request, given seven copies. With two, some still fail. |
| [Disk room](disk-room.md) | One order of files and eviction on demand replaced five accounts of room. A simulation of the real importer and store stalled in 18 of 24 seeds before, and in none after. |
| [A computed archive](computed-archive.md) | Keys are solved for their points, so any page of five years of history is arithmetic, and a real fleet starts from it. |
| [Cold headers](cold-headers.md) | Requests failed when a zone returned empty, most likely because every test archive server computed its parts of old headers at once. It now prepares them. |
| [Folds at full size](full-size-folds.md) | They keep up on 240 replicas, whose disks now hold two copies of the unfolded runs. Peers are no longer asked for bases that they lack. |
| [Sharing disks by their size](sharing-by-size.md) | Large disks become history hosts with no option, balances are shared with no new format, and replicas merge in shifts. |
| [When history outgrows the disks](outgrown-disks.md) | Queries filled the archive and stopped the tip. Limiting searches was not enough, and limiting reads was. Scaled down, at 5.6 times the disks, answers stay right and the tip moves, but 6% of requests fail and merges fall behind. |
| [The second block file](block-file-2.md) | A full block went from 24.54 to 19.65 MB and gained transfers, at about the same cost. |
| [The first block file](block-file-and-store.md) | The feed indexes a block once, and every read checks its bytes. Its layout is **replaced** by [the second](block-file-2.md), and its base by [runs](sharing-history.md). |
| [The settled log](settled-log.md) | The coordinator numbers final blocks, and replicas keep the list. Rebuilding by replay is **replaced** by [starting from the archive](sharing-history.md). |
| [Merging into the base](base-merges-and-compaction.md) | RocksDB was tuned and kept, although a prototype of plain runs beat it. **Replaced** by [such runs](sharing-history.md). |
| [Level memory](level-memory.md) | Memory crept up through promoted indexes, caches and malloc arenas, each of which hid the next. Its RocksDB parts are **replaced** by [runs](sharing-history.md). |

## Serving

| Entry | Outcome |
| --- | --- |
| [Lag on links](lag-on-links.md) | Gateways steer each window by its lag, to under one call if need be, and links ping and resend by their number. An overload then ended by itself. **Replaced** by [clocked links](clocked-links.md). |
| [Clocked links](clocked-links.md) | A link has one frame on its way, and each frame books a slot of its replica. Needs and their results wait for those frames too. |
| [Meeting needs](meeting-needs.md) | A gateway fetches what its replicas lack, and they send nothing else. A full archive fed itself until new calls were turned away at once. |
| [Blocks go first](blocks-go-first.md) | Only the loop's sleep gives imports their time, and a fork's burst no longer limits gateways' calls. |
| [The cost of the fixes](cost-of-the-fixes.md) | In calm, waits and tip lag are as in 0.7.0. One core may answer a tenth less. |
| [The last check of 0.8.0](check-of-0.8.0.md) | A record of 201,991 answers under 73 faults broke no promise. New tests still found bugs. |
| [The query port](query-port.md) | One queue for each connection keeps answers in order, and none uses a decision older than its request. Its lease check is **replaced** by [polls](polls.md). |
| [Serving on one core](one-core-serving.md) | Direct JSON, a cache of pages and a tamed compiler took a request from 54 to 28 µs. |
| [A request on one core](a-request-on-one-core.md) | Prefetching a batch's look-ups took a quarter off them. The kernel is half of a direct request, and huge answers still delay small ones. |
| [A request beside nginx](beside-nginx.md) | Our own read, parser and write, and another collector, took a fifth to a third off a gateway's cost. The kernel alone nearly fills the target. |
| [A replica's look-ups](a-replicas-look-ups.md) | Copies of hot pages and one table of filters took up to a quarter off a call. With a parallel collector and the JVM's own traps, a call on eight cores costs half. |
| [Suspended queries](suspended-queries.md) | A query notes what it lacks, stops, and runs again on its loop. That halved a call's context switches, and took every read of the archive off the replica. |
| [Rounds and windows](rounds-and-windows.md) | Half of a history's rounds asked owners in vain. A full replica's windows held three times their work, since it did not count the time of packets. |
| [Reads in a row](reads-in-a-row.md) | An old transaction's third wait is for its header, and stays. Fewer parts warm a gateway sooner, and a longer median keeps a starved one from blaming the store. |
| [Cold reads](cold-reads.md) | The loop reads only the page cache. Handing each query that would wait to a thread is **replaced** by [suspending it](suspended-queries.md). |
| [The cost of old history](cost-of-old-history.md) | Filters in memory and a signer of our own took a tenth to a third off a call. Training must run what production runs. |
| [Sharing one core](sharing-one-core.md) | Imports run at a low priority, which shortens waits under load and costs some tip lag. |
| [Sealing on a full core](sealing-on-a-full-core.md) | At a low priority it got 1% of the core and stood still. It now has that of queries, and paces itself. |
| [Where waits come from](where-waits-come-from.md) | A block that arrives too fast stops every small replica at once, which no hedge hides. A slower push halved the p99. |
| [Starting on one core](starting-on-one-core.md) | A replica warmed up on a built-in ledger while it caught up, and an ahead-of-time cache shortens its start. The warm-up is **replaced** by [a slow start](starting-without-a-rehearsal.md). |
| [Starting without a rehearsal](starting-without-a-rehearsal.md) | Beside the gateway's slow start the warm-up gained nothing on small machines, and was deleted. [A short one](bugs/serving/cold-start-refuses-late.md), for restarts with no leader, was undone too. |
| [Overload](overload.md) | Under a lasting crowd a replica serves 64 connections at a time, and keeps most of its rate. That is **replaced** by [one rule](admission.md). |
| [Recovering from overload](recovering-from-overload.md) | The benchmark's one-core replica failed requests long after an overload because it was benched and on probation. That probation is **replaced** by [a rare and short one](benching-less.md). |
| [Costly calls](costly-calls.md) | A call starts where it is cheapest to run, and starts again elsewhere when it turns out to be costly. |
| [Prompt refusals](prompt-refusals.md) | Deadlines count from a request's arrival, and another loop stands in for one that a hung disk has stopped. |
| [Hedging](hedging.md) | A gateway of our own hides a stalled machine by asking another. Its socket for each request is **replaced** by [links](links.md). |
| [Gateway shares](gateway-shares.md) | A gateway host that talks to 400 replicas stalls, so the coordinator deals each gateway a part, in proportion to its rate. |
| [Links](links.md) | One framed connection carries all of a gateway's calls to a replica, and a poll beside each proved its tip. |
| [Gateway cores](gateway-cores.md) | Half of what a request costs a gateway is the kernel, and each further thread makes it dearer, so the default is two to four. |
| [One bill for each request](one-bill-a-request.md) | Quotas, timing and the slow log share one record. It costs 9% of the cheapest request, so unmetered ones are only sampled. |
| [One hub](one-hub.md) | One thread has a gateway's links, and load keeps calls in their cell. A simulation runs the real routing; real machines found five faults that it missed. |
| [A gateway's packets](gateway-packets.md) | Fewer bare acknowledgements, smaller cells, slots at the gateway, and a client with a budget for retries. Two packets for each request remain. |
| [Several hubs](several-hubs.md) | A gateway starts a hub for each 25,000 requests/s, and its compiler makes lambdas quickly again. Its cost, its median wait and the price of quotas hardly moved. |
| [A starved gateway](a-starved-gateway.md) | It times its own queues, and stands aside if the others keep up. Shedding early lost answers, since a refusal costs most of what an answer does. |
| [Gateway overload](gateway-overload.md) | A gateway measures how far each replica is behind, and sends extra attempts only to those that keep up. Its limits are **replaced** by [windows](admission.md). |
| [Admission](admission.md) | Replicas set windows by their measured speed, and one queue decides by client, cost and deadline. |
| [Idle connections at the limit](idle-connections.md) | A new connection replaces the one that has been idle longest, and the server stays ready. |
| [Only HTTP/1.1 at the balancers](only-http-1.1.md) | HTTP/2 in HAProxy passed the limits on connections and hid cut bodies, so the shipped files no longer offer it. |
| [Deadlines on the link](deadlines-on-the-link.md) | A call carries the time that its gateway has left, as a duration. |
| [JSON-RPC](json-rpc.md) | Limits are counts and not times, so each reply is a function of the request and the tip. Its searches are **replaced** by [log searches](log-searches.md). |
| [Log searches](log-searches.md) | A filter that the feed computes took a sparse search from 24 to 4.8 ms, and a wrong bloom hides nothing. Bundles made a search of 2,000 evicted blocks take 0.4 s, where it took over 5. |
| [Watching accounts](watching-accounts.md) | Watchers at one position stand in a crowd, which makes one call and wakes only those that a block names. One that is far behind merges histories. 15,000 no longer double other queries' p99, but not every tip reaches them in 0.5 s. |
| [Streams and subscriptions](following-the-chain.md) | They are series of stateless turns, so any replica can take the next, and a slow client holds no snapshot. |

## Ethereum

| Entry | Outcome |
| --- | --- |
| [Following a node](following-ethereum.md) | The follower keeps no state, and starts only from a state whose root it has checked. |
| [Checking a node](checking-a-node.md) | It recomputes every hash and root, and replays each block's bookkeeping against the node's balances. |
| [The choice of branch](choice-of-branch.md) | One test decides whether a branch is followed and whether the ledger is lost, so a stuck node causes no outage. |
| [Several nodes](several-nodes.md) | Each node has a whole follower loop, so failover is the same as running two followers. |
| [Catching up](catching-up.md) | 50 million accounts load in a 512 MB heap. Small blocks go at about 300 a second, short of the 1,000 that was wanted. |
| [An upstream node](upstream-node.md) | A gateway names the tip to the node by its hash, so `eth_call` keeps P1 and P2. |
| [One query layer](query-layer.md) | Protocols parse and render typed reads, so a small JSON-RPC call is routed, cached and counted as REST is. |
| [Tokens' names and amounts](tokens.md) | One query of the replicas, then contracts' calls at its block, and the answer names that query's tip. |
| [One page from one block](one-page-from-one-block.md) | `at=` reads the tip's snapshot up to a height, so any replica can answer for the 16 newest blocks, whatever it has sealed. |
| [Every route, in every way of asking](every-route.md) | Equal subscriptions share their turns, so a port takes as many WebSockets as connections. |
| [Numbered pages, pages of events, and batches](slow-routes.md) | A replica remembers the outlines of a list's steps, so forty pages cost three times one large page. |
| [Indexes for an explorer](explorer-indexes.md) | One entry for each key and block names the transactions that have a log or transfer, so a search costs about what its results do. |
| [A block's own index of its logs](block-events.md) | The feed parses logs once and stores an exact index of their addresses and topics, so a busy block is searched as cheaply as a quiet one. |
| [Refusing while the ledger is lost](lost-ledger-refusal.md) | The server that a client asks refuses, on a publisher's word. Replicas go on answering gateways. |
| [Naming blocks on WebSockets](naming-blocks-on-websockets.md) | A pong names the tip on every socket, and a member does for clients that ask. |

## Running a fleet

| Entry | Outcome |
| --- | --- |
| [The feature level](feature-level.md) | A number in the chain turns on new rules and formats. Each handshake names what its ends support, and keeps old releases out. |
| [The formats of 0.9.0](formats-of-0.9.0.md) | The commit that brought each, and what it does beside 0.8.0. |
| [Zones](zones.md) | Each zone has its own trees and its own copy of history. A slow or lossy zone is told apart by comparing it with the others, and then treated as dead. |
| [Regions](regions.md) | Each region has its own fleet, and a client carries its order in a header. Where that cannot tell, the fleet refuses. |
| [A token in place of a block's name](ledger-token.md) | A token names the fleet since its last restore, which polls prove with the tip. A fleet's own token passes at once. |
| [Node plumbing](node-plumbing.md) | Messages are CBOR records, a node has three ports, and a folder's label is a file's name. Its rebuild by replay is **replaced** by [starting from the archive](sharing-history.md). |
| [Roles and rotation](roles-and-rotation.md) | The role lives in the certificate, everything rotates in three steps, and all APIs run on Netty. |
| [An operator's trial](operator-trial.md) | Under real systemd, the manual's procedures failed no request, but a slow backup could not be restored. [That is mended](seam-faults.md). |

## Checking and measuring

| Entry | Outcome |
| --- | --- |
| [The simulation](simulation.md) | Bugs are planted by editing the real source in memory, and the checkers must catch each. Its checks of 0.4.0's read leases went with [them](polls.md). |
| [Checking every answer](checking-every-answer.md) | Each load client regenerates the ledger, and keeps only numbers. |
| [One large machine](one-large-machine.md) | 32 cores carry 200,000 checked requests/s at a p99 of 10 ms, against a target of 500,000. Single gateway threads fill first. Twelve replicas of eight cores carry 180,000 over a year of history. |
| [The standard mix beside PostgreSQL](beside-postgres.md) | It keeps up with full blocks on a young ledger. On eight cores a replica carries three times its rate, but collapses under overload. |
| [A model for hours](model-for-hours.md) | Those numbers moved to a mapped file, so the client's heap stays level. |
| [Checking the promises](checking-the-promises.md) | The order in which blocks were published stands in for a linearizability search, and each host reduces its own record. |
| [Judging P4](judging-p4.md) | One log line for each block that a replica holds tells a slow import from a held tip. |
| [Races in tests](test-races.md) | What failed on a faster machine and on two cores, and which of it was the product's fault. |
| [A short test command](test-time.md) | The quick compiler, more classes at once, and long fault runs left to `--all`. On two cores the chaos run still refuses late. |
| [Why the follower's tests timed out](anvil-hangs-in-tests.md) | Anvil deadlocks if it mines during a trace, so the fixture keeps the two apart. |
| [Lanes for the tests](test-lanes.md) | One queue of jobs, each on its own cores and in its own namespaces, and what a failure leaves behind. |
| [A short suite by one list](short-suite.md) | One list says which classes are long. The rest take under nine minutes on four cores. |
| [The baseline](baseline.md) | Against the first commit that ran, the work up to 0.4.0 cut the worst wait to a fifth, for 40 ms more tip lag. |
| [Real machines](real-machines.md) | What broke at each size from 12 machines to 926, up to 0.4.0. |
| [The figures of 0.4.0](figures-of-0.4.0.md) | Its fleets of up to 926 replicas, its one core beside nginx and PostgreSQL, its gateway and its coordinator. |
| [The figures of 0.5.0](figures-of-0.5.0.md) | Its fleets of 40, 160 and 400 small machines. |
| [A zone's loss on real machines](zone-loss-on-machines.md) | Over a year of history, 45 one-core replicas first collapsed at the usual load, since packets were the limit. They now carry twice that, but losing a zone then fails a tenth of the requests. |
| [Where the time goes](where-the-time-goes.md) | On the new query path 45 replicas carry a zone's loss at the full rate, and 400 at two thirds of it. Beyond that the gateways' hosts run out of packets. It has each phase's tail, and what the hosts were doing. |
| [A zone's return](a-zones-return.md) | Three faults kept a returning zone out until a new catalog tipped the survivors over. Returning replicas now feed each other, and take calls only as they get their shards. Empty ones were slow because SHA-256 had not been optimised. |
| [Borrowed blocks](borrowed-blocks.md) | An empty replica reads only the indexes of its settled blocks, and serves in half the time. Sealing's steps overlap. It has the misses for a paused zone and for an idle replica's packets. |
| [The first check of the new query path](check-of-the-new-path.md) | Testers found a loss and three kinds of wrong answer, of which one case is left. It lists what is unexplained, the tests that became weaker, and the missed targets. |
| [Three zones and one cell](three-zones-and-a-cell.md) | Against a real bucket's habits, 45 replicas carried three of five losses of a zone within 300 ms. One cell carried 2,700 requests/s for each replica. |
| [Three zones, a cut and the highest rate](three-zones-to-the-limit.md) | 45 replicas lost a zone three times at a p99 of about 210 ms, and carried the rate for each of 240. A cut showed a bug in benching. 180 replicas behind a thin front had 651 ms. |
| [The full size](the-full-size.md) | 360 replicas lost a zone four times at 360,000 requests/s with no request failed, at a p99 of 218 to 412 ms. Most returns, and the loss of 60%, failed some. |
| [The check of borrowing, hubs, records and pipes](check-of-borrowing-and-hubs.md) | Testers found two new ways to lose data, which are gone, and an older one that is open. |
| [Sealing after faults](sealing-after-faults.md) | Stand-ins no longer wait a whole cut for a zone that has borrowed its blocks, and racing evictions no longer undo a cut. Sealing still waits for the parts that a put-back has lost. |
| [The check of the features](check-of-the-features.md) | Testers found a skipped deposit and eight other wrong answers in new code, which are fixed. It lists what is left. |
| [The scripts of earlier bugs, on 0.9.0](finds-on-0.9.md) | Of 251 scripts, 246 pass and five show stated limits. None shows a regression. |
| [Upgrading to 0.9.0](upgrading-to-0.9.md) | No answer was wrong in rolling upgrades, corrected imports or faults at the sealer. A gateway that restarts can let the level rise, and a put-back loses abandoned tips. |
| [Thirty minutes at 400](proof-at-400.md) | No answer was wrong in two runs. [Tip leases](leases.md), [shares](gateway-shares.md) and [cells](churn.md) took the p99 on defaults from 132 to 36 ms, and the overload after losing 60% from lasting to a minute. |
| [Design reviews](review.md) | Three readings of the code up to 0.4.0. Most defects were ways to stop for good after a rare event. |
| [The check of 0.4.0](final-check.md) | A second model found no wrong answer in 20.3 million, and six restores that moved the tip back, which led to [the recovery rule](coordinator-recovery.md). |
| [The checks of 0.5.0](check-of-0.5.0.md) | Two checks by separate models found no wrong answer in 7 million. Refusals come late just after every node starts cold, and for a costly call while the archive hangs. |
| [The check of 0.7.0](independent-check-0.7.md) | A separate model checked over a million answers under faults, and found two bugs. Losing every feed can still split a burst. |
| [The check of 0.9.0](check-of-0.9.md) | A separate model found no wrong answer in 428,792 under 97 faults, and before that one bug. On full cores a refusal can be late, and a rewind can close a replica's connections. |
| [Contradictions in the manual](contradictions.md) | Where two pages of 0.5.0 disagreed, and whether the page or the product was mended. |
| [Two more Ethereum clients](second-clients.md) | The follower against EthereumJS and Hardhat, through adapters. No balance or nonce differed. |

## Bugs

Each bug has a file in the folder of its subsystem, which says how it showed, its cause, and the fix or why it stays.

| Subsystem | Invariant |
| --- | --- |
| [The tip and its proofs](bugs/tip/README.md) | No answer is from a block older than one already given, and no dead or stuck node holds the tip. |
| [The coordinator's recovery](bugs/recovery/README.md) | A new generation begins from a state that has every served tip, and never from a history that the fleet has left. |
| [Publishing](bugs/publishing/README.md) | The head follows the ledger whatever the order, delay and repetition of posts, and an accepted block is not lost. |
| [The Ethereum follower](bugs/follower/README.md) | The fleet gets the ledger's live branch, with every balance that changed. |
| [Disk room](bugs/disk-room/README.md) | A replica's folder stays within its budget, and can always take the block that the tip needs next. |
| [Sealed history](bugs/history/README.md) | Nothing of a history that the fleet has left is served or sealed, and every settled block stays readable. |
| [The archive](bugs/archive/README.md) | The last other copy of an object goes only when the archive is known to have a sound one. |
| [Backups and exports](bugs/backups/README.md) | A copy that reports success restores whole, and making it never harms the source or the last good copy. |
| [Serving clients](bugs/serving/README.md) | Every request gets a whole, right answer or a prompt refusal, in bounded memory. |
| [Credentials, upgrades and deployment](bugs/operations/README.md) | A documented step keeps the promises, and bad input stops nothing but itself. |
| [Tests and tools](bugs/testing/README.md) | A test fails if, and only if, the product is wrong. |
