/**
 * Ethereum JSON-RPC over one pinned snapshot. {@link tipfleet.rpc.JsonRpc} does the envelope and batches, {@link
 * tipfleet.rpc.Methods} the calls. A reply is a function of the request and the tip alone.
 */
package tipfleet.rpc;
