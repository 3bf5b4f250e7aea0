# Binding the archive

**Problem.** Two lost histories could pass for the fleet's own: [one that 0.5.0 ended](bugs/history/history-that-050-ended.md), whose runs have the names of the fleet's, and [an import that 0.7.0 corrected](bugs/history/backup-revives-undone-import.md), which has no fingerprint.
Each had an expected failure. And any backup in the archive's place was believed at once, so the leader recorded tips there whose blocks it lacked. All three come from one guess: that a store with the fleet's id is the fleet's archive.

**Decision.** The marker says whether it is. Nodes read the marker with every listing, miss and write already, so no request is added.

1. Before level 3 commits, the leader waits for a catalog with a log hash if 0.5.0 sealed anything, takes a fingerprint of the imports that lack one, and raises the marker to 3. The fingerprint commits with the level.
2. `backup` marks its copy. At level 3, a copy or a lower marker counts as away.
3. `restore` claims it, unless its records or catalogs may be of a lost history. `backup` asks the same of its source, and of an old copy that it would renew.

So one rare, slow step judges a store, and no reader has to.

| Option | Verdict |
| --- | --- |
| Refuse all that 0.5.0 sealed, and imports with no fingerprint, as the trial did | It deletes most, but those fleets would have to export and import again |
| A checksum of each part in the catalog | It alone would also cover a copy in progress. A year has three million parts, and the upgrade would read them all |
| Add the fingerprint to the past's list, which every reader checks | Every tip carries the past, so the change would bar returns to earlier tips. A repeat of a lost import could never match, since 0.8.0 names runs otherwise. And replicas would delete the catalogs of a true backup from between two imports |
| Compare only the ids of restores | It needs no new field, but misses an import that was repeated with other content after a put-back |
| **A marker, and a check at the claim** | It costs a manual step after a put-back. A backup that 0.5.0 made can no longer be joined with later state, even a true one |

**The model.** `BindingModel` has 2,632 states: a rise, and backups that are made, renewed, put in place or copied over the archive, with restores of both kinds. Each of seven parts is needed.

| Without | Shortest run to a violation |
| --- | --- |
| The marker before the level | The level commits, and the fleet's own archive is away |
| Refusing an unbound archive | The lost backup is put in |
| Marking a copy | A new backup is used with no claim |
| The check at the claim | The lost backup is put in and claimed |
| Looking at every record | It is copied over the archive, whose newest record is the fleet's, and claimed |
| The check of a renewed copy | A backup renews the lost one, which keeps its twins under a good record |
| The check of a backup's source | An archive with the lost backup over it is backed up, and that copy is claimed |

**Wrong guesses.**

- I expected `TwinRuns` and `ForeignRuns` to go. But an object that is found is not checked against the marker, so only `TwinRuns` looks after the read. And `ForeignRuns` mends a put-back from before the upgrade, so that the right history is bound.
- "Away" first meant that replicas would evict blocks which the backup lacks, as they do when the archive hangs. They now list an unclaimed store, only to learn what to keep.
- Records used to raise the marker to their own level. A late write of 2 could then land after the binding's 3, and leave a healthy fleet waiting for a restore. They no longer write it; their own version keeps old tools out.

**What stays.** What happened below level 3 cannot be told. A copying tool writes the marker last, so twins that it writes over a live archive are believed until then. Both are in [the limits](../docs/promises.md#limits).
A new fleet is at level 2 for the two or three requests that binding takes. If a leader dies between the marker and the commit, nodes of 0.8.0 cannot read the archive, though the level is still 2.
To the coordinator an unclaimed store is like a full one: each node leads once to try it, and its probe leaves a claim of number 0 there.

**Fault runs.** `tipfleet chaos` put a backup in place three times: alone, with the leader killed, and with the quorum killed. At 100 requests a second, 58,347 answers were right, and no promise was broken. A first run at the default rate, on three cores of a
heavily loaded machine, had right answers too, but failed requests from before the first swap on. It also broke P4: the tip waited 6.9 s for the claim while a node was down, and the fault's start was logged only after the claim. The claim is now part of the healing.

**Scripts of earlier bugs.** Two needed the new step, a `restore` after the put-back, and then passed: `store-put-back-loses-imported-past` and `backup-archive-put-back-loses-blocks`. `suspects-backup-overwrites-newer-archive` passed unchanged.

**Tests.** `ArchiveBindingTest`, the cases of `PutBackTest` and `ImportedPastTest` that call `bind`, `LiveBackupIT`, and `StoredFleetIT`, which binds the stored fleets of four releases and puts their backups in.
