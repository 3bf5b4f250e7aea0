/**
 * Publishes an Ethereum node's chain to the feed. {@link tipfleet.follow.Follower} decides which blocks the fleet
 * lacks, {@link tipfleet.follow.EthereumNode} reads each one whole, and {@link tipfleet.follow.StartState} supplies the
 * accounts that existed before the first.
 */
package tipfleet.follow;
