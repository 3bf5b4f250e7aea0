package tipfleet.coordinator.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.coordinator.raft.MemberStatus.Role;
import tipfleet.coordinator.raft.PeerMessage.Claim;
import tipfleet.coordinator.raft.PeerMessage.Report;
import tipfleet.coordinator.raft.PeerMessage.Seed;
import tipfleet.coordinator.raft.PeerMessage.Stopped;

/**
 * A member while it does not run Raft. It never resumes from its own disk, which may be old: it {@link Rejoin rejoins}
 * a generation that runs without it, or takes part in the {@link Founding} of a new one. Owned by the log's thread.
 *
 * <p>Say A and B commit a tip, and B returns with a disk from before that. In its old group, B could elect the lagging
 * C, and A would be left on a history of its own. A new generation shuts A's group out, and has the archive's record.
 */
final class Recovery {
    private static final Logger LOG = LoggerFactory.getLogger(Recovery.class);

    /** A founder repeats its claim on every tick, so this much silence means that it has given up. */
    private static final long FOUNDER_SILENCE_NANOS = MILLISECONDS.toNanos(1500);

    /** Gives the other members, which wait out the founder's silence, the next turn. */
    private static final long TURN_OF_OTHERS_NANOS = SECONDS.toNanos(3);

    /**
     * How the wait ends. The log has been written.
     *
     * @param checked the founder has made the {@linkplain StateRecorder check} that must come before a record
     * @param invitations for a founder, the seed for each peer that stopped for it
     */
    record Entrance(Generation generation, boolean checked, Map<String, Seed> invitations) {}

    private final MemberContext member;
    private final DurableLog log;
    private final ClaimTimer timer;
    private final RestorePermit restorePermit;
    private final ArchiveProbe archiveProbe;
    private final Runnable onArchiveReply;
    private final RivalWatch rivals = new RivalWatch();

    private long nonce;
    private Rejoin rejoin;
    private @Nullable Generation stoppedFor;
    private long founderSilentAtNanos;
    private @Nullable Founding founding;
    private @Nullable Seed seed;
    private int highestNumberHeard;

    /** A founding may fail for weeks, and leaps at every attempt would use the numbers up. */
    private boolean hasLeapt;

    private @Nullable String lastFailure;
    private @Nullable String lastArchiveTrouble;

    Recovery(
            MemberContext member,
            DurableLog log,
            RestorePermit restorePermit,
            ArchiveProbe archiveProbe,
            Runnable onArchiveReply) {
        this.archiveProbe = archiveProbe;
        this.member = member;
        this.log = log;
        this.onArchiveReply = onArchiveReply;
        this.timer = new ClaimTimer(member.group(), member.nanos());
        this.founderSilentAtNanos = member.nanos();
        this.restorePermit = restorePermit;
        this.nonce = member.host().random().nextLong();
        this.rejoin = new Rejoin(member.group(), member.numbers(), nonce);
    }

    Role role() {
        if (founding != null || member.nanos() < founderSilentAtNanos) {
            return Role.FOUNDING;
        }
        return log.isBlank() ? Role.BLANK : Role.RECOVERING;
    }

    /** What keeps this member from running, in words for the operator. */
    String obstacle() {
        String present = founding == null
                ? timer.obstacle(heard(), maySeed()).orElse("it is about to found a new generation")
                : "it is founding generation " + founding.generation().number() + ": " + founding.obstacle();
        String known = lastFailure == null ? present : present + ". Before that, " + lastFailure;
        return restorePermit
                .refusal()
                .filter(reason -> !known.contains(reason))
                .map(reason -> known + ". The last restore was refused: " + reason)
                .orElse(known);
    }

    /** It outlasts the founding, so that the peers go on finding out which of them should found. */
    @Nullable
    String archiveTrouble() {
        return founding == null ? lastArchiveTrouble : founding.archiveTrouble();
    }

    void tick() throws IOException {
        if (founding != null) {
            founding.ask(restorePermit.isValid());
        } else if (timer.isDue(heard(), maySeed(), archiveProbe.succeeded(), syncNanos(), member.nanos())) {
            claim();
        }
        member.sender().broadcast(rejoin.inquiry());
    }

    /** Begins a founding at once. */
    void claimAbove(int number) throws IOException {
        highestNumberHeard = Math.max(highestNumberHeard, number);
        hasLeapt = false;
        claim();
    }

    /** Gives up the founding that this member has begun, if any. */
    void abandon(String reason) {
        if (founding != null) {
            lastFailure =
                    "it could not found generation " + founding.generation().number() + ": " + reason;
            LOG.warn("{}", lastFailure);
            lastArchiveTrouble = founding.archiveTrouble();
            founding = null;
            timer.holdOffUntil(member.nanos() + TURN_OF_OTHERS_NANOS);
        }
    }

    void offered(ReplicaChain chain) {
        if (founding != null) {
            founding.offered(chain);
        }
    }

