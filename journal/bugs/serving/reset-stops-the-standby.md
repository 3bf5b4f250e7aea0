# A client's reset during a stall left a replica refusing

**Symptom:** on a starved machine, a replica logged that it served, but a health check never passed again.

**Cause:** `Standby` breaks every connection when a stall begins and when it ends. Netty throws an unchecked exception for one that its client has already reset, and that cancelled the timer in silence.
At a stall's end the other connections stayed on the refuser. At its start, the whole port refused until a restart. We first looked for a race in accepting connections, and there was none.

**Fix:** `a890ec11` catches that exception, and any other failure of the timer stops the node. `OffloadTest` has both cases. Other periodic timers, such as `Dispatcher`'s, were not checked for the same silence.
