package tipfleet.serving.query;

import tipfleet.serving.query.TipGate.Refused;

/** The refusals that the query port decides by itself, beside those of the {@link TipGate}. */
final class Refusals {
    static final Refused OVERLOADED = of("overloaded", "this replica has more requests than it can answer in time");
    static final Refused CONNECTIONS = of("too_many_connections", "this replica has too many connections");
    static final Refused DAMAGED = of("damaged_data", "this replica's copy of the data failed its checksum");
    static final Refused FAILED = of("internal_error", "this replica failed to answer; its log says why");
    static final Refused STOPPING = of("stopping", "this replica is stopping");
    static final Refused NOT_READY = of("not_ready", "this replica cannot answer from the tip now");
    static final Refused NO_REPLICA = new Refused("no_replica", "no replica can answer now; retry");

    private Refusals() {}

    private static Refused of(String code, String cause) {
        return new Refused(code, cause + "; retry on another replica");
    }
}
