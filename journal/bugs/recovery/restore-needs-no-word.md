# `restore` asked nothing beside nodes that might be alive

Found by a model that reviewed the limits. Old coordinator nodes that cannot read the restored fleet's archive go on giving older answers. `members replace` needs `--force` for that risk, and `restore` did not.

**A first fix failed.** The node called every other address, and took a refused connection for a dead node. A firewall refuses in the same way, and records from before 0.7.0 name no address to call. A model that reviewed the fix found both.

**Fix.** No call proves a death, so nothing is called. Each address in the settings and the newest record must have a node that is heard on the nodes' own links, or be a port that this host can bind (`RestoreCheck`). Otherwise the restore needs `--force` or `--clone`.
The command stops at the first node's refusal, so a refused restore has begun nowhere.

**That missed moved nodes.** On a quiet ledger no record follows `members replace`. A model that attacked the fix moved two nodes, cut them off, and restored beside them without `--force`; a client got block 7 and then 5. The check now reads each seat's last move in the archive too.

**Nodes of 0.7.0** rejected `--force` and `--clone`, and restored at once without them. The command now always sends a parameter, which they reject. It then passes over them, or with `--force` asks again without it.

**`--clone` took any archive.** On the live one it would end the fleet as `--force` does. The newest record must now have a backup's spare, which no longer holds once a fleet has led there. To compare locations would not do: one store has many names, and one path many disks.

**Cost.** A restore with another host's node down, or on new hosts, needs `--force`. A copy that another tool has made must pass through `tipfleet backup` before it is cloned.

**What no check can see.** A second site with the same addresses, loopback included, looks like the first one with empty disks. A container's port that the host only forwards looks free to a node on that host.

**So the check is gone.** After three patches it still guessed, and a wrong guess gave older answers with nobody's word. Every restore now needs `--force` or `--clone`. The command refuses by itself too, so a node of 0.8.0 is never asked to guess.
That costs one more word after the loss of every disk. The finders' scripts that restore are run from a copy that gives it: `backup-lib`, `ops-lib`, `core-lost-history-served`, `core-old-disk-outranks-restored-fleet`, `history-other-branch-runs-served` and `suspects-backup-overwrites-newer-archive`.

**Tests.** `LostQuorumIT.threeEmptyDisksNeedOneRestoreWhichKeepsTheDrains`, whose nodes see what a second site's would, and `FrontDoorIT` for the route. `RestoreCheckTest` has the clone's check.
