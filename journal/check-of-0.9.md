# The check of release 0.9.0

A model that wrote none of the code checked `3833f832` with its own recorder, checker and model of the ledger. Four runs gave **428,792 answers and 104,448 events under 97 faults, with none wrong, none out of order and no tip lost**.
P3 was not kept to the letter: one refusal took 2.01 s, and six requests lost their connection with no refusal. Earlier runs found one bug, which is fixed.

## Method

Each node is a process with a loopback address of its own, in three zones. There are 6 to 12 replicas, 3 or 5 coordinator nodes, 3 feeds and 3 gateways, of which two read the archive.
That is MinIO behind a proxy that can delay it, or a folder. Each data folder is an ext4 volume, so a power loss drops unsynced writes. Disk budgets are 20 MB unless the table says otherwise, so history is read from the archive.

The publisher makes blocks of about 50 KB, two to five a second, with logs and every kind of transfer but `unwrap`. Forks share transactions with the branch that they replace. It posts forks whole and plainly, stages rivals, repeats old blocks, returns to abandoned ones, and rewinds by 18 to 250 blocks.

Clients ask gateways and replicas over REST, JSON-RPC and Etherscan's dialect, follow cursors, and keep streams and WebSockets, in some runs with 90 or more watchers at one gateway. They record what they sent and got, with times from one clock.
Up to four faults overlap, and then every node must turn ready by itself. Overload is 3,000 further connections, whose answers are not checked. Each run ends with a power loss of every node while the publisher is silent, and with exports.

The checker reads the record afterwards. It compares each answer with the model at the block that it names, or with the bytes of an earlier answer to that query at that block.
For order, every answer and event must fit the publisher's sequence of heads, no earlier than any that ended before it began.

**It can fail.** Twenty kinds of error were planted, one at a time, in the record of run 10, and it caught each. Among them were an answer one block old, a split fork, an answer from a cut-off server, a false 404, a gap between pages, and a payment that a stream lost or sent twice.

## What the candidate met

| | Count |
| --- | --- |
| Answers | 383,520 REST, 30,944 JSON-RPC and 14,328 Etherscan. Gateways gave 279,522. 317,051 repeated a query at the same block, many of them for the tip |
| Other replies | 95,967 refusals and one `too_slow`. 49,419 attempts got none; all but six went to a server that was down, paused or restarting |
| Moves of the head | 2,479 children, 186 whole forks, 55 plain forks, 120 returns, 8 rewinds |
| Processes | 6 kills, 3 stops, 4 power losses, 6 pauses, 5 stalls of imports, and 6 power losses of every node |
| Network | 7 cuts both ways, 7 one way, 5 spells of 15% loss |
| Disks | 4 times empty, 4 old, 5 old on every coordinator node, 4 with flipped bytes |
| The leader's zone | 3 times cut off, 2 without power, 3 back with empty disks |
| Archive | 4 times slow, 4 away, 2 away for some nodes, and once with a sixth of its blocks and runs missing or damaged |
| Others | 9 overloads, and 3 plain forks left unended for 36 s |

## The promises

