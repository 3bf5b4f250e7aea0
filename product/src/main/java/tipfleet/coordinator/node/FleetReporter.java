package tipfleet.coordinator.node;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.net.URI;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tipfleet.coordinator.node.CoordinatorHost.Observation;
import tipfleet.coordinator.raft.MemberStatus;
import tipfleet.coordinator.raft.RaftMember;
import tipfleet.protocol.ReplicaState;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.protocol.chain.Registered;
import tipfleet.protocol.chain.Tip;
import tipfleet.protocol.leader.FleetStatus;
import tipfleet.protocol.message.NodeReport;
import tipfleet.protocol.poll.TipId;
import tipfleet.protocol.roster.GatewayLoads;
import tipfleet.protocol.roster.Site;
import tipfleet.protocol.shard.Cells;
import tipfleet.runtime.control.AddressBook;
import tipfleet.runtime.control.FleetView;
import tipfleet.runtime.net.ApiClient;
import tipfleet.runtime.net.Credentials;
import tipfleet.runtime.os.MonotonicClock;

/** Turns what this node knows into a {@link FleetView}. Safe for any thread but the coordinator's. */
final class FleetReporter {
    /** However many clients poll, the coordinator's thread lists the fleet no more often than this. */
    private static final long REUSE_NANOS = MILLISECONDS.toNanos(50);

    private final String self;
    private final CoordinatorHost host;
    private final RaftMember member;
    private final AddressBook book;
    private final ApiClient api;
    private final Credentials credentials;
    private final GatewayLoads gateways;

    private @Nullable Observation latest;

    FleetReporter(
            String self,
            CoordinatorHost host,
            AddressBook book,
            ApiClient api,
            Credentials credentials,
            GatewayLoads gateways) {
        this.gateways = gateways;
        this.credentials = credentials;
        this.self = self;
        this.host = host;
        this.member = host.member();
        this.book = book;
        this.api = api;
    }

    synchronized Observation observe() {
        if (latest == null || MonotonicClock.nanos() - latest.atNanos() > REUSE_NANOS) {
            latest = host.observe().join();
        }
        return latest;
    }

    /** Whoever has been told of a change must not then be shown the fleet without it. */
    synchronized void forgetObservation() {
        latest = null;
    }

    FleetView view() {
        Observation seen = observe();
        FleetStatus status = seen.status();
        FleetStatus.Leading leading = status.leading();
        List<FleetView.Feed> feeds = leading == null
                ? List.of()
                : leading.feeds().stream()
                        .map(feed -> new FleetView.Feed(
                                feed.peer().id(), url(feed.peer().api()).toString(), feed.report()))
                        .toList();
        ZoneReport zones = zones(status);
        return new FleetView(
                leader(leading != null),
                tip(seen),
                replicas(seen),
                self,
                blocks(status.chain()),
                leading == null || leading.waitingFor() == FleetStatus.Wait.NOTHING
                        ? null
                        : leading.waitingFor().toString(),
                status.replicas().stream()
                        .filter(FleetStatus.Replica::holdsTipBack)
                        .map(FleetStatus.Replica::id)
                        .toList(),
                Stream.of(Alarms.of(seen, member, credentials), zones.alarms(), crowding(status))
                        .flatMap(List::stream)
                        .toList(),
                members(),
                feeds.isEmpty() ? null : feeds.getFirst().url(),
                feeds,
                leading == null ? null : storage(status, leading),
                status.chain().level(),
                zones.zones(),
                gateways.reports(MonotonicClock.nanos()));
    }

    ZoneReport zones(FleetStatus status) {
        return ZoneReport.of(
                status,
                member.members().values().stream()
                        .flatMap(seat -> Stream.ofNullable(seat.zone()))
                        .toList(),
                member.group().majority());
    }

