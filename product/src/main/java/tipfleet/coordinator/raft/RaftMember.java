package tipfleet.coordinator.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.time.InstantSource;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.coordinator.raft.PeerMessage.Hello;
import tipfleet.coordinator.raft.PeerMessage.Ping;
import tipfleet.coordinator.raft.PeerMessage.Pong;
import tipfleet.coordinator.raft.PeerMessage.Probe;
import tipfleet.coordinator.raft.PeerMessage.ProbeReply;
import tipfleet.protocol.StartNumbers;
import tipfleet.protocol.Terms;
import tipfleet.protocol.ledger.Bytes;

/**
 * One member of a replicated log. It takes each call, message and timer to the part and the thread that deal with it.
 * Its public methods are safe for any thread and never wait for the disk. Their terms are those of {@link Terms}.
 */
public final class RaftMember {
    private static final Logger LOG = LoggerFactory.getLogger(RaftMember.class);
    private static final long PULSE_NANOS = MILLISECONDS.toNanos(50);
    private static final long HUNG_NANOS = MILLISECONDS.toNanos(1000);
    /** Messages beyond this many, waiting for a stuck disk, are dropped. */
    private static final int INBOX_LIMIT = 256;

    /**
     * What a member runs on.
     *
     * @param logThread may block on the file
     * @param pulseThread must never block
     * @param network sends to a peer without blocking, from any thread; it may lose messages
     * @param random must differ between starts
     * @param calendar is read once for each start number and each claim, and may be wrong
     * @param holdsMovedSeat whether an operator has moved this member's seat, and no peer looks for it elsewhere than here
     * @param addresses where this member takes each seat to be
     */
    public record Host(
            LogFile file,
            RecoveryArchive archive,
            TaskThread logThread,
            TaskThread pulseThread,
            BiConsumer<String, Envelope> network,
            Random random,
            InstantSource calendar,
            BooleanSupplier holdsMovedSeat,
            Supplier<Map<String, String>> addresses) {}

    private final Group group;
    private final Host host;
    private final StateFunctions states;
    private final StartNumberTable numbers;
    private final PeerSender sender;
    private final RoundTrips roundTrips;
    private final MemberLifecycle lifecycle;
    private final PeerWatch peers = new PeerWatch();
    private final TransferPolicy transferPolicy = new TransferPolicy();
    private final Stalemate stalemate;
    private final Semaphore inbox = new Semaphore(INBOX_LIMIT);

    /** Gives a member of a new cluster its empty log. Nothing else does, so empty disks never found a cluster. */
    public static void format(LogFile file) throws IOException {
        DurableLog.create(file);
    }

    /** Converts the file if release 0.4.0 wrote it. The function gives the state after that release's commands. */
    public static void upgrade(LogFile file, Function<LogImage, Bytes> replay) throws IOException {
        DurableLog.upgrade(file, replay);
    }

    /** @throws ReplacedException if the file's last process was replaced by another */
    public RaftMember(Group group, Host host, LogStateMachine machine, LogListener listener, StateFunctions states)
            throws IOException {
        this.group = group;
        this.host = host;
        this.states = states;
        this.numbers = new StartNumberTable(group, host.calendar(), host.random());
        this.sender =
                new PeerSender(group, host.network(), numbers, host.random().nextLong());
        this.roundTrips = new RoundTrips(group);
        this.stalemate = new Stalemate(group);
        this.lifecycle = new MemberLifecycle(
                new MemberContext(group, host, machine, listener, states, numbers, sender, peers, roundTrips));
    }

    public void start() {
        host.logThread().execute(this::tick);
        host.pulseThread().execute(this::pulse);
        host.pulseThread().execute(this::ping);
    }

    /** Appends the commands, unless this member's leadership of the term has ended. */
    public void propose(long term, List<Bytes> commands) {
        runningIn(term)
                .ifPresent(running -> host.logThread().execute(() -> running.propose(Terms.raftTerm(term), commands)));
    }

    /** Begins a quorum round. Rounds count up from 1 or more in each term. */
    public void confirm(long term, long round) {
        runningIn(term)
                .filter(running -> running.leads(Terms.raftTerm(term)))
                .ifPresent(running -> running.probes().beginRound(Terms.raftTerm(term), round));
    }

    /** Stores the committed state in the archive, and retries while this member leads. Numbers count up in each term. */
    public void writeRecord(long term, long number) {
        runningIn(term)
                .ifPresent(
                        running -> host.logThread().execute(() -> running.writeRecord(Terms.raftTerm(term), number)));
    }

