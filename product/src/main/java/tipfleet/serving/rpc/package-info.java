/**
 * Ethereum JSON-RPC over one pinned snapshot. {@link tipfleet.serving.rpc.JsonRpc} does the envelope and batches, {@link
 * tipfleet.serving.rpc.Methods} the calls. A reply is a function of the request and the tip alone.
 */
package tipfleet.serving.rpc;
