# Credentials, upgrades and deployment

**Invariant:** A documented step keeps the promises, and bad input stops nothing but itself.

**Usual causes:** Paths that no test ran as an operator would.

- [`--dir` named an archive that the fleet had left](dir-names-left-archive.md)
- [One node's credentials can forge answers and destroy history, and a revoked node keeps the secret](a-node-that-lies.md)
- [One mistyped character in the archive's key file ended every replica and feed](backup-bad-key-file-crashes-nodes.md)
- [A new key file was never read if its date was old](backup-older-key-file-ignored.md)
- [After an upgrade from 0.4.0, wiped replicas could not start from an archive that had every block](backup-upgrade-needs-replicas.md)
- [The upgrade from 0.4.0 took an archive that was in use, and threw its own log away](backup-upgrade-takes-used-archive.md)
- [The shipped nginx file took no WebSocket, and the HAProxy file cut a quiet one](balancers-break-websockets.md)
- [The shipped HAProxy file answered a slow or broken last try with an HTML page](haproxy-gives-504.md)
- [After one failed run, `scripts/install` never restarted the node for a changed setting](install-forgets-restart.md)
- [A replica's alarm about a lost tip hid its later troubles](lost-tip-alarm-hides-trouble.md)
- [The manual's example of a settings line stopped the node for good](manuals-data-setting-stops-node.md)
- [After `cluster` was restored from before a revocation, running nodes ignored every rotation](restored-cluster-ignores-rotation.md)
- [A revoked holder's open link still worked after a whole rotation](revoked-link-outlives-rotation.md)
- [Unfinished requests with many short headers exhausted a coordinator's heap](short-headers-kill-coordinators.md)
- [A gateway that heard only a stray coordinator for two seconds joined its fleet](stray-captures-gateway.md)
- [During an upgrade from 0.4.0, a new block could take an old block's hash, though every check answered](upgrade-accepts-reused-hash.md)
- [During an upgrade from 0.5.0, two replicas named one block and gave different `finalized`](upgrade-finalized-differs.md)
- [After an upgrade from 0.4.0, a replica with many small blocks served nothing until nearly all were sealed](upgrade-start-is-quadratic.md)
- [The upgrade from 0.4.0 renamed every replica, so a drained one served again](upgrade-undrains-replica.md)
- [4,000 streams made the shipped HAProxy files hang every other client](streams-fill-the-balancer.md)
- [The shipped balancers ended a cut body as if it were whole, over HTTP/2 and HTTP/1.0](balancers-hide-cut-bodies.md)
- [6,000 wallets that polled over HTTP/2 made HAProxy hang every new client](pollers-fill-the-balancer.md)
- [A client with no key made the public HAProxy file refuse every customer](keyless-client-fills-the-balancer.md)
