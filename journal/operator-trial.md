# Running the manual's procedures as a new operator would

Outcome: deploying, rotating, revoking, scaling and moving a coordinator worked with no failed request. A backup that took longer
than 32 blocks to copy gave a fleet that never served, which no test had tried.

## Method

The tests of `scripts/install` use stand-ins for systemd, and the tests of backups copy a small archive in an instant. So a model typed
[the manual](../docs/operations.md) into ten Debian 12 containers, each with its own systemd, network namespace and JDK, from the
release archive. The archive was MinIO, the ledger anvil, and the monitor Prometheus with the manual's settings. One client asked the
gateway 100 times a second, and never retried. Grafana could not be installed there, so the dashboard's queries have been run, and its
panels have not been seen.

| Procedure | Result |
| --- | --- |
| Deploy eight hosts, all at once | Serving after a minute, most of it the replicas' training |
| Rotate; add a second group of replicas, and revoke the first | 0 of 3,260 requests failed |
| Add a replica, stop one, move a coordinator, and restart the others for their new settings | 0 of 18,443 failed, and the longest took 18 ms |
| Pay with viem through the gateway; read the payment, its receipt, the history and the latest blocks | Right |
| Copy the archive in three seconds, wipe every node, and restore from the copy | Right |
| The same, with 280 blocks passing between `records/` and the rest | **Every replica caught up for ever** |

## What tripped it up

| Finding | Change |
| --- | --- |
| The copy's newest catalog was ahead of its newest record, as it will be in any copy of terabytes | `etc/backup-archive`, and [a restore that trims later catalogs](seam-faults.md). Tried again between two MinIO buckets, with 300 blocks passing during the copy, the restored fleet served |
| Every change of a setting, and every first boot from an image, trained the JVM's cache again for a minute before the replica started | Only an upgrade trains, or an image that has no cache |
| `install` compared only the jar, so the manual's step for a new JDK restarted nothing (found by reading) | It compares the JDK too |
| The manual says `tipfleet`, which was on no path | `install` links it |
| `install --create` printed "Now start this node", and then started it | The message no longer gives an order |
| Nothing showed who has credentials, or how far a rotation had come | `tipfleet credentials list` |
