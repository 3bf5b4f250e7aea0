/** Which shard a key belongs to, and which replicas own each shard. Replicas and gateways work both out alike. */
package tipfleet.protocol.shard;
