# The independent check of 0.7.0

A model that wrote none of the code recorded what clients sent and got on real processes, and compared each reply with its own model of the ledger. The results are model-checked.
It found two bugs, and repeated the recorded runs after their fixes. Those last three runs had 356,082 answers, and flagged nothing.
**One case of the first bug remains:** if every feed fails in the middle of a burst, a payment that is on both branches goes missing. The manual now lists that as a limit.

## What it found

**[A fault could split a burst](bugs/publishing/burst-split-by-fault.md).** A publisher posted a fork of six blocks with no pause, and tried the other feed after 0.5 s.
A fault of 3 s struck after the second block. The table counts the 404s that a wallet got for a payment on both branches.

| Killed, paused, cut off | On `69c8e6f4` | On `783ecb32` |
| --- | --- | --- |
| The leader, one feed of two, or all replicas | 0, 0, 0 | 0, 0, 0 |
| All coordinator nodes | 0, 20, 29 | 0, 0, 0 |
| Both feeds | 479, 247, 316 | 465, 173, 215 |

**A rewind dropped the marks** that were posted with any block of its branch but the last. So `finalized` gave 404 where it should have given block 52. On `783ecb32` it gives that block.

**The first check's 361 flags were probably all at feature level 0.** In three rolling upgrades, 78 bursts at that level made 280 of their middle blocks the tip.
That goes on with a new leader and new feeds, because the rules of 0.6.0 hold until the level rises. Of 161 bursts at level 1, in all runs, one was split, while both feeds were cut off.

## The recorded runs

Each took 4 to 14 minutes, on four or five cores of a busy machine, with blocks of tens of kilobytes about every 0.3 s.
Up to four faults overlapped: kills, pauses, cuts in one or both directions, empty or old disks, power loss and a missing archive.
"Volumes" means that a power loss dropped unsynced writes. A restore follows the loss of every disk but the archive.

| Commit | Run | Answers | Faults | Rewinds |
| --- | --- | --- | --- | --- |
| `69c8e6f4` | A rolling upgrade from 0.6.0 | 125,760 | 37 | 7 |
| | An import below a running fleet; S3 | 46,183 | 0 | 8 |
| | The folders of 0.5.0; volumes | 65,396 | 27 | 2 |
| | The folders of 0.4.0; S3 | 61,214 | 19 | 3 |
| | Three zones, five coordinator nodes and six replicas; S3, volumes | 133,332 | 39 | 4 |
| | Nine replicas on 2,500 imported blocks; three restores, volumes | 106,801 | 34 | 14 |
| `ad2e7ae2` | A rolling upgrade in random order; S3 | 137,638 | 57 | 6 |
| | An import below a running fleet; two restores, volumes | 132,156 | 40 | 7 |
| `783ecb32` | A rolling upgrade; S3 | 80,403 | 35 | 7 |
| | Three zones, as above | 170,489 | 60 | 6 |
| `f9f904e1` | An import below a running fleet; four restores, volumes | 105,190 | 21 | 8 |

| Promise | How it was checked | Result |
| --- | --- | --- |
| P1 | Each REST and JSON-RPC answer against the model, and against other answers at its block, byte for byte | Kept, but for the marks |
| The new routes | 88,292 answers: transfers, logs, assets, counts, payments, times, ascending pages and three of Etherscan's actions | All right |
| P2 | Real-time order across all clients, event streams and WebSockets; no staged block is the tip | Kept, but for the bursts |
| P3 | Each refusal is retryable and within 2 s, and a cut-off server answers nothing | One refusal of a batch took 2.6 s while the archive hung |
| P4 | From a fault to the first answer from a block that was posted after it. Five kinds of fault hit one or five of six replicas, with and without the leader, or the leader's zone | The worst of 25 took 1.39 s, and 2.22 s on `783ecb32` |
| P5 | No older tip after a power loss or restore; `export` of the whole chain, and of a sample of abandoned blocks | Kept |
| The deposit recipe | Three clients in each run followed its six steps, through rewinds of up to 140 blocks. Each run ended with a rewind past `finalized` | 244,350 credits, none missing or repeated. Every client stopped at the last rewind |
| Imports | Each tip has all of the past or none, and it never goes again | Kept |
| Returns to a rival | Apart from the runs, on `783ecb32`: 40 returns, each just after a kill | None of 58,143 answers went back an epoch, or differed from another at its block |

