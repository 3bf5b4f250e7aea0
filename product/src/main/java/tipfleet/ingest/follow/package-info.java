/**
 * Publishes an Ethereum chain to the feeds. {@code FollowLoop} decides which blocks the fleet lacks, and {@code
 * BranchReader} reads each one. {@code CheckedBlock} holds the replies against the block's hash, and {@code
 * ChangedAccounts} against its balances. {@code StartState} supplies the accounts that existed before the first block.
 */
package tipfleet.ingest.follow;