| Promise | Verdict | Evidence |
| --- | --- | --- |
| P1: an answer names its block, equals the model, and has the same bytes everywhere | Kept | All answers. For JSON-RPC and Etherscan the model has only the main fields |
| P2: never an older block; a whole branch is crossed in one step; epochs rise | Kept | 533,240 answers and events in order |
| P3: a cut-off server answers nothing | Kept | 24 spells |
| P3: a refusal is retryable, in each dialect's form | Kept | All refusals |
| P3: it is explicit, and comes within 2 s | **Broken**, on full cores | [See below](#what-is-left) |
| P4: the tip moves within 5 s | Kept | 1,211 heads, 2.41 s at worst, from the 202 or the latest fault. Not timed without a quorum, during rewinds, or with trouble in the archive or lost packets. The 3 s of one replica were not timed |
| P5: no tip is lost | Kept | Order held across every restart. 2,325 blocks of the chains, and a sample of 160 abandoned tips, were exported as published |
| The fleet recovers by itself | Kept | After every fault, with no command and no block posted again |
| `head=true`, `head=false`, plain posts and `wait=tip` | Kept | No staged block was served. 185 posts said `tip`, and no later answer was older |
| An unended plain fork ends in `ledger_lost`, and the next head ends that | Kept | No answer from 33 s on |
| Cursors have no gap or repeat, and get 409 after a fork | Kept | 9,987 later pages |
| `at=`, with its 409s | Kept | 18,255 answers |
| Logs by topic alone | Kept | 8,089 searches |
| Watched accounts, blocks and tips skip nothing and repeat nothing, across forks and reconnections | Kept | 4,060 streams, 13,491 `payments`, 13,362 forks |
| Subscriptions skip nothing, and remove abandoned logs | Kept | 12,933 notifications, 1,529 removals |
| `finalized` follows the publisher's marks, and never falls | Kept | Queries, and 4,847 events |
| `Ledger-After`; a fleet's own token passes | Kept | 17,491 answers |
| `Ledger-Token` keeps a client's order between fleets | Kept | Two fleets with no faults, 500 heads and 44 returns: 5,660 moves, and none went back. Without the header, 12,606 of 58,308 answers did |
| Quotas hold, count a batch's calls, and spare other clients | Kept | 27,053 answers and 19,589 refusals, over HTTP at one gateway |
| Gateways that read the archive give the same answers | Kept | Over 50,000 reads in run 11. That they never write was not checked |
| Wrong clocks, full or hung disks, strays, two processes with one name | Not covered | |
| `publish`, `follow`, `import`, `backup`, `restore`, `rewind`, tokens, upstream nodes, history hosts, balancers, TLS | Not covered | |
| Blocks of 25 MB, chunked results, folded bases, and every target of speed or size | Not covered | |

## Every run

All had six cores of a shared machine with 32, and kept them 84 to 98% busy, with only the quick compiler. *Load* is the whole machine's load average. *Late* counts cheap calls' refusals that took over 2 s, and *closed* counts requests that a running replica dropped.

| Run | Commit | Setting | Answers | Faults | Rewinds | Load | Late (worst) | Closed | Outcome |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | `8721fe39` | MinIO | 23,324 | 4 | 1 | 164–183 | 3 (3.4 s) | 1 | **Ended early**: the recorder failed on a null tip during a rewind |
| 2 | the same | MinIO | 142,116 | 23 | 2 | 110–183 | 1 (2.1 s) | 25 | Found the bug |
| 3 | the same | Folder, many rewinds | 173,415 | 38 | 14 | 96–191 | 5 (2.3 s) | 12 | The bug again |
| 4 | the same | MinIO, 60 MB disks | 126,622 | 30 | 2 | 147–285 | 2 (2.6 s) | 15 | The bug again |
| 5 | the same | Folder, damage, 180 more watchers | 145,832 | 26 | 1 | 229–407 | 4 (2.2 s) | 1 | |
| 6 | `28dd8d2a` | Folder, blocks of 1.5 MB, 100 MB disks | 20,445 | 7 | 0 | 216–295 | 0 | 2 | **Ended early**: the recorder did not read `headOrder` again after a new generation's `head_moved` |
| 7 | 0.8.0, then `28dd8d2a` | Folder, rolling upgrade, `index` | 101,820 | 13 | 2 | 174–362 | 0 | 3 | Replies that name no block were not judged before the upgrade's end |
| 8 | `28dd8d2a` | As 6 | 132,273 | 24 | 4 | 105–421 | 4 (2.4 s) | 0 | The bug again |
| 9 | `14c6327f` | Folder, 12 replicas, 13 overloads | 162,419 | 44 | 8 | 84–261 | 28 (2.9 s) | 13 | Every late one was in an overload |
| 10 | `3833f832` | MinIO, 6 replicas | 122,717 | 36 | 2 | 138–199 | 0 | 0 | |
| 11 | the same | MinIO, 5 coordinator nodes | 140,693 | 29 | 2 | 117–190 | 1 (2.01 s) | 6 | |
| 12 | the same | Folder, 90 more watchers | 114,587 | 24 | 3 | 39–124 | 0 | 0 | |
| 13 | the same | MinIO that hangs or resets | 50,795 | 8 | 1 | 35–56 | 0 | 0 | |

No run had a wrong answer or lost a tip. The two fleets also ran once on `8721fe39`, with 3,867 moves and none back.

## The bug

An Etherscan page of two rows read 1,000 transactions if one of its first two was hidden, such as a token transfer in `txlist`. Over old history that ran out of time, and the error asked for a smaller page.
`4cf4aec3` fixed it: the case that took 1,003 reads of the archive takes 7 on the candidate.

## What is left

- **Late refusals.** The candidate's one was `history_unavailable` at a replica, with the cores 99% busy and a load of 184. It had 20 more for pages, logs and payments, which may be [costly](../docs/api.md#limits) and so have longer. The checker does not know which were.
- **Closed connections.** A replica restarts its parts in a rewind, and requests that clients have open there can be dropped and not refused; the candidate dropped two. It dropped four when a starved query thread was taken for stuck, just after a start. Clients of gateways saw neither.
- **`too_slow` for a small page.** One page of 25 logs, by two topics, got it after 8.6 s on full cores.

## Where the checker was corrected or loosened

| It flagged | Why the documents allow it |
| --- | --- |
| No payment for a transaction with a value, no `to` and no contract | A payment's `to` is an address in the OpenAPI file |
| An error from `gettxreceiptstatus` for an unknown hash | The checker had guessed an empty status, which no page promises |
| Failed payments in `txlistinternal` | They did not. The rows have `isError`, and the page was corrected |
| Etherscan's form of `too_slow`, and `not_indexed` after an upgrade | Both are documented errors that name no block |
| `Ledger-After` passing for an abandoned block in run 7 | 0.8.0 had another rule, so it is judged only after the upgrade |
| Refusals by quota just after that upgrade | The checker had not counted what the client spent before. Run 7 gives no verdict on quotas |
| `ledger_lost` with no fault in run 8 | Syncs took up to 0.9 s, and a plain fork took 45 s to post. The limit is 30 s |

In run 2, one replica found 113 damaged files after a power loss. The recorder had put its old disk back without a sync, which is the likely cause. With the sync, that warning came only from replicas whose files were damaged on purpose.
The first try at planting a lost header went unnoticed. The planter did not make sure that no fork replaced that header, which would make the gap lawful, and now does.
