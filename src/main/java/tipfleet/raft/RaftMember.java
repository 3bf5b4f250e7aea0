package tipfleet.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.SortedMap;
import java.util.concurrent.Semaphore;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.ledger.Bytes;
import tipfleet.raft.LogImage.Position;
import tipfleet.raft.MemberStatus.Role;
import tipfleet.raft.PeerMessage.AskVote;
import tipfleet.raft.PeerMessage.Hello;
import tipfleet.raft.PeerMessage.Inquiry;
import tipfleet.raft.PeerMessage.Probe;
import tipfleet.raft.PeerMessage.ProbeReply;
import tipfleet.raft.PeerMessage.Report;

/**
 * One member of a replicated log. It starts in {@link Recovery}, and only then runs Raft. Its public methods are safe
 * for any thread and never wait for the disk.
 *
 * <p>After a write has failed, as on a full disk, nobody knows what the file holds. That is what recovery is for, so the
 * member steps aside and begins again as if it had crashed. It is back once it can write its whole log anew.
 */
public final class RaftMember {
    private static final Logger LOG = LoggerFactory.getLogger(RaftMember.class);
    private static final long PULSE_NANOS = MILLISECONDS.toNanos(50);
    /** Messages beyond this many, waiting for a stuck disk, are dropped. */
    private static final int INBOX_LIMIT = 256;

    private static final long REWRITE_PAUSE_NANOS = MILLISECONDS.toNanos(500);

    /**
     * What a member runs on.
     *
     * @param logThread may block on the file
     * @param pulseThread must never block
     * @param network sends to a peer without blocking, from any thread; it may lose messages
     * @param random must differ between starts
     */
    public record Host(
            LogFile file,
            Scheduler logThread,
            Scheduler pulseThread,
            BiConsumer<String, Envelope> network,
            Random random) {}

    private final Group group;
    private final Host host;
    private final LogListener listener;
    private final Bytes emptyState;
    private final Postbox postbox;
    private final Probes probes;
    private final PeerWatch peers = new PeerWatch();
    private final Succession succession = new Succession();
    private final Semaphore inbox = new Semaphore(INBOX_LIMIT);
    private final Map<String, Long> helpedStarts = new HashMap<>();
    private DurableLog log;
    private @Nullable Recovery recovery;
    private @Nullable String diskTrouble;
    private long rewriteAtNanos = Long.MIN_VALUE;
    private volatile @Nullable Consensus consensus;
    private volatile MemberStatus status;
    private volatile List<String> awaited = List.of();

    /** Makes the file a founding member's. Nothing else does, so an empty disk never founds a cluster. */
    public static void format(LogFile file) throws IOException {
        if (file.read().length > 0) {
            throw new IOException("it already has a log");
        }
        DurableLog.open(file, () -> 0).reset(0, null, LogImage.EMPTY);
    }

    public RaftMember(Group group, Host host, LogListener listener) throws IOException {
        this.group = group;
        this.host = host;
        this.listener = listener;
        this.log = DurableLog.open(host.file(), host.logThread()::nanos);
        this.postbox = new Postbox(group, host.network(), host.random().nextLong());
        this.probes = new Probes(group, postbox, listener, this::enqueue);
        this.emptyState = listener.snapshot();
        this.recovery = newRecovery();
        this.status = describe();
    }

    public void start() {
        host.logThread().execute(this::tick);
        host.pulseThread().execute(this::pulse);
    }

    /** Appends the commands, unless this member's leadership of the term has ended. */
    public void propose(int term, List<Bytes> commands) {
        Consensus running = consensus;
        if (running != null) {
            host.logThread().execute(() -> running.propose(term, commands));
        }
    }

    /** Begins a quorum round. Rounds count up from 1 or more in each term. */
    public void confirm(int term, long round) {
        Consensus running = consensus;
        if (running != null && running.leads(term)) {
            probes.beginRound(term, round);
        }
    }

    /** Asks a follower to take over. Returns false if this member does not lead, or no follower could. */
    public boolean handOver() {
        return handOverTo(peer -> Succession.reachesEnough(peer, status)) || handOverTo(peer -> true);
    }

    /** Lets a recovery that is under way go on without the seat's log, at the risk of losing what only it held. */
    public void writeOff(String seat) {
        host.logThread().execute(() -> {
            if (recovery != null) {
                recovery.writeOff(seat);
                recover();
            }
        });
    }

    public Group group() {
        return group;
    }

    /** As of at most a fifth of a second ago, unless the disk is stuck. */
    public MemberStatus status() {
        return status;
    }

    public Optional<String> leader() {
        return Optional.ofNullable(consensus).map(Consensus::leader);
    }

    /** This member, and the peers that it has heard from lately. */
    public SortedMap<String, MemberStatus> members() {
        SortedMap<String, MemberStatus> members =
                peers.recent(host.pulseThread().nanos());
        members.put(group.self(), status);
        return members;
    }

    /** The seats that this member's recovery is waiting to hear from. */
    public List<String> awaited() {
        return awaited;
    }