    /** Founds the next generation, if this member leads in that term. */
    public void endGeneration(long term, String reason) {
        runningIn(term).ifPresent(running -> host.logThread().execute(() -> running.end(Terms.raftTerm(term), reason)));
    }

    /** The answer to {@link LogListener#askForChains}. */
    public void offer(ReplicaChain chain) {
        host.logThread().execute(() -> lifecycle.offered(chain));
    }

    /** Asks a follower to take over. Returns false if this member does not lead, or no follower could. */
    public boolean handOver() {
        return handOverTo(peer -> TransferPolicy.reachesEnough(peer, status())) || handOverTo(peer -> true);
    }

    /** For {@linkplain RestorePermit a minute at most}, lets this member found a generation from the archive although no member has a log. */
    public void restore() {
        host.logThread().execute(() -> lifecycle.restore(false));
    }

    /** The same, for a {@linkplain CloneIds clone} of a fleet that goes on. */
    public void restoreAsClone() {
        host.logThread().execute(() -> lifecycle.restore(true));
    }

    /** Asks the archive whether this member lacks the fleet's last restore, as an old host or an empty folder does. */
    public CompletableFuture<Boolean> isLeft() {
        return recordedRestores().thenApply(recorded -> Candidates.isLeft(restores(), recorded));
    }

    /** This member's restores, or the archive's if those have left it. */
    public CompletableFuture<List<Long>> fleetsRestores() {
        return recordedRestores()
                .thenApply(recorded -> Candidates.isLeft(restores(), recorded) ? recorded : restores());
    }

    private CompletableFuture<List<Long>> recordedRestores() {
        return host.archive()
                .newestSoundRecord()
                .thenApply(record ->
                        record.map(found -> states.restores(found.state())).orElse(List.of()));
    }

    /** The ids of the restores that this member's log descends from. */
    public List<Long> restores() {
        return lifecycle.restores();
    }

    /** Whether a history with the first restores is one that the other's last has given up. */
    public static boolean isLeft(List<Long> restores, List<Long> other) {
        return Candidates.isLeft(restores, other);
    }

    /** A seat is at another address than this member thought. */
    public void seatMoved() {
        host.logThread().execute(lifecycle::seatMoved);
    }

    /** That seat is this member's own. To be called before the start numbers that came with the news are learnt. */
    public void ownSeatMoved() {
        lifecycle.ownSeatMoved();
    }

    public StartNumbers startNumbers() {
        return numbers.known();
    }

    /** Takes in a peer's table that came outside an envelope, as it does to a process that nobody sends to any more. */
    public void learn(StartNumbers heard) {
        numbers.learn(heard);
        enqueue(lifecycle::advance);
    }

    /** A peer has found another process at this member's address, which has that start number and runs Raft. */
    public void succeededBy(long startNumber) {
        enqueue(() -> lifecycle.succeededBy(startNumber));
    }

    public Group group() {
        return group;
    }

    /** As of at most a fifth of a second ago, unless the disk is stuck. */
    public MemberStatus status() {
        return lifecycle.status();
    }

    /** Empty too while this member's disk hangs, since it would not learn of an election. */
    public Optional<String> leader() {
        return isHung()
                ? Optional.empty()
                : Optional.ofNullable(lifecycle.consensus()).map(Consensus::leader);
    }

    /** Whether the log's thread has stood still for a second longer than it takes the others to replace a leader. */
    public boolean isHung() {
        Consensus running = lifecycle.consensus();
        return running != null && running.isStuck(host.pulseThread().nanos() - HUNG_NANOS, status().syncNanos());
    }

    /** This member, and the peers that it has heard from lately. */
    public NavigableMap<String, MemberStatus> members() {
        NavigableMap<String, MemberStatus> members =
                peers.recent(host.pulseThread().nanos());
        members.put(group.self(), status());
        return members;
    }

    /**
     * The members that a majority, this member included, finds far slower to reach than each other. None of that
     * majority heeds such a member as leader or candidate, so they elect one of their own. It need not cooperate, which
     * over a full link it could not. One slow link between two members changes nothing.
     */
    public List<String> slowMembers() {
        List<String> suspects = roundTrips.slowPeers();
        if (suspects.isEmpty()) {
            return suspects;
        }
        Collection<MemberStatus> others =
                peers.recent(host.pulseThread().nanos()).values();
        return suspects.stream()
                .filter(suspect -> 1
                                + others.stream()
                                        .filter(other -> other.slowPeers().contains(suspect))
                                        .count()
                        >= group.majority())
                .toList();
    }

