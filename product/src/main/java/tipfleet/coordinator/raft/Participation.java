package tipfleet.coordinator.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.coordinator.raft.MemberStatus.Role;
import tipfleet.coordinator.raft.PeerMessage.Report;
import tipfleet.protocol.ledger.Bytes;

/**
 * Whether a member takes part, and with which log. Owned by the log's thread, except where stated.
 *
 * <pre>
 * start --> {@link Recovery} -- the log is written anew --> {@link Consensus}
 *              ^------------------ a write fails ---------------'
 * </pre>
 *
 * <p>After a write has failed, as on a full disk, nobody knows what the file holds. That is what recovery is for, so the
 * member steps aside and begins again as if it had crashed.
 */
final class Participation {
    private static final Logger LOG = LoggerFactory.getLogger(Participation.class);
    private static final long REWRITE_PAUSE_NANOS = MILLISECONDS.toNanos(500);
    private static final Instant CALENDAR_START = Instant.parse("2026-01-01T00:00:00Z");

    private final Group group;
    private final RaftMember.Host host;
    private final Postbox postbox;
    private final LogListener listener;
    private final Bytes emptyState;
    private DurableLog log;
    private @Nullable Recovery recovery;
    private @Nullable String diskTrouble;
    private boolean unreadable;
    private long rewriteAtNanos = Long.MIN_VALUE;
    private volatile @Nullable Consensus consensus;
    private volatile MemberStatus status;
    private volatile List<String> awaited = List.of();

    Participation(Group group, RaftMember.Host host, Postbox postbox, LogListener listener) throws IOException {
        this.group = group;
        this.host = host;
        this.postbox = postbox;
        this.listener = listener;
        this.log = openLog();
        this.emptyState = listener.snapshot();
        this.recovery = newRecovery();
        this.status = describe();
    }

    /** Null while the member recovers. Safe for any thread. */
    @Nullable
    Consensus consensus() {
        return consensus;
    }

    /** As of the last tick or change of state. Safe for any thread. */
    MemberStatus status() {
        return status;
    }

    /** The seats that the recovery is waiting to hear from. Safe for any thread. */
    List<String> awaited() {
        return awaited;
    }

    /** Stepping aside replaces it, so it must not be kept. */
    DurableLog log() {
        return log;
    }

    MemberStatus describe() {
        Consensus running = consensus;
        Role starting = log.isIntact() ? Role.RECOVERING : Role.BLANK;
        Role role = running == null ? starting : running.leads(log.term()) ? Role.LEADER : Role.FOLLOWER;
        return new MemberStatus(
                role,
                log.term(),
                log.end(),
                log.isCopied(),
                log.syncNanos(),
                log.slowestSyncNanos(),
                listener.reach(),
                diskTrouble);
    }

    void tick() {
        if (unreadable) {
            reopen();
        }
        recover();
        if (recovery != null) {
            postbox.broadcast(recovery.inquiry());
        }
        status = describe();
    }

    void heard(String peer, Report report) {
        if (recovery != null) {
            recovery.heard(peer, report);
            recover();
        }
    }

    void writeOff(String seat) {
        if (recovery != null) {
            recovery.writeOff(seat);
            recover();
        }
    }

    void stepAside(IOException cause) {
        if (diskTrouble == null) {
            LOG.error("{} cannot write its log, and takes no part until it can: {}", group.self(), cause.toString());
        }
        diskTrouble = Objects.requireNonNullElse(cause.getMessage(), cause.toString());
        rewriteAtNanos = host.logThread().nanos() + REWRITE_PAUSE_NANOS;
        Consensus running = consensus;
        consensus = null;
        if (running != null) {
            running.stop();
        }
        reopen();
        status = describe();
    }

    /** What failed the write, such as a lack of descriptors, may fail this too. The member then vouches for nothing. */
    private void reopen() {
        try {
            log = openLog();
            unreadable = false;
        } catch (IOException e) {
            log = new DurableLog(host.file(), host.logThread()::nanos);
            unreadable = true;
            return;
        }
        if (recovery == null) {
            postbox.changeTicket(host.random().nextLong());
            recovery = newRecovery();
        }
    }

    private void recover() {
        if (recovery == null || unreadable) {
            return;
        }
        if (!recovery.tryFinish(host.logThread().nanos())) {
            awaited = recovery.awaited();
            return;
        }
        awaited = List.of();
        if (host.logThread().nanos() < rewriteAtNanos) {
            return;
        }
        try {
            writeLog(recovery);
        } catch (IOException e) {
            stepAside(e);
            return;
        }
        recovery = null;
        takePart();
    }

    /** A setback begins a new term, so that no leader carries on without hearing of it. */
    private void writeLog(Recovery finished) throws IOException {
        boolean doubted = finished.mayLackCommits();
        int highest = Math.max(finished.highestTerm(), log.term());
        boolean restarted = finished.mostHaveStopped();
        int term = doubted ? Math.max(highest + 1, termByCalendar()) : restarted ? highest + 1 : highest;
        Setbacks found = new Setbacks(doubted ? term : 0, restarted ? term : 0);
        log.reset(term, group.self(), postbox.setbacks().merge(found), finished.log());
        postbox.learn(log.setbacks());
        if (doubted) {
            LOG.warn(
                    "most of the coordinators' logs are copies or are lost, so the leader will wait for the feed and every replica");
        }
    }

    /**
     * Raft takes two entries of one term and index for the same, and a lost history has used terms that nobody can name.
     * Elections average far under one a second, so this is above them all. A wrong clock loses only that, and is capped
     * to leave room for later terms.
     */
    private int termByCalendar() {
        return Math.clamp(
                Duration.between(CALENDAR_START, host.calendar().instant()).toSeconds(), 0, 1 << 30);
    }

    private void takePart() {
        if (diskTrouble != null) {
            LOG.info("{} can write its log again, and takes part", group.self());
            diskTrouble = null;
            // Raft is about to apply the log from its beginning.
            listener.restore(emptyState);
        }
        Consensus running =
                new Consensus(group, log, postbox, listener, host.logThread(), host.random(), this::stepAside);
        running.start();
        consensus = running;
        status = describe();
    }

    private Recovery newRecovery() {
        return new Recovery(group, host.random().nextLong(), log);
    }

    private DurableLog openLog() throws IOException {
        DurableLog opened = DurableLog.open(host.file(), host.logThread()::nanos);
        postbox.learn(opened.setbacks());
        return opened;
    }
}
