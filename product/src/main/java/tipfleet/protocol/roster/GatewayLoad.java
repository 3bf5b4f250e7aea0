package tipfleet.protocol.roster;

/**
 * What a gateway tells every coordinator node each second.
 *
 * @param id random, and new with each start
 */
public record GatewayLoad(long id, long requestsPerSecond) {}
