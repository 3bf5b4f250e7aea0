package tipfleet.coordinator.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.coordinator.raft.MemberStatus.Role;
import tipfleet.coordinator.raft.PeerMessage.Claim;
import tipfleet.coordinator.raft.PeerMessage.Hello;
import tipfleet.coordinator.raft.PeerMessage.Inquiry;
import tipfleet.coordinator.raft.PeerMessage.Report;
import tipfleet.coordinator.raft.PeerMessage.Seed;
import tipfleet.protocol.StartNumbers;
import tipfleet.protocol.Terms;
import tipfleet.runtime.os.Release;

/**
 * Whether a member runs Raft, and in which generation. Owned by the log's thread, except where stated.
 *
 * <pre>
 * start --> {@link Recovery} -- it rejoins, or joins a new generation --> {@link Consensus}
 *              ^-- a claim by its leader, or while it has none; a higher generation; a failed write
 * </pre>
 *
 * <p>After a write has failed, as on a full disk, nobody knows what the file holds. That is what recovery is for, so the
 * member steps aside until it can write the file anew, and then begins again as if it had crashed.
 */
final class MemberLifecycle {
    private static final Logger LOG = LoggerFactory.getLogger(MemberLifecycle.class);
    private static final long REWRITE_PAUSE_NANOS = MILLISECONDS.toNanos(500);

    private interface Step {
        void run() throws IOException;
    }

    private final MemberContext member;
    private final Map<String, Long> helpedNonces = new HashMap<>();
    private final ArchiveProbe archiveProbe;
    private final RestorePermit restorePermit;
    private DurableLog log;
    private @Nullable Recovery recovery;
    private Map<String, Seed> invitations = Map.of();
    private @Nullable String diskTrouble;
    private StartNumbers announcedNumbers = StartNumbers.NONE;
    private long rewriteAtNanos;
    private int timesOutranked;
    /** The start number under which it last began to run, or 0. */
    private long ranAs;

    private boolean replaced;
    private volatile @Nullable Consensus consensus;
    private volatile List<Long> restores = List.of();
    private volatile boolean seatMovedSinceRun;
    private volatile MemberStatus status;
    private volatile @Nullable String obstacle;
    private volatile long archiveUnreadableNanos;

