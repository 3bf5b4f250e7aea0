package tipfleet.runtime.control;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ReplicaState;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.message.NodeReport;
import tipfleet.protocol.roster.GatewayReport;

/**
 * The body of {@code GET /v1/fleet}.
 *
 * @param leader null while the node that answers knows of none
 * @param source the node whose knowledge this is: the leader, unless it could not be reached
 * @param blocks the tree of blocks that are not settled yet, oldest first
 * @param waitingFor why the tip is not moving at this moment; null if it is the head, or the source does not lead
 * @param holdingBack the serving replicas that lack the next block
 * @param alarms what needs an operator, in words
 * @param feedUrl that of the first of the feeds
 * @param storage null if the source does not lead
 * @param featureLevel null from release 0.6.0
 * @param gateways those that have reported to the source in the last 3 s
 */
public record FleetView(
        @Nullable String leader,
        @Nullable TipView tip,
        List<Replica> replicas,
        String source,
        List<Block> blocks,
        @Nullable String waitingFor,
        List<String> holdingBack,
        List<Alarm> alarms,
        List<Member> coordinators,
        @Nullable String feedUrl,
        List<Feed> feeds,
        @Nullable Storage storage,
        @Nullable Integer featureLevel,
        List<Zone> zones,
        List<GatewayReport> gateways) {
    public FleetView {
        zones = Objects.requireNonNullElse(zones, List.of());
        gateways = Objects.requireNonNullElse(gateways, List.of());
    }

    /**
     * A zone that some node has named. Only the leader knows the last three.
     *
     * @param coordinators those that are heard from
     * @param busyPercent the mean of its serving replicas
     * @param slow the tip no longer waits for it
     */
    public record Zone(
            String name, long replicas, long serving, long coordinators, long feeds, long busyPercent, boolean slow) {}

    /** The tip, and how long the source has known it. */
    public record TipView(long height, Hash hash, long epoch, long finalHeight, long ageMillis) {}

    /**
     * One replica. Only the leader knows the last three.
     *
     * @param drained an operator keeps it from serving
     * @param height that of the newest block that it holds on the head's branch
     * @param trouble its own word on what keeps it from importing
     */
    public record Replica(
            String id,
            ReplicaState state,
            @Nullable String zone,
            boolean drained,
            @Nullable String url,
            @Nullable Long height,
            @Nullable String trouble,
            @Nullable NodeReport report) {}

    /** A live feed. */
    public record Feed(String id, String url, @Nullable NodeReport report) {}

    /**
     * Where the newest blocks are, and how the archive keeps up.
     *
     * @param unrecordedMillis how long the archive has been asked for a record of the tip without storing one
     * @param unarchivedBlocks the most served blocks that any feed keeps because the archive lacks them
     * @param archiveReads by all live replicas, since each started
     */
    public record Storage(
            int tipAtReplicas,
            int headAtReplicas,
            int headAtFeeds,
            long unrecordedMillis,
            long unarchivedBlocks,
            long archiveReads) {}

    /** A block, and whether it is or precedes the tip and the ledger's head. */
    public record Block(long height, Hash hash, Hash parent, long sizeBytes, boolean onTipChain, boolean onHeadChain) {}

    public record Alarm(String code, String message) {}

    /** A coordinator node, whose role is leader, follower, recovering, blank, founding or unreachable. */
    public record Member(
            String id,
            String url,
            String role,
            int generation,
            int term,
            long logIndex,
            @Nullable String version) {
        public static final String UNREACHABLE = "unreachable";
    }

    public long count(ReplicaState state) {
        return replicas.stream().filter(replica -> replica.state() == state).count();
    }
}
