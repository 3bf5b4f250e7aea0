/**
 * What the follower and JSON-RPC agree on: the shape of the optional {@code ethereum} members of blocks and
 * transactions, and Ethereum's number format and hash function.
 */
package tipfleet.storage.ethereum;
