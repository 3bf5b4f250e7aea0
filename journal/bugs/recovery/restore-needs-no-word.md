# `restore` asked nothing beside nodes that might be alive

Found by a model that reviewed the limits. Old coordinator nodes that cannot read the restored fleet's archive go on giving older answers. `members replace` needs `--force` for that risk, and `restore` did not.

**Fix.** The node that is asked calls every other address in its settings and in the newest record (`RestoreCheck`). A host that refuses the connection has no such process. If one is silent, or a node answers at the old site, the restore needs `--force` or `--clone`.
The command stops at the first node's refusal, so a refused restore has begun nowhere.

**What is left.** A firewall that rejects connections looks like a stopped node, and records from before 0.7.0 name no addresses.

**Tests.** `RestoreCheckTest`, `AdminClientTest` and `LostQuorumIT.threeEmptyDisksNeedOneRestoreWhichKeepsTheDrains`. They replace `RestoreCommandTest`, whose third node refused connections.
