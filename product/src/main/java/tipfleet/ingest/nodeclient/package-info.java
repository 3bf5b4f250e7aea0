/** Calls an Ethereum node over JSON-RPC: batches, retries, timeouts, and the values in its replies. */
package tipfleet.ingest.nodeclient;
