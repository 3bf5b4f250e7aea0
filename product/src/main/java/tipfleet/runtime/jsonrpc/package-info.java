/** The client's side of JSON-RPC over HTTP, for talking to Ethereum nodes. */
package tipfleet.runtime.jsonrpc;
