/**
 * Publishes an Ethereum chain to the feeds. {@code FollowLoop} decides which blocks the fleet lacks, {@code
 * BranchChoice} which node's branch is the ledger's, and {@code ChainCopier} posts them.
 */
package tipfleet.ingest.follow;
