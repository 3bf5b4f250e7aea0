# Upgrading to 0.9.0

A model that wrote none of the code upgraded fleets of 0.8.0 by the changelog's steps, and put faults in the way of sealing. It found no wrong answer, and two gaps in the manual.

Its own model of the ledger made blocks of 70 KB, two to four a second, with forks, logs and every kind of transfer. It checked about 20,700 answers and whole lists: balances, counts, histories, transfers, logs, assets, Etherscan's numbered pages, `at=`, `kind=` and searches by topic alone.
Each page of a list went to a server drawn at random, so cursors crossed between releases. The fleets had a folder for an archive, and shared six overloaded cores, so the times say little.

## What ran

| Run | Result |
| --- | --- |
| Eight replicas in three zones, with a past that 0.8.0 imported, were upgraded one node at a time. The leader and a replica were killed midway, and again as the level rose. This ran twice | 287 fixed queries and cursors gave what 0.8.0 had given, but for `confirmations` and the `type` of `txlistinternal`. A backup that 0.8.0 had made was renewed, and `tipfleet index` filled in the old topics |
| In the second run, a wrong past was imported. Then the site was restored from an earlier backup, with the gateways still running, and the right past was imported | The correction got status 2 before the restore, and succeeded after it. Every server then gave the right rows. All 1,450 blocks of the last backup were exported with the transactions and accounts that were published |
| `tipfleet load` checked a synthetic ledger with tokens while three replicas were upgraded | None of 34,200 requests failed, or got a wrong or stale answer. A backup of 0.8.0 then restored on new nodes with empty folders |
| An import of 0.8.0 was paused while the level rose | It ended with 1, and this release finished it. A wrong import that had been killed before showed in no answer |
| A backup from before an import took the archive's place | `restore` claimed it, and the imported past stayed. Other content for those blocks got status 2 |
| Nine replicas in three zones met 14 faults, each just after a segment's first run appeared. The replica with the first turn, alone or with the next or with its zone, was killed, paused or wiped | Each segment was sealed 2.5 to 13 s later. `backup` found the archive whole, and nine empty replicas answered rightly from it |
| A backup was put back while unsealed blocks filled disks of 20 MB | The tip stood until the claim. Sealing resumed within 45 s of that, and the next backup found the archive whole |

## What the manual lacked

- **The level rises 10 s after the last old node stops,** and not after the last new one starts. A fleet's only old gateway took 17 s to restart, and the level rose meanwhile. The manual had said that one old gateway keeps the way back open, and now asks for two.
- **A put-back loses the abandoned tips that were sealed after the backup.** Replicas let those files go at the seal, so 12 were lost although every replica ran. They count as lost at once, without the 90 s. The next backup named them and ended with 1, and no setting makes `backup` accept such a loss.

## Not checked

No run had a bucket, full-size blocks, an upstream node, the follower, streams, `scripts/install` or a node from before 0.8.0. No command starts the archive's scrub, so `backup` and `export` stood in for it.
