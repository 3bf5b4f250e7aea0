/** Ethereum's RLP and Merkle Patricia tries, and the state files that are checked against a state root. */
package tipfleet.ingest.trie;