    /** For the cell that has most. */
    double gatewaysPerCell(FleetStatus status) {
        Map<String, Site> sites = new HashMap<>();
        status.replicas().stream()
                .filter(replica -> !replica.drained())
                .forEach(replica -> sites.put(replica.id(), new Site(replica.zone(), 0)));
        Cells cells = new Cells(sites);
        Map<String, Integer> byZone = gateways.countByZone(MonotonicClock.nanos());
        int all = byZone.values().stream().mapToInt(count -> count).sum();
        return byZone.entrySet().stream()
                .mapToDouble(zone -> cells.gatewaysEach(zone.getKey(), zone.getValue(), all))
                .max()
                .orElse(0);
    }

    private List<FleetView.Alarm> crowding(FleetStatus status) {
        double perCell = gatewaysPerCell(status);
        String message =
                "%d gateways share one cell of replicas, so each uses only a part of it, and reads the archive more; run at most %d, with more cores each"
                        .formatted((int) Math.ceil(perCell), Cells.MOST_GATEWAYS);
        return perCell > Cells.MOST_GATEWAYS ? List.of(new FleetView.Alarm("too_many_gateways", message)) : List.of();
    }

    URI url(Endpoint node) {
        return api.uri(node, "");
    }

    /** A node that has won the vote counts as the leader only once it acts as one. */
    private @Nullable String leader(boolean acting) {
        return member.leader().filter(leader -> acting || !leader.equals(self)).orElse(null);
    }

    private static FleetView.@Nullable TipView tip(Observation seen) {
        TipId tip = seen.status().tip();
        Tip chosen = seen.status().chain().tip();
        return tip == null
                ? null
                : new FleetView.TipView(
                        tip.height(),
                        tip.hash(),
                        tip.epoch(),
                        chosen == null ? 0 : chosen.finalHeight(),
                        NANOSECONDS.toMillis(seen.tipAgeNanos()));
    }

    private static List<FleetView.Replica> replicas(Observation seen) {

        return seen.status().replicas().stream()
                .map(replica -> new FleetView.Replica(
                        replica.id(),
                        replica.state() == ReplicaState.SERVING && seen.leasesHaveEnded()
                                ? ReplicaState.CATCHING_UP
                                : replica.state(),
                        replica.zone(),
                        replica.drained(),
                        replica.state() == ReplicaState.GONE ? null : "http://" + replica.queries(),
                        replica.height(),
                        replica.trouble(),
                        replica.report()))
                .toList();
    }

    private static FleetView.Storage storage(FleetStatus status, FleetStatus.Leading leading) {
        FleetStatus.Copies copies = leading.copies();
        return new FleetView.Storage(
                copies.tipAtReplicas(),
                copies.headAtReplicas(),
                copies.headAtFeeds(),
                NANOSECONDS.toMillis(leading.unrecordedNanos()),
                leading.unarchivedBlocks(),
                status.replicas().stream()
                        .map(FleetStatus.Replica::report)
                        .filter(Objects::nonNull)
                        .mapToLong(NodeReport::archiveReads)
                        .sum());
    }

    private static List<FleetView.Block> blocks(Chain chain) {
        Set<Registered> tipBranch = Set.copyOf(chain.tipBranch());
        Set<Registered> headBranch = Set.copyOf(chain.headBranch());
        return chain.blocks().stream()
                .map(entry -> new FleetView.Block(
                        entry.height(),
                        entry.hash(),
                        entry.block().parent(),
                        entry.block().sizeBytes(),
                        tipBranch.contains(entry),
                        headBranch.contains(entry)))
                .toList();
    }

    private List<FleetView.Member> members() {
        Map<String, MemberStatus> heard = member.members();
        return book.seats().stream()
                .map(seat -> {
                    MemberStatus status = heard.get(seat);
                    String url = url(book.endpoint(seat)).toString();
                    return status == null
                            ? new FleetView.Member(seat, url, FleetView.Member.UNREACHABLE, 0, 0, 0, null)
                            : new FleetView.Member(
                                    seat,
                                    url,
                                    status.role().name().toLowerCase(Locale.ROOT),
                                    status.generationNumber(),
                                    status.term(),
                                    status.end().index(),
                                    status.version());
                })
                .toList();
    }
}
