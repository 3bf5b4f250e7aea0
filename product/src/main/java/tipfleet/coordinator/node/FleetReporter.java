package tipfleet.coordinator.node;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.stream.Collectors.toMap;

import java.net.URI;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tipfleet.coordinator.node.CoordinatorHost.Observation;
import tipfleet.coordinator.raft.MemberStatus;
import tipfleet.coordinator.raft.RaftMember;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.protocol.chain.Peer;
import tipfleet.protocol.chain.Registered;
import tipfleet.protocol.chain.Tip;
import tipfleet.protocol.leader.FleetStatus;
import tipfleet.runtime.control.AddressBook;
import tipfleet.runtime.control.FleetView;
import tipfleet.runtime.net.ApiClient;
import tipfleet.runtime.net.Ports;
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
    private final int fleetSize;
    private @Nullable Observation latest;

    FleetReporter(String self, CoordinatorHost host, AddressBook book, ApiClient api, int fleetSize) {
        this.self = self;
        this.host = host;
        this.member = host.member();
        this.book = book;
        this.api = api;
        this.fleetSize = fleetSize;
    }

    synchronized Observation observe() {
        if (latest == null || MonotonicClock.nanos() - latest.atNanos() > REUSE_NANOS) {
            latest = host.observe().join();
        }
        return latest;
    }

    FleetView view() {
        Observation seen = observe();
        FleetStatus status = seen.status();
        FleetStatus.Leading leading = status.leading();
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
                Alarms.of(seen, member, fleetSize),
                members(),
                seen.peers().feeds().stream()
                        .findFirst()
                        .map(feed -> url(feed.api()).toString())
                        .orElse(null));
    }

    URI url(Endpoint node) {
        return api.uri(node, "");
    }

    /** A node that has won the vote counts as the leader only once it acts as one. */
    private @Nullable String leader(boolean acting) {
        return member.leader().filter(leader -> acting || !leader.equals(self)).orElse(null);
    }

    private static FleetView.@Nullable TipView tip(Observation seen) {
        Tip tip = seen.status().chain().tip();
        return tip == null
                ? null
                : new FleetView.TipView(
                        tip.block().height(),
                        tip.block().hash(),
                        tip.epoch(),
                        tip.finalHeight(),
                        NANOSECONDS.toMillis(seen.tipAgeNanos()));
    }

    private static List<FleetView.Replica> replicas(Observation seen) {
        Map<String, String> urls =
                seen.peers().replicas().stream().collect(toMap(Peer::id, peer -> "http://" + front(peer)));
        return seen.status().replicas().stream()
                .map(replica -> new FleetView.Replica(
                        replica.id(),
                        replica.state(),
                        replica.drained(),
                        urls.get(replica.id()),
                        replica.height(),
                        replica.trouble()))
                .toList();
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
                            ? new FleetView.Member(seat, url, FleetView.Member.UNREACHABLE, 0, 0)
                            : new FleetView.Member(
                                    seat,
                                    url,
                                    status.role().name().toLowerCase(Locale.ROOT),
                                    status.term(),
                                    status.end().index());
                })
                .toList();
    }

    /** A replica is known by its internal port, and its URL has the one before. */
    private static Endpoint front(Peer peer) {
        return new Endpoint(peer.api().host(), Math.max(0, peer.api().port() - Ports.internal(0)));
    }
}
