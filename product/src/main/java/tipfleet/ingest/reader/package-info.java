/**
 * Reads checked blocks from an Ethereum node, for the follower and for imports. {@code BranchReader} reads each block,
 * {@code ChangedAccounts} finds its accounts, and {@code StartState} supplies those that existed before the first block.
 */
package tipfleet.ingest.reader;
