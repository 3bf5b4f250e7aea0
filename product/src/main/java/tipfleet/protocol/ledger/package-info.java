/** The ledger's value types: hashes, addresses, amounts, transactions and blocks. */
package tipfleet.protocol.ledger;
