package tipfleet.protocol.chain;

/**
 * A replica or the feed, as other nodes reach it.
 *
 * @param api its internal HTTP port
 * @param relay the port that serves its block bytes
 */
public record Peer(String id, Endpoint api, Endpoint relay) {}