    /** For how long this member has led with nothing to record, and has been unable to read the archive. */
    public long archiveUnreadableNanos() {
        return lifecycle.archiveUnreadableNanos();
    }

    public long quorumRoundTripNanos() {
        return roundTrips.quorumNanos();
    }

    /** While this member recovers: what it is waiting for, in words for the operator. */
    public Optional<String> obstacle() {
        return lifecycle.obstacle();
    }

    /** The connection from a peer has closed. If that was the leader, the election need not wait for its silence. */
    public void disconnected(String peer) {
        peers.lost(peer);
        Consensus running = lifecycle.consensus();
        if (running != null) {
            host.logThread().execute(() -> running.suspect(peer));
        }
    }

    public void receive(String peer, Envelope envelope) {
        numbers.learnFrom(peer, envelope.numbers());
        if (!numbers.isCurrent(peer, envelope.numbers().of(peer))) {
            return;
        }
        sender.received(peer, envelope);
        if (claimsToLead(envelope.message()) && slowMembers().contains(peer)) {
            return;
        }
        Consensus running = lifecycle.consensus();
        boolean ours = running != null && running.generation().equals(envelope.generation()) && !numbers.isOutranked();
        Optional<? extends PeerMessage> forLogThread = switch (envelope.message()) {
            case Hello hello -> {
                peers.heard(peer, hello.status(), host.pulseThread().nanos());
                yield Optional.of(hello);
            }
            case Ping(long sentAtNanos) -> {
                sender.send(peer, new Pong(sentAtNanos));
                yield Optional.empty();
            }
            case Pong(long sentAtNanos) -> {
                roundTrips.answered(peer, sentAtNanos, host.pulseThread().nanos());
                yield Optional.empty();
            }
            case Probe probe when running != null && ours -> running.probes().probed(peer, probe, running.term());
            case ProbeReply reply
            when running != null && ours -> running.probes().answered(peer, reply);
            default -> Optional.of(envelope.message());
        };
        forLogThread.ifPresent(message -> enqueue(() -> lifecycle.receive(peer, envelope.carrying(message))));
    }

    private static boolean claimsToLead(PeerMessage message) {
        return message instanceof Probe
                || message instanceof PeerMessage.Append
                || message instanceof PeerMessage.Install
                || message instanceof PeerMessage.AskPreVote
                || message instanceof PeerMessage.AskVote;
    }

    private Optional<Consensus> runningIn(long term) {
        return Optional.ofNullable(lifecycle.consensus())
                .filter(running -> running.generation().number() == Terms.generation(term));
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
        Consensus running = lifecycle.consensus();
        if (running != null) {
            int term = running.term();
            if (running.leads(term)) {
                running.probes().pulse(term, !running.isStuck(host.pulseThread().nanos(), status().syncNanos()));
            }
        }
        host.pulseThread().schedule(this::pulse, PULSE_NANOS);
    }

    private void ping() {
        roundTrips.update(host.pulseThread().nanos());
        sender.broadcast(new Ping(host.pulseThread().nanos()));
        host.pulseThread().schedule(this::ping, RoundTrips.PING_NANOS);
    }

    private void tick() {
        lifecycle.tick();
        long now = host.pulseThread().nanos();
        Collection<MemberStatus> heard = peers.recent(now).values();
        if (stalemate.hasLasted(status(), heard, now)) {
            lifecycle.foundAbove(0, "a waiting node cannot rejoin it, and too few of the others work");
        }
        Consensus running = lifecycle.consensus();
        handOverTo(transferPolicy.betterThan(status(), running != null && running.cannotReadArchive(), heard));
        host.logThread().schedule(this::tick, PeerWatch.HELLO_NANOS);
    }

    private boolean handOverTo(Predicate<MemberStatus> suitable) {
        Consensus running = lifecycle.consensus();
        if (running == null || !running.leads(running.term())) {
            return false;
        }
        Optional<String> heir = peers.heir(
                running.generation(),
                running.term(),
                suitable,
                roundTrips.slowPeers(),
                host.pulseThread().nanos());
        heir.ifPresent(peer -> host.logThread().execute(() -> {
            if (running.handOver(peer)) {
                LOG.info("handing over to {}; this member reaches {}", peer, status().reach());
            }
        }));
        return heir.isPresent();
    }
}
