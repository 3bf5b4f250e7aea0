# A rewind closed each replica's port, for 15 s with one slow reader

Found by a model that tested rewinds. With one slow reader at each replica, no query was answered for 17.8 s, and for 15.1 s even `/health/live` refused connections.

**Cause.** A replica follows a rewind by starting again within its process. It did so by an ordinary stop, which closes the listener and then waits for readers.

**Fix.** The old port retires. It refuses queries with `rewinding`, those under way too, and ends the fleet's links, so the store can close at once. The new replica listens on a copy of the same socket, and the old port's
readers finish beside it. Keeping one server for both would have meant swapping its gate, metrics, caches and four protocols under it.

**What stays.** While the coordinator founds the rewind's generation, which took 1.6 s, no poll has a majority. Replicas and gateways then refuse with `coordinator_unreachable`, and not with `rewinding`.

**Tests.** `RetiredPortTest`, `DeepForkIT.aReplicaListensThroughoutARewind`.
