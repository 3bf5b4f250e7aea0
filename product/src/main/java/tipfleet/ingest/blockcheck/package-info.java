/**
 * Checks what a node says about a block, and calls no node. {@code CheckedBlock} holds the replies against the block's
 * hash, and {@code BalanceReplay} against its balances.
 */
package tipfleet.ingest.blockcheck;