In three runs on `69c8e6f4`, gateways refused requests that the checker expected to be answered.
Of those, 80 came soon after all replicas got old disks and the quorum was lost, and 71 while the leader was cut off from half of the nodes.
Three asked for several past balances from S3. The run without faults had two refusals with `history_unavailable`, on cores that other fleets shared.

**The checker's own mistakes.** In the first two runs it misread `txlist`, the stream's comment `searching`, and removed logs over 60 blocks deep.
A first run from 0.4.0 is left out of the table, because it posted transfers, which that release ignores. With 2% of replies spoilt on purpose, the checker raised 16 kinds of flag.

## The scripts of earlier bugs

All 142 ran on `69c8e6f4`, and none showed a bug of the product.

| Scripts | Verdict |
| --- | --- |
| 129 | Passed |
| 8 | Were outdated, and passed once repaired. Three took `one_copy` for a failure, and two expected a loss that parity now prevents. The others predate the catalogs' new folder, the level in the handshake, and the gateway's cache of JSON-RPC calls |
| 5 | Show stated limits. One of them, of full disks with the archive away, now ends early because its post gets no 202 |

One script that passed showed a gateway refusing a costly batch after 2.3 to 2.7 s while the archive hung. The changelog had said 2 s, and was corrected.

## Not checked

- Any commit after `f9f904e1`. The 142 scripts were not repeated after the fixes, nor were the runs from 0.4.0 and 0.5.0.
- Full-size blocks, overload, more than nine replicas, several machines, and a history of over about 3,000 blocks under faults.
- In the recorded runs: the Ethereum follower, `publish`, token balances, `Ledger-After`, history hosts, and transfers of the kinds `creation`, `erc1155`, `wrap` and `unwrap`.
- Imports from a node or on several machines, and P4 for a replica that runs but imports nothing.

## The first check

An earlier check by another model was incomplete. It ran on `18fa91a0b`, before the last fixes, with small blocks and on four overloaded cores, so it proves no deadline.

| Run of about seven minutes | Answers | Faults | Rewinds |
| --- | --- | --- | --- |
| An upgrade from 0.6.0, one node at a time, then two floods of requests | 25,978, of which 16,305 during the upgrade | 14 | 3 |
| Three zones, five coordinator nodes and six replicas | 20,326 | 13, of which 4 took a zone | 6 |

No answer differed from the model or from another at its block, and none came from an older tip. A time limit cut off both runs' checks of `export`.

### What it flagged

- In the upgrade, the checker reported 361 times that a block in the middle of a burst was the tip. At least 200 were at feature level 0; the others' times were not logged. The run with zones had none.
- Five refusals took over 2 s, and a gateway refused three requests with no fault to excuse it. The overloaded cores may explain these.
- A replica folder from a restored clone stops the real fleet at its next restart, with an alarm that asks for `tipfleet restore`. The clone's block is not served, but a stray folder should only stay out. [No design can do that](bugs/recovery/rehearsal-folder-erases-tips.md).

Of 142 scripts that show earlier bugs, 77 ran, on `ca388567`. Of those, 63 passed, two showed stated limits, and 12 gave no verdict. Repaired copies of two scripts passed later.

### What it left out

The deposit recipe through rewinds, since the checking client had a bug; P4's times; power loss that drops unsynced writes; and, under load, imports, an S3 archive and the folders of 0.4.0 and 0.5.0.
