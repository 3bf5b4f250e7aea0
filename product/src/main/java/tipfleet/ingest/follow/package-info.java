/**
 * Publishes an Ethereum node's chain to the feed. {@link tipfleet.ingest.follow.Follower} decides which blocks the fleet
 * lacks, {@link tipfleet.ingest.follow.EthereumNode} reads each one whole, and {@link tipfleet.ingest.follow.StartState} supplies the
 * accounts that existed before the first.
 */
package tipfleet.ingest.follow;