    /** The connection from a peer has closed. If that was the leader, the election need not wait for its silence. */
    public void disconnected(String peer) {
        peers.lost(peer);
        Consensus running = consensus;
        if (running != null) {
            host.logThread().execute(() -> running.suspect(peer));
        }
    }

    public void receive(String peer, Envelope envelope) {
        postbox.received(peer, envelope);
        Consensus running = consensus;
        switch (envelope.message()) {
            case Hello hello ->
                peers.heard(peer, hello.status(), host.pulseThread().nanos());
            case Inquiry inquiry -> enqueue(() -> help(peer, inquiry));
            case Report report -> enqueue(() -> heard(peer, report));
            case Probe probe when running != null -> probes.probed(peer, probe, running);
            case ProbeReply reply when running != null -> probes.answered(peer, reply, running);
            case PeerMessage.Raft message
            when running != null ->
                enqueue(() -> {
                    if (!postbox.isVoidBallot(envelope)) {
                        running.receive(peer, message);
                    }
                });
            default -> {} // Not for a member that is still recovering.
        }
    }

    private void enqueue(Runnable task) {
        if (inbox.tryAcquire()) {
            host.logThread().execute(() -> {
                inbox.release();
                task.run();
            });
        }
    }

    private void pulse() {
        Consensus running = consensus;
        if (running != null) {
            int term = running.term();
            if (running.leads(term)) {
                probes.pulse(term, !running.isStuck(host.pulseThread().nanos(), status.syncNanos()));
            }
        }
        host.pulseThread().schedule(this::pulse, PULSE_NANOS);
    }

    private void tick() {
        recover();
        if (recovery != null) {
            postbox.broadcast(recovery.inquiry());
        }
        status = describe();
        postbox.broadcast(new Hello(status));
        handOverTo(succession.betterThan(
                status, peers.recent(host.pulseThread().nanos()).values()));
        host.logThread().schedule(this::tick, PeerWatch.HELLO_NANOS);
    }

    private boolean handOverTo(Predicate<MemberStatus> suitable) {
        Consensus running = consensus;
        if (running == null || !running.leads(running.term())) {
            return false;
        }
        Optional<String> heir =
                peers.heir(running.term(), suitable, host.pulseThread().nanos());
        heir.ifPresent(peer -> host.logThread().execute(() -> {
            if (running.handOver(peer)) {
                LOG.info("handing over to {}; this member reaches {}", peer, status.reach());
            }
        }));
        return heir.isPresent();
    }

    private MemberStatus describe() {
        Consensus running = consensus;
        Role starting = log.isIntact() ? Role.RECOVERING : Role.BLANK;
        Role role = running == null ? starting : running.leads(log.term()) ? Role.LEADER : Role.FOLLOWER;
        return new MemberStatus(
                role, log.term(), log.end(), log.syncNanos(), log.slowestSyncNanos(), listener.reach(), diskTrouble);
    }

    private void heard(String peer, Report report) {
        if (recovery != null) {
            recovery.heard(peer, report);
            recover();
        }
    }

    private void recover() {
        if (recovery == null) {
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
            log.reset(Math.max(recovery.highestTerm(), log.term()), group.self(), recovery.log());
        } catch (IOException e) {
            stepAside(e);
            return;
        }
        recovery = null;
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
        return new Recovery(group, host.random().nextLong(), log.isIntact(), log.term(), log.image());
    }

    private void stepAside(IOException cause) {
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
        try {
            log = DurableLog.open(host.file(), host.logThread()::nanos);
        } catch (IOException e) {
            listener.failed(e);
        }
        if (recovery == null) {
            postbox.changeTicket(host.random().nextLong());
            recovery = newRecovery();
        }
        status = describe();
    }

    private void help(String peer, Inquiry inquiry) {
        Long before = helpedStarts.put(peer, inquiry.start());
        if (before == null || before != inquiry.start()) {
            postbox.changeTicket(host.random().nextLong());
            postbox.broadcast(new Hello(status));
        }
        Consensus running = consensus;
        if (log.term() < inquiry.minimumTerm() && running != null) {
            // MicroRaft takes up the term of any request for a vote, even one that it refuses.
            running.receive(peer, new AskVote(inquiry.minimumTerm(), Position.START, false));
        } else if (log.term() < inquiry.minimumTerm() && log.isIntact()) {
            log.setTerm(inquiry.minimumTerm(), null);
        }
        // Behind the messages that MicroRaft has been handed already, such as a request that echoed the old ticket.
        host.logThread().execute(() -> report(peer, inquiry));
    }

    private void report(String peer, Inquiry inquiry) {
        try {
            if (log.isIntact()) {
                log.syncTerm();
            }
            LogImage copy = log.end().isAfter(inquiry.have()) ? log.image() : null;
            postbox.send(peer, new Report(inquiry.start(), describe(), copy));
        } catch (IOException e) {
            stepAside(e);
        }
    }
}