    MemberLifecycle(MemberContext member) throws IOException {
        this.member = member;
        this.archiveProbe = new ArchiveProbe(member);
        this.restorePermit = new RestorePermit(member::nanos);
        this.log = openLog();
        if (log.isReplaced()) {
            throw new ReplacedException(member.group().self());
        }
        member.numbers().learn(log.startNumbers());
        member.numbers().takeNewNumber();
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

    /** What the member's recovery is waiting for. Safe for any thread. */
    Optional<String> obstacle() {
        return Optional.ofNullable(obstacle);
    }

    /** Safe for any thread. */
    long archiveUnreadableNanos() {
        return archiveUnreadableNanos;
    }

    /** Those of its log, as of when it last began to wait or to run. Safe for any thread. */
    List<Long> restores() {
        return restores;
    }

    /** Safe for any thread. */
    void ownSeatMoved() {
        seatMovedSinceRun = true;
    }

    void tick() {
        if (diskTrouble != null && member.nanos() >= rewriteAtNanos) {
            rewrite();
        }
        step(() -> {
            if (recovery != null) {
                recovery.tick();
            }
        });
        if (status.role() == Role.LEADER) {
            archiveProbe.led(status);
        }
        archiveProbe.tick(log.position());
        Consensus running = consensus;
        archiveUnreadableNanos = running == null ? 0 : running.archiveUnreadableNanos();
        obstacle = recovery == null ? null : recovery.obstacle();
        announce();
    }

    void receive(String peer, Envelope envelope) {
        long startNumber = envelope.numbers().of(peer);
        step(() -> {
            if (!member.numbers().isCurrent(peer, startNumber)) {
                return;
            }
            Consensus running = consensus;
            if (running != null) {
                receiveWhileRunning(running, peer, envelope);
            }
            if (recovery != null) {
                recovery.receive(peer, startNumber, envelope.message());
            }
        });
    }

    void offered(ReplicaChain chain) {
        if (recovery != null) {
            recovery.offered(chain);
        }
    }

    void restore(boolean clone) {
        if (consensus == null) {
            restorePermit.grant(clone);
        }
    }

    /** Answers that a founding has gathered may be from the seat's old process. */
    void seatMoved() {
        member.peers().seatMoved(member.nanos());
        if (recovery != null) {
            recovery.abandon("a node has been replaced");
        }
    }

    /** That number cannot be {@linkplain #mayBeByAnEarlierProcess an earlier process's}. */
    void succeededBy(long startNumber) {
        if (!replaced && ranAs > 0 && startNumber > ranAs) {
            stopForGood();
        }
    }

    /** The leader ends its own generation, and founds the next. */
    void foundAbove(int number, String reason) {
        step(() -> leave(reason).claimAbove(number));
        announce();
    }

    /** Acts on start numbers that were learnt, or on the archive's reply. */
    void advance() {
        step(() -> {});
    }

    private void step(Step step) {
        try {
            if (member.numbers().isOutranked() && !replaced) {
                outranked();
            }
            if (replaced || diskTrouble != null) {
                return;
            }
            storeStartNumbers();
            step.run();
            if (recovery != null) {
                recovery.advance().ifPresent(this::run);
            }
        } catch (IOException e) {
            stepAside(e);
        }
    }

    private void storeStartNumbers() throws IOException {
        StartNumbers known = member.numbers().known();
        log.storeStartNumbers(known);
        if (!known.equals(announcedNumbers)) {
            announcedNumbers = known;
            member.machine().startNumbersChanged(known);
        }
    }

    private void receiveWhileRunning(Consensus running, String peer, Envelope envelope) {
        switch (envelope.message()) {
            case Hello(MemberStatus other)
            when other.generation() != null && other.generation().isAfter(running.generation()) ->
                leave(peer + " runs in the later generation "
                        + other.generation().number());
            case Hello(MemberStatus other)
            when other.role() == Role.LEADER && running.generation().equals(other.generation()) ->
                running.inheritCheck(other.isChecked());
            case Claim claim
            when (running.leader() == null || peer.equals(running.leader()))
                    && claim.generation().number() > log.claim() ->
                leave(peer + " claims generation " + claim.generation().number());
            case Inquiry inquiry -> asked(running, peer, inquiry);
            case Report report
            when running.leads(log.term()) ->
                relay(
                        running,
                        report.nonce(),
                        new Rejoin.Answer(peer, envelope.numbers().of(peer), report.generation(), report.term()));
            case PeerMessage.Raft message
            when running.generation().equals(envelope.generation())
                    && !member.sender().isVoidBallot(envelope) ->
                running.receive(peer, envelope.numbers().of(peer), message);
            default -> {}
        }
    }

    private void asked(Consensus running, String peer, Inquiry inquiry) {
        Seed invitation = invitations.get(peer);
        if (invitation != null && invitation.nonce() == inquiry.nonce()) {
            member.sender().send(peer, invitation);
            return;
        }
        Long before = helpedNonces.put(peer, inquiry.nonce());
        if (before == null || before != inquiry.nonce()) {
            member.sender().changeTicket(member.host().random().nextLong());
            announce();
        }
        // Behind the messages that MicroRaft has been handed already, such as a request that echoed the old ticket.
        member.host()
                .logThread()
                .execute(() -> step(() -> {
                    if (running.equals(consensus)) {
                        report(running, peer, inquiry);
                    }
                }));
    }

    private void report(Consensus running, String peer, Inquiry inquiry) throws IOException {
        log.syncTerm();
        Generation generation = running.generation();
        boolean wanted = running.leads(log.term()) && inquiry.have() != Terms.of(generation.number(), log.term());
        Rejoin.Copy copy = wanted ? new Rejoin.Copy(generation, log.term(), log.seedPosition(), log.image()) : null;
        member.sender().send(peer, new Report(inquiry.nonce(), generation, log.term(), copy, List.of()));
        if (running.leads(log.term()) && !wanted) {
            member.group().peers().stream()
                    .filter(other -> !other.equals(peer))
                    .forEach(other -> member.sender().send(other, inquiry));
        }
    }

    private void relay(Consensus running, long nonce, Rejoin.Answer answer) {
        helpedNonces.forEach((asker, asked) -> {
            if (asked == nonce && !asker.equals(answer.peer())) {
                member.sender().send(asker, new Report(nonce, running.generation(), log.term(), null, List.of(answer)));
            }
        });
    }

    private void run(Recovery.Entrance entrance) {
        recovery = null;
        obstacle = null;
        ranAs = member.numbers().known().of(member.group().self());
        seatMovedSinceRun = false;
        noteRestores();
        restorePermit.end();
        invitations = entrance.invitations();
        Consensus running = new Consensus(member, entrance.generation(), log, this::stepAside, this::foundAbove);
        running.inheritCheck(entrance.checked());
        running.start();
        consensus = running;
        invitations.forEach(member.sender()::send);
        announce();
    }

    private Recovery leave(String reason) {
        LOG.info("leaving generation {}, since {}", log.generation(), reason);
        stop();
        recovery = newRecovery();
        return recovery;
    }

    private void stop() {
        Consensus running = consensus;
        consensus = null;
        recovery = null;
        invitations = Map.of();
        if (running != null) {
            running.stop();
        }
    }

    /**
     * A process that has never voted can become the later one, as can one that an operator has given the seat: its
     * predecessor's host has merely booted again. Any other may have been replaced for good reason.
     */
    private void outranked() {
        stop();
        if (ranAs == 0 || member.host().holdsMovedSeat().getAsBoolean() || mayBeByAnEarlierProcess()) {
            member.numbers().takeNewNumber();
            recovery = diskTrouble == null ? newRecovery() : null;
        } else {
            stopForGood();
        }
    }

    private void stopForGood() {
        stop();
        replaced = true;
        status = describe();
        try {
            openLog().markReplaced();
        } catch (IOException e) {
            LOG.warn("cannot mark the log as replaced, so do not start this node again: {}", e.toString());
        }
        member.listener().replaced();
    }

    /**
     * Under a wrong date, a disk that was away may know a higher number from before this process: that of a peer which has not spoken
     * yet, or one of a history that a restore has forgotten. Fewer than most can have been away.
     */
    private boolean mayBeByAnEarlierProcess() {
        return !seatMovedSinceRun
                && (!member.numbers().isAcceptedByEveryPeer() || !restores.isEmpty())
                && ++timesOutranked < member.group().majority();
    }

    private void stepAside(IOException cause) {
        if (diskTrouble == null) {
            LOG.error(
                    "{} cannot write its log, and takes no part until it can: {}",
                    member.group().self(),
                    cause.toString());
        }
        diskTrouble = Objects.requireNonNullElse(cause.getMessage(), cause.toString());
        rewriteAtNanos = member.nanos() + REWRITE_PAUSE_NANOS;
        stop();
        status = describe();
    }

    /** Writing the whole file needs more room than an append does, so a nearly full disk does not flap. */
    private void rewrite() {
        try {
            log = openLog();
            log.sync();
        } catch (IOException e) {
            stepAside(e);
            return;
        }
        LOG.info("{} can write its log again", member.group().self());
        diskTrouble = null;
        member.sender().changeTicket(member.host().random().nextLong());
        recovery = replaced ? null : newRecovery();
    }

    private void announce() {
        status = describe();
        if (!replaced) {
            member.sender().broadcast(new Hello(status));
        }
    }

    private MemberStatus describe() {
        Consensus running = consensus;
        Role waiting = recovery == null ? Role.RECOVERING : recovery.role();
        return new MemberStatus(
                running == null ? waiting : running.leads(log.term()) ? Role.LEADER : Role.FOLLOWER,
                running == null ? null : running.generation(),
                log.term(),
                log.position(),
                log.claim(),
                running != null && running.leader() != null,
                log.syncNanos(),
                log.slowestSyncNanos(),
                member.listener().reach(),
                member.roundTrips().slowPeers(),
                member.roundTrips().linkedPeers(),
                diskTrouble,
                running != null ? running.archiveTrouble() : recovery == null ? null : recovery.archiveTrouble(),
                archiveProbe.succeeded(),
                !archiveProbe.hasTried(),
                archiveProbe.failedToRecord(),
                archiveProbe.recordedSlowly(),
                running != null && running.recordsSlowly(),
                archiveProbe.wasQuick(),
                running != null && running.leads(log.term()) && running.isChecked(),
                Release.VERSION,
                member.group().zone(),
                member.roundTrips().quorumStalls(),
                member.peers().followersWithoutLeader(member.nanos()));
    }

    private void noteRestores() {
        restores = member.states().restores(member.states().replay(log.image()));
    }

    private Recovery newRecovery() {
        noteRestores();
        return new Recovery(member, log, restorePermit, archiveProbe, this::advance);
    }

    private DurableLog openLog() throws IOException {
        return DurableLog.open(member.host().file(), member::nanos);
    }
}
