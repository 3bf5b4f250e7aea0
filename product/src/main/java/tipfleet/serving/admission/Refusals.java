package tipfleet.serving.admission;

import tipfleet.protocol.chain.BlockInfo;
import tipfleet.serving.admission.TipGate.Refused;

/** The refusals that the query port decides by itself, beside those of the {@link TipGate}. */
public final class Refusals {
    public static final Refused OVERLOADED =
            of("overloaded", "this replica has more requests than it can answer in time");
    public static final Refused CONNECTIONS = of("too_many_connections", "this replica has too many connections");
    public static final Refused DAMAGED = of("damaged_data", "this replica's copy of the data failed its checksum");
    public static final Refused NO_HISTORY =
            of("history_unavailable", "this replica could not read old history in time");

    /** The call's own gateway has not met its needs, and would fail another replica's too. */
    public static final Refused NEEDS_UNMET =
            new Refused(NO_HISTORY.code(), "the gateway could not read old history in time; retry");

    public static final Refused INDEXING =
            new Refused("indexing", "the fleet is still indexing its older blocks for this query; retry later");
    public static final Refused TOO_SLOW = of("timeout", "this replica could not read the answer in time");
    public static final Refused HUNG_UP =
            new Refused("hung_up", "the client closed its side before the answer was ready");
    public static final Refused FAILED = of("internal_error", "this replica failed to answer; its log says why");
    public static final Refused STOPPING = of("stopping", "this replica is stopping");
    public static final Refused NOT_READY = of("not_ready", "this replica cannot answer from the tip now");
    public static final Refused AHEAD_OF_TIP =
            new Refused("ahead_of_tip", "the tip has not reached the block that was asked for; retry");

    /** The message repeats the code, since JSON-RPC has only a number for that. */
    public static final Refused LEDGER_LOST = new Refused(
            "ledger_lost", "ledger_lost: the ledger has left the branch that this fleet serves; retry later");

    public static final Refused NO_ROOM =
            new Refused("overloaded", "this server has too many large answers waiting for their clients; retry");
    public static final Refused NO_TIME =
            new Refused("overloaded", "this server has more requests than it has time for; retry on another");
    public static final Refused GATEWAY_FULL =
            new Refused("overloaded", "the gateway has too many large answers on their way; retry");
    public static final Refused FLEET_FULL =
            new Refused("overloaded", "the replicas have more requests than they can answer in time; retry");
    public static final Refused NO_REPLICA = new Refused("no_replica", "no replica can answer now; retry");

    private Refusals() {}

    /** {@link #LEDGER_LOST}, with the remedy for an unended branch that has that newest block. */
    public static Refused unendedBranch(BlockInfo newest) {
        return new Refused(
                LEDGER_LOST.code(),
                "ledger_lost: the ledger has left the branch that this fleet serves, for one whose newest block is "
                        + newest.height() + ":" + newest.hash()
                        + "; post that block again with head=true only if the ledger's branch ends there, and otherwise post the rest");
    }

    private static Refused of(String code, String cause) {
        return new Refused(code, cause + "; retry on another replica");
    }
}
