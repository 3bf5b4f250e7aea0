/**
 * A replica's public port: REST queries, the JSON-RPC route, the tip stream, health and metrics. Every answer comes
 * from a snapshot that {@link tipfleet.serving.query.TipGate} handed out after the request had arrived.
 */
package tipfleet.serving.query;
