package tipfleet.coordinator.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.SortedMap;
import java.util.concurrent.Semaphore;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.coordinator.raft.PeerMessage.Hello;
import tipfleet.coordinator.raft.PeerMessage.Inquiry;
import tipfleet.coordinator.raft.PeerMessage.Probe;
import tipfleet.coordinator.raft.PeerMessage.ProbeReply;
import tipfleet.coordinator.raft.PeerMessage.Report;
import tipfleet.protocol.ledger.Bytes;

/**
 * One member of a replicated log. It takes each call, message and timer to the part and the thread that deal with it.
 * Its public methods are safe for any thread and never wait for the disk.
 */
public final class RaftMember {
    private static final Logger LOG = LoggerFactory.getLogger(RaftMember.class);
    private static final long PULSE_NANOS = MILLISECONDS.toNanos(50);
    /** Messages beyond this many, waiting for a stuck disk, are dropped. */
    private static final int INBOX_LIMIT = 256;

    /**
     * What a member runs on.
     *
     * @param logThread may block on the file
     * @param pulseThread must never block
     * @param network sends to a peer without blocking, from any thread; it may lose messages
     * @param random must differ between starts
     * @param calendar is read only when most logs are copies or lost, to pick a term
     */
    public record Host(
            LogFile file,
            Scheduler logThread,
            Scheduler pulseThread,
            BiConsumer<String, Envelope> network,
            Random random,
            InstantSource calendar) {}

    private final Group group;
    private final Host host;
    private final Postbox postbox;
    private final Participation participation;
    private final Witness witness;
    private final Probes probes;
    private final PeerWatch peers = new PeerWatch();
    private final Succession succession = new Succession();
    private final Semaphore inbox = new Semaphore(INBOX_LIMIT);

    /** Makes the file a founding member's. Nothing else does, so an empty disk never founds a cluster. */
    public static void format(LogFile file) throws IOException {
        if (file.read().length > 0) {
            throw new IOException("it already has a log");
        }
        DurableLog.open(file, () -> 0).reset(0, null, Setbacks.NONE, LogImage.EMPTY);
    }

    public RaftMember(Group group, Host host, LogListener listener) throws IOException {
        this.group = group;
        this.host = host;
        this.postbox = new Postbox(group, host.network(), host.random().nextLong());
        this.participation = new Participation(group, host, postbox, listener);
        this.witness = new Witness(host, postbox, participation);
        this.probes = new Probes(group, postbox, listener, this::enqueue);
    }

    public void start() {
        host.logThread().execute(this::tick);
        host.pulseThread().execute(this::pulse);
    }

    /** Appends the commands, unless this member's leadership of the term has ended. */
    public void propose(int term, List<Bytes> commands) {
        Consensus running = participation.consensus();
        if (running != null) {
            host.logThread().execute(() -> running.propose(term, commands));
        }
    }

    /** Begins a quorum round. Rounds count up from 1 or more in each term. */
    public void confirm(int term, long round) {
        Consensus running = participation.consensus();
        if (running != null && running.leads(term)) {
            probes.beginRound(term, round);
        }
    }

    /** Asks a follower to take over. Returns false if this member does not lead, or no follower could. */
    public boolean handOver() {
        return handOverTo(peer -> Succession.reachesEnough(peer, status())) || handOverTo(peer -> true);
    }

    /** Lets a recovery that is under way go on without the seat's log, at the risk of losing what only it held. */
    public void writeOff(String seat) {
        host.logThread().execute(() -> participation.writeOff(seat));
    }

    public Group group() {
        return group;
    }

    /** As of at most a fifth of a second ago, unless the disk is stuck. */
    public MemberStatus status() {
        return participation.status();
    }

    public Optional<String> leader() {
        return Optional.ofNullable(participation.consensus()).map(Consensus::leader);
    }

    /** This member, and the peers that it has heard from lately. */
    public SortedMap<String, MemberStatus> members() {
        SortedMap<String, MemberStatus> members =
                peers.recent(host.pulseThread().nanos());
        members.put(group.self(), status());
        return members;
    }

    /** The seats that this member's recovery is waiting to hear from. */
    public List<String> awaited() {
        return participation.awaited();
    }

    /** The connection from a peer has closed. If that was the leader, the election need not wait for its silence. */
    public void disconnected(String peer) {
        peers.lost(peer);
        Consensus running = participation.consensus();
        if (running != null) {
            host.logThread().execute(() -> running.suspect(peer));
        }
    }

    public void receive(String peer, Envelope envelope) {
        postbox.received(peer, envelope);
        Consensus running = participation.consensus();
        switch (envelope.message()) {
            case Hello hello ->
                peers.heard(peer, hello.status(), host.pulseThread().nanos());
            case Inquiry inquiry -> enqueue(() -> witness.asked(peer, inquiry));
            case Report report -> enqueue(() -> participation.heard(peer, report));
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
        Consensus running = participation.consensus();
        if (running != null) {
            int term = running.term();
            if (running.leads(term)) {
                probes.pulse(term, !running.isStuck(host.pulseThread().nanos(), status().syncNanos()));
            }
        }
        host.pulseThread().schedule(this::pulse, PULSE_NANOS);
    }

    private void tick() {
        participation.tick();
        postbox.broadcast(new Hello(status()));
        handOverTo(succession.betterThan(
                status(), peers.recent(host.pulseThread().nanos()).values()));
        host.logThread().schedule(this::tick, PeerWatch.HELLO_NANOS);
    }

    private boolean handOverTo(Predicate<MemberStatus> suitable) {
        Consensus running = participation.consensus();
        if (running == null || !running.leads(running.term())) {
            return false;
        }
        Optional<String> heir =
                peers.heir(running.term(), suitable, host.pulseThread().nanos());
        heir.ifPresent(peer -> host.logThread().execute(() -> {
            if (running.handOver(peer)) {
                LOG.info("handing over to {}; this member reaches {}", peer, status().reach());
            }
        }));
        return heir.isPresent();
    }
}