    void receive(String peer, long startNumber, PeerMessage message) throws IOException {
        switch (message) {
            case Report report
            when report.copy() != null && new LogGuard(log, member.states()).refuses(report.copy()) ->
                lastFailure = "it refused the log of " + peer + ", which may lack a tip that was served";
            case Report report -> rejoin.heard(peer, startNumber, report);
            case Claim claim -> claimed(peer, claim);
            case Stopped stopped when founding != null -> founding.heard(peer, startNumber, stopped);
            case Seed offered
            when offered.nonce() == nonce && offered.generation().equals(stoppedFor) -> seed = offered;
            default -> {}
        }
    }

    /** Moves on as far as what has been heard allows. */
    Optional<Entrance> advance() throws IOException {
        Optional<Rejoin.Copy> copy = rejoin.result();
        if (copy.isPresent()) {
            log.copy(copy.get(), member.group().self());
            LOG.info("rejoined with the leader's log, which ends at {}", log.position());
            return Optional.of(new Entrance(copy.get().generation(), false, Map.of()));
        } else if (seed != null) {
            log.seed(seed.generation().number(), seed.checkpoint());
            LOG.info("joined the new generation {}", seed.generation().number());
            return Optional.of(new Entrance(seed.generation(), seed.checked(), Map.of()));
        }
        return founding == null ? Optional.empty() : advance(founding);
    }

    private Optional<Entrance> advance(Founding attempt) throws IOException {
        Generation generation = attempt.generation();
        switch (attempt.advance(restorePermit.isValid(), syncNanos())) {
            case Founding.Pending _ -> {}
            case Founding.Outbid(int number) -> {
                lastFailure = "generation " + number + " had been claimed elsewhere. If that goes on, processes with"
                        + " these nodes' names run behind a partition; stop one side";
                claimAbove(number);
            }
            case Founding.Abandoned(String reason) -> abandon(reason);
            case Founding.Refused(String reason) -> {
                restorePermit.refuse(reason);
                member.sender().broadcast(new Claim(generation, false, LogPosition.START, reason));
                abandon(reason);
            }
            case Founding.Seeded seeded -> {
                if (!seeded.checked()) {
                    log.storeUnclaimed(generation.number());
                }
                log.seed(generation.number(), seeded.seed());
                LOG.info("founded generation {} from {}, at {}", generation.number(), seeded.source(), log.position());
                return Optional.of(new Entrance(generation, seeded.checked(), seeded.invitations()));
            }
        }
        return Optional.empty();
    }

    private void claim() throws IOException {
        int highest =
                heard().values().stream().mapToInt(MemberStatus::claim).max().orElse(0);
        int known = Math.max(Math.max(highest, highestNumberHeard), log.claim());
        int leap = hasLeapt ? 0 : member.host().random().nextInt();
        int number = Generation.numberAbove(known, member.host().calendar().instant(), leap);
        hasLeapt = true;
        Generation generation = new Generation(number, member.host().random().nextLong());
        stopFor(generation);
        LOG.info("claiming generation {}", number);
        founding = new Founding(
                member,
                new Stopped(generation, false, nonce, log.isBlank(), null, null, log.outlineFrom(0), log.unclaimed()),
                state(),
                restorePermit,
                rivals,
                onArchiveReply);
        founding.ask(restorePermit.isValid());
    }

    private void claimed(String founder, Claim claim) throws IOException {
        Generation generation = claim.generation();
        if (claim.refusal() != null) {
            restorePermit.refuse(claim.refusal());
            return;
        }
        if (generation.number() > log.claim()) {
            stopFor(generation);
        }
        if (generation.equals(stoppedFor)) {
            founderSilentAtNanos = member.nanos() + SlowDisks.stretch(FOUNDER_SILENCE_NANOS, syncNanos());
            timer.holdOffUntil(founderSilentAtNanos);
            Checkpoint state = log.position().isAfter(claim.have()) ? state() : null;
            Checkpoint record = claim.again() ? archiveProbe.record() : null;
            int unclaimed = log.unclaimed() == generation.number() ? 0 : log.unclaimed();
            if (claim.again()) {
                log.storeUnclaimed(generation.number());
            }
            LogOutline outline = state == null ? null : log.outlineFrom(0);
            member.sender()
                    .send(
                            founder,
                            new Stopped(
                                    generation,
                                    claim.again(),
                                    nonce,
                                    log.isBlank(),
                                    state,
                                    record,
                                    outline,
                                    unclaimed));
        } else if (founding != null
                && founding.generation().number() == generation.number()
                && member.group().self().compareTo(founder) < 0) {
            // Each founder has stored the number, so neither can answer the other.
            claim();
        }
    }

    /** Unless claims were stored, a half-founded generation 3 could outrank a later generation 2 that served a tip. */
    private void stopFor(Generation generation) throws IOException {
        log.storeClaim(generation.number());
        stoppedFor = generation;
        founding = null;
        seed = null;
        nonce = member.host().random().nextLong();
        rejoin = new Rejoin(member.group(), member.numbers(), nonce);
    }

    private Checkpoint state() {
        return new Checkpoint(log.position(), member.states().replay(log.image()));
    }

    private long syncNanos() {
        return Math.max(log.slowestSyncNanos(), member.peers().slowestSyncNanos());
    }

    private boolean maySeed() {
        return !log.isBlank() || restorePermit.isValid();
    }

    private Map<String, MemberStatus> heard() {
        return member.peers().recent(member.nanos());
    }
}
