package tipfleet.coordinator.raft;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Predicate;
import tipfleet.coordinator.raft.MemberStatus.Role;
import tipfleet.coordinator.raft.PeerMessage.Inquiry;
import tipfleet.coordinator.raft.PeerMessage.Report;

/**
 * Decides when a starting member may join in, and with which log. Pure: it is given reports and the time.
 *
 * <p>An old disk looks like any other, so every start assumes that the member has forgotten entries that it
 * acknowledged and votes that it cast. A <em>witness</em> is a peer that answers from an intact log, even if it is
 * starting too. Witnesses that are a majority by themselves overlap every quorum that this member was ever part of. So
 * the most up-to-date of their logs has every committed entry, and the highest of their terms is at least that of any
 * leader whom this member helped.
 *
 * <p>What remains is a leader that was not heard. It may still count a forgotten acknowledgement toward an entry that no
 * witness has yet. So unless everyone, or the leader of the highest term, has answered, the witnesses are first
 * <em>fenced</em>: moved to a later term, in which they refuse that leader.
 *
 * <p>An <em>original</em> is an intact log that is no copy. If those are a majority, the others have nothing to add, and
 * are passed over: a copy may be of a history that the cluster has lost, and so look better than it is.
 */
final class Recovery {
    /** How long to hold out for the last peer of five. It spares a fence, and makes up for a second old disk. */
    static final long PATIENCE_NANOS = SECONDS.toNanos(2);

    private final Group group;
    private final long start;
    private final boolean intact;
    private final boolean original;
    private final Map<String, MemberStatus> reports = new HashMap<>();
    private final Set<String> writtenOff = new HashSet<>();
    private LogImage bestOfAll;
    private LogImage bestOriginal;
    private int highestTerm;
    private int fenceTerm;
    private OptionalLong enoughSinceNanos = OptionalLong.empty();

    Recovery(Group group, long start, DurableLog own) {
        this.group = group;
        this.start = start;
        this.intact = own.isIntact();
        this.original = intact && !own.isCopied();
        this.highestTerm = own.term();
        this.bestOfAll = own.image();
        this.bestOriginal = original ? bestOfAll : LogImage.EMPTY;
    }

    Inquiry inquiry() {
        return new Inquiry(start, fenceTerm, bestOriginal.end());
    }

    void heard(String peer, Report report) {
        if (report.start() != start) {
            return;
        }
        reports.put(peer, report.status());
        highestTerm = Math.max(highestTerm, report.status().term());
        if (report.log() != null) {
            bestOfAll = better(bestOfAll, report.log());
            bestOriginal = isOriginal(report.status()) ? better(bestOriginal, report.log()) : bestOriginal;
        }
    }

    /** The operator's word that a seat's disk is lost for good, and with it whatever only that disk knew. */
    void writeOff(String seat) {
        writtenOff.add(seat);
    }

    /** Returns whether the member may start, from {@link #log} and with its vote in {@link #highestTerm} spent. */
    boolean tryFinish(long nowNanos) {
        if (group.peers().isEmpty()) {
            return intact || (writtenOff.contains(group.self()) && hasHistory());
        }
        boolean anyLog = intact || hasHistory() || reports.values().stream().anyMatch(Recovery::isWitness);
        if (!anyLog || !isMajority(Recovery::isWitness)) {
            return false;
        }
        if (peersThat(status -> true) == group.peers().size()) {
            return true;
        }
        boolean leaderHeard =
                reports.values().stream().anyMatch(peer -> peer.role() == Role.LEADER && peer.term() == highestTerm);
        if (leaderHeard && isMajority(peer -> peer.role().votes())) {
            return true;
        }
        if (enoughSinceNanos.isEmpty()) {
            enoughSinceNanos = OptionalLong.of(nowNanos);
        }
        if (nowNanos - enoughSinceNanos.getAsLong() < PATIENCE_NANOS) {
            return false;
        }
        if (!leaderHeard && fenceTerm == 0) {
            fenceTerm = highestTerm + 1;
        }
        return leaderHeard || isMajority(peer -> isWitness(peer) && peer.term() >= fenceTerm);
    }

    /**
     * Whether a whole quorum may have forgotten an entry: the originals, this member's among them,
     * are too few to overlap every quorum. Raft cannot mend that, so it tells its leaders.
     */
    boolean mayLackCommits() {
        long originals = reports.values().stream().filter(Recovery::isOriginal).count();
        return originals + (original ? 1 : 0) < group.majority();
    }

    /** Whether the peers that run are too few to overlap every quorum. Only then can old disks lose an entry unseen. */
    boolean mostHaveStopped() {
        return reports.values().stream().filter(peer -> peer.role().votes()).count() < group.majority();
    }

    LogImage log() {
        return mayLackCommits() ? bestOfAll : bestOriginal;
    }

    int highestTerm() {
        return highestTerm;
    }

    /** The seats that have not vouched for a log yet. */
    List<String> awaited() {
        return (group.peers().isEmpty() ? group.seats() : group.peers())
                .stream().filter(seat -> !counts(seat, Recovery::isWitness)).toList();
    }

    private boolean hasHistory() {
        return bestOfAll.end().index() > 0;
    }

    private boolean isMajority(Predicate<MemberStatus> condition) {
        return peersThat(condition) >= group.majority();
    }

    private long peersThat(Predicate<MemberStatus> condition) {
        return group.peers().stream().filter(peer -> counts(peer, condition)).count();
    }

    private boolean counts(String seat, Predicate<MemberStatus> condition) {
        MemberStatus status = reports.get(seat);
        return writtenOff.contains(seat) || (status != null && condition.test(status));
    }

    private static LogImage better(LogImage held, LogImage offered) {
        return offered.end().isAfter(held.end()) ? offered : held;
    }

    private static boolean isOriginal(MemberStatus peer) {
        return isWitness(peer) && !peer.copied();
    }

    private static boolean isWitness(MemberStatus peer) {
        return peer.role() != Role.BLANK;
    }
}
