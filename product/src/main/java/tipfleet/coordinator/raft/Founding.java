package tipfleet.coordinator.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tipfleet.coordinator.raft.Candidates.Offer;
import tipfleet.coordinator.raft.PeerMessage.Claim;
import tipfleet.coordinator.raft.PeerMessage.Seed;
import tipfleet.coordinator.raft.PeerMessage.Stopped;
import tipfleet.coordinator.raft.RecoveryArchive.Founder;
import tipfleet.coordinator.raft.RecoveryArchive.Listing;
import tipfleet.protocol.StartNumbers;

/**
 * One attempt to found a generation. Owned by the log's thread.
 *
 * <ol>
 *   <li>The founder <em>claims</em> a number at every member. A member that accepts stores the
 *       number, stops Raft, and answers with its state and a new nonce.
 *   <li>Once a majority has stopped, it reads the newest record, which tells what a restore has {@linkplain Candidates left}.
 *       If a log still counts, and there is no {@link Dispute}, it stores the claim in the archive. That ends any lower generation,
 *       so no claim of too few members or of left ones may get there. The other members and the replicas get two seconds to send their states.
 *   <li>Then the founder lists the archive. Any earlier would be too early: the old generation could record and serve
 *       another tip before it stopped, and the members that knew it could then go back to old disks.
 *   <li>The newest state of all is the <em>seed</em>. It is used once the archive's sealed history has been found to fit it.
 *   <li>A restore, which also settles a dispute, adds its id to the seed, and records that before anyone runs on it.
 * </ol>
 *
 * <p>Without the archive, every member must answer, and then answer again with the same nonce. Otherwise C could
 * answer, serve a tip with A in another generation, and A go back to an old disk and answer too.
 */
final class Founding {
    static final long GATHER_NANOS = SECONDS.toNanos(2);
    static final long ARCHIVE_PATIENCE_NANOS = SECONDS.toNanos(10);

    private static final long MAJORITY_PATIENCE_NANOS = SECONDS.toNanos(4);

    /** After so long with no step forward, another member has a turn, in case only this one is cut off from the archive. */
    private static final long ATTEMPT_NANOS = SECONDS.toNanos(20);

    /** If the archive has merely returned to all, the founder's own retry succeeds before then. */
    private static final long YIELD_NANOS = SECONDS.toNanos(2);

    private static final long ARCHIVE_RETRY_NANOS = MILLISECONDS.toNanos(500);

    private static final String LEFT =
            "the fleet has been restored since these nodes last ran, or has gone on at other addresses. If it runs on other"
                    + " hosts, turn these off. If these are to take over, run `tipfleet restore`";

    sealed interface Progress {}

    record Pending() implements Progress {}

    /** @param invitations by peer. Each names a nonce, or a member that went back to an old disk could join twice */
    record Seeded(Checkpoint seed, String source, boolean checked, Map<String, Seed> invitations) implements Progress {}

    /** Something has this number or a higher one, so the next claim must be above that. */
    record Outbid(int number) implements Progress {}

    record Abandoned(String reason) implements Progress {}

    /** A restore cannot be done as things stand. */
    record Refused(String reason) implements Progress {}

    private record Look(Optional<Checkpoint> record, Claimants claimants) {}

    private record Answer(long startNumber, long nonce, boolean repeated) {}

    private final MemberContext member;
    private final Generation generation;
    private final long begunNanos;
    private final Runnable onArchiveReply;
    private final Map<String, Answer> answers = new HashMap<>();
    private final Candidates candidates;
    private final RestorePermit permit;
    private final RivalWatch rivals;
    private Claimants lastClaimants = Claimants.NONE;
    private LogPosition lastRecord = LogPosition.START;
    private LogPosition chainsAskedAfter = LogPosition.START;
    private OptionalLong majorityAtNanos = OptionalLong.empty();
    private boolean askingAgain;
    private boolean contradicted;

    private boolean claimStored;
    private int highestRival;
    private boolean archiveBusy;
    private long archiveRetryAtNanos;
    private @Nullable Listing listing;
    private @Nullable Progress admission;
    private @Nullable String archiveTrouble;
    private boolean looked;
    private boolean hasRead;
    private boolean askedToAdmit;
    private @Nullable Progress unclaimed;
    private long advancedAtNanos;
    private long aloneWithoutArchiveSinceNanos;

    /** @param own the founder's own answer, for which it has stored the claim */
    Founding(
            MemberContext member,
            Stopped own,
            Checkpoint ownState,
            RestorePermit permit,
            RivalWatch rivals,
            Runnable onArchiveReply) {
        this.permit = permit;
        this.rivals = rivals;
        this.member = member;
        this.generation = own.generation();
        this.begunNanos = member.nanos();
        this.archiveRetryAtNanos = begunNanos;
        this.advancedAtNanos = begunNanos;
        this.aloneWithoutArchiveSinceNanos = begunNanos;
        this.onArchiveReply = onArchiveReply;
        this.candidates = new Candidates(
                member.states(), member.group(), member.host().addresses().get());
        candidates.addLog(member.group().self(), ownState, own.blank());
        candidates.addOutline(member.group().self(), own.outline());
        candidates.addUnclaimed(own.unclaimed());
        answers.put(
                member.group().self(),
                new Answer(member.numbers().known().of(member.group().self()), own.nonce(), true));
    }

    Generation generation() {
        return generation;
    }

    /** Asks for whatever is still missing. Called on every tick, since any message may be lost. */
    void ask(boolean restoring) {
        for (String peer : member.group().peers()) {
            member.sender().send(peer, new Claim(generation, askingAgain, candidates.positionOf(peer)));
        }
        if (majorityAtNanos.isPresent()) {
            Offer log = candidates.floorForChains(restoring);
            chainsAskedAfter = log.position();
            member.listener()
                    .askForChains(
                            log.term(),
                            member.states().chainVersion(log.checkpoint().state()));
        }
    }

    void heard(String peer, long startNumber, Stopped stopped) {
        if (!stopped.generation().equals(generation)) {
            return;
        }
        Answer before = answers.get(peer);
        contradicted |= before != null && before.nonce() != stopped.nonce();
        boolean repeated = stopped.again() || (before != null && before.repeated());
        answers.put(peer, new Answer(startNumber, stopped.nonce(), repeated));
        candidates.addLog(peer, stopped.state(), stopped.blank());
        candidates.addOutline(peer, stopped.outline());
        candidates.addRecord(stopped.record());
        candidates.addUnclaimed(stopped.unclaimed());
    }

    void offered(ReplicaChain chain) {
        candidates.addChain(chain);
    }

    /** @param restoring an operator allows a founding in which no member has a log */
    Progress advance(boolean restoring, long syncNanos) {
        long now = member.nanos();
        if (contradicted || !allAnswersAreCurrent()) {
            return new Abandoned("a node restarted after it had answered");
        }
        if (archiveTrouble == null || !peerReachesArchive()) {
            aloneWithoutArchiveSinceNanos = now;
        } else if (now - aloneWithoutArchiveSinceNanos >= YIELD_NANOS) {
            return new Abandoned("another node can use the archive, and this one cannot: " + archiveTrouble);
        }
        // Replicas that were asked to beat a log must be asked again if that is left, or a restore is wanted.
        boolean misled =
                chainsAskedAfter.isAfter(candidates.floorForChains(restoring).position());
        if (misled
                || (majorityAtNanos.isEmpty()
                        && answers.size() >= member.group().majority())) {
            majorityAtNanos = OptionalLong.of(now);
            ask(restoring);
        }
        boolean gathered = majorityAtNanos.isPresent() && now - majorityAtNanos.getAsLong() >= GATHER_NANOS;
        callArchive(gathered, restoring, now);
        Progress progress = gathered ? decide(restoring, now) : new Pending();
        long limit =
                SlowDisks.stretch(majorityAtNanos.isPresent() ? ATTEMPT_NANOS : MAJORITY_PATIENCE_NANOS, syncNanos);
        return progress instanceof Pending && now - advancedAtNanos > limit ? new Abandoned(obstacle()) : progress;
    }

    /** Why its last call to the archive failed, if it did. */
    @Nullable
    String archiveTrouble() {
        return archiveTrouble;
    }

    /** What the founding is waiting for, in words. */
    String obstacle() {
        String silent = String.join(", ", silentMembers());
        if (majorityAtNanos.isEmpty()) {
            return "no answer from " + silent;
        } else if (tooFewLogsAgree()) {
            return "the nodes' logs have diverged, as when one resumes from a snapshot of its memory. Start every node, or empty the folder of the one that resumed";
        } else if (listing != null && !archiveBusy && archiveTrouble == null) {
            return "the first start after an upgrade needs every coordinator node; start " + silent;
        } else if (!archiveBusy && archiveTrouble == null) {
            return "gathering what the other nodes and the replicas know";
        }
        String archive = "waiting for the archive" + (archiveTrouble == null ? "" : " (" + archiveTrouble + ")");
        return silent.isEmpty() ? archive : archive + ", or else for " + silent;
    }

    private Progress decide(boolean restoring, long now) {
        if ((looked || claimStored) && candidates.logCount() == 0 && !restoring) {
            return new Abandoned(
                    candidates.hasLeftLog()
                            ? LEFT
                                    + candidates
                                            .strandedTip()
                                            .map(tip -> ". " + tip.describe())
                                            .orElse("")
                            : "no node that answered has a log");
        }
        if (tooFewLogsAgree()) {
            return new Pending();
        }
        Optional<Dispute> dispute = candidates.dispute();
        if (dispute.isPresent() && (!hasRead || candidates.claimToLookFor().isPresent())) {
            return new Pending();
        } else if (dispute.isPresent()
                && (!restoring || candidates.undisputedSeed().isNothing())) {
            return objected(dispute.get().describe(candidates.undisputedSeed()), restoring);
        }
        if (!restoring && hasRead && candidates.isSeedUnvouched()) {
            Offer seed = candidates.seed();
            return candidates.claimToLookFor().isPresent()
                    ? new Pending()
                    : new Abandoned(
                            ("%s is of generation %d, which neither the archive nor most nodes know of. If it came with a folder from a clone, stop"
                                            + " that node. If the archive and the other nodes have gone back, `tipfleet restore` goes on from it")
                                    .formatted(seed.source(), seed.position().generation()));
        }
        Optional<String> rival = prevailingRival();
        if (!restoring && rival.isPresent()) {
            return new Abandoned(
                    ("a later process with the name %s runs behind a partition, and its side keeps the fleet. Stop the older one. If that"
                                    + " side is gone, this one goes on after a minute")
                            .formatted(rival.get()));
        }
        int taken = Math.max(candidates.highestGeneration(), highestRival);
        if (taken >= generation.number()) {
            return new Outbid(taken);
        }
        if (listing == null) {
            return withoutArchive(restoring, now);
        }
        if (candidates.logCount() == 0 && candidates.isEmpty()) {
            return objected("no node has a log, and the archive has no record", restoring);
        }
        // No record covers what release 0.4.0 served, so only all the logs together are sure to.
        boolean upgrading = candidates.newestLogOrRecord().position().predatesGenerations();
        return upgrading && !silentMembers().isEmpty() ? new Pending() : admitted(restoring, now);
    }

    /** The archive may be cut down to the seed, so what arrives after it has been asked does not count. */
    private Progress admitted(boolean restoring, long now) {
        if (admission == null && !archiveBusy && now >= archiveRetryAtNanos) {
            boolean disputed = candidates.dispute().isPresent();
            boolean restores = disputed || candidates.logCount() == 0;
            Offer seed = disputed ? candidates.undisputedSeed() : candidates.seed();
            Seeded seeded = seeded(restores ? restored(seed) : seed);
            call(archive().admit(seeded.seed(), new Founder(restoring, candidates.replicasChains())), objection -> {
                if (objection.isPresent()) {
                    admit(objected(objection.get(), restoring));
                } else if (restores) {
                    call(
                            archive()
                                    .writeRecord(seeded.seed()
                                            .recordedAt(
                                                    member.host().addresses().get())),
                            claim -> admit(claim > generation.number() ? new Outbid(claim) : seeded));
                } else {
                    admit(seeded);
                }
            });
        }
        return admission == null ? new Pending() : admission;
    }

    private static Progress objected(String reason, boolean restoring) {
        return restoring ? new Refused(reason) : new Abandoned(reason);
    }

    private void admit(Progress outcome) {
        admission = outcome;
        archiveReplied(null);
    }

    /** Unlike any other seed it takes the new number at once, since its record must outrank all that it leaves. */
    private Offer restored(Offer seed) {
        Checkpoint marked = new Checkpoint(
                LogPosition.seedOf(generation.number()),
                member.states()
                        .restored(
                                seed.checkpoint().state(),
                                permit.isForClone() ? CloneIds.from(generation.id()) : generation.id()));
        return candidates.offer(marked, seed.source());
    }

    /** An archive that takes no claim, or whose newest record is damaged, may still object to the seed. */
    private Progress withoutArchive(boolean restoring, long now) {
        if (!askedToAdmit && mayGoOnWithoutArchive(restoring, now)) {
            askedToAdmit = true;
            Offer seed = candidates.seed();
            Seeded seeded = seeded(seed);
            if (!hasRead) {
                return seeded;
            }
            advancedAtNanos = now;
            // An admission tries several listings in turn. One request shows sooner that the archive hangs.
            unlessArchiveFails(
                    archive().hasClaim(generation.number()),
                    seeded,
                    _ -> unlessArchiveFails(
                            archive().admit(seed.checkpoint(), new Founder(false, List.of())),
                            seeded,
                            objection -> unclaimed =
                                    objection.<Progress>map(Abandoned::new).orElse(seeded)));
        }
        return unclaimed == null ? new Pending() : unclaimed;
    }

    private <T> void unlessArchiveFails(CompletableFuture<T> call, Seeded otherwise, Consumer<T> onSuccess) {
        ArchiveCall.then(call, member.host().logThread(), onSuccess, _ -> unclaimed = otherwise);
    }

    private boolean mayGoOnWithoutArchive(boolean restoring, long now) {
        if (now - begunNanos < ARCHIVE_PATIENCE_NANOS
                || archiveTrouble == null
                || !allPeersLackArchive()
                || !silentMembers().isEmpty()
                || !candidates.mostLogsAgree()
                || !candidates.diverged().isEmpty()
                || candidates.dispute().isPresent()) {
            return false;
        }
        if (!askingAgain) {
            askingAgain = true;
            ask(restoring);
        }
        return answers.values().stream().allMatch(Answer::repeated);
    }

    private Seeded seeded(Offer seed) {
        boolean checked = listing != null;
        Map<String, Seed> invitations = new TreeMap<>();
        answers.forEach((name, answer) ->
                invitations.put(name, new Seed(generation, answer.nonce(), seed.checkpoint(), checked)));
        invitations.remove(member.group().self());
        return new Seeded(seed.checkpoint(), seed.source(), checked, invitations);
    }

    /** An archive that is full or read-only takes no claim, but what the look finds there still counts. */
    private void callArchive(boolean gathered, boolean restoring, long now) {
        if (majorityAtNanos.isEmpty() || archiveBusy || now < archiveRetryAtNanos) {
            return;
        }
        Optional<Integer> unsure = hasRead ? candidates.claimToLookFor() : Optional.empty();
        if (unsure.isPresent()) {
            call(archive().hasClaim(unsure.get()), found -> lookedForClaim(unsure.get(), found));
        } else if (claimStored) {
            if (gathered && listing == null) {
                call(archive().list(generation, candidates.newestLogOrRecord().position()), this::listed);
            }
        } else if (!looked) {
            call(archive().newestSoundRecord().thenCombine(archive().lastClaimants(), Look::new), this::looked);
        } else if (restoring || mayClaim()) {
            looked = false;
            call(
                    archive()
                            .writeClaim(
                                    generation,
                                    lastClaimants.outbidBy(
                                            members(), candidates.seed().restores())),
                    this::claimWritten);
        }
    }

    private boolean mayClaim() {
        return candidates.logCount() > 0
                && candidates.dispute().isEmpty()
                && !candidates.isSeedUnvouched()
                && prevailingRival().isEmpty();
    }

    private Optional<String> prevailingRival() {
        return lastClaimants
                .prevailingOver(members(), candidates.seed().restores())
                .filter(_ -> !claimStored && rivals.seemAlive(lastRecord, member.nanos()));
    }

    private StartNumbers members() {
        SortedMap<String, Long> numbers = new TreeMap<>();
        answers.forEach((name, answer) -> numbers.put(name, answer.startNumber()));
        return new StartNumbers(numbers);
    }

    private <T> void call(CompletableFuture<T> call, Consumer<T> onSuccess) {
        archiveBusy = true;
        ArchiveCall.then(call, member.host().logThread(), onSuccess, this::archiveFailed);
    }

    private RecoveryArchive archive() {
        return member.host().archive();
    }

    private void looked(Look found) {
        looked = true;
        hasRead = true;
        found.record().ifPresent(candidates::addRecord);
        lastRecord = found.record().map(Checkpoint::position).orElse(LogPosition.START);
        lastClaimants = found.claimants();
        archiveReplied(archiveTrouble);
    }

    private void lookedForClaim(int number, boolean found) {
        candidates.lookedForClaim(number, found);
        archiveReplied(archiveTrouble);
    }

    private void claimWritten(int rival) {
        highestRival = rival;
        claimStored = true;
        archiveReplied(null);
    }

    private void listed(Listing found) {
        listing = found;
        highestRival = Math.max(highestRival, found.highestRival());
        candidates.addRecord(found.record());
        archiveReplied(null);
    }

    private void archiveFailed(String reason) {
        archiveRetryAtNanos = member.nanos() + ARCHIVE_RETRY_NANOS;
        archiveReplied(reason);
    }

    private void archiveReplied(@Nullable String trouble) {
        archiveBusy = false;
        archiveTrouble = trouble;
        advancedAtNanos = trouble == null ? member.nanos() : advancedAtNanos;
        onArchiveReply.run();
    }

    /** Then that peer must found, since every disk may be older than the archive's record. */
    private boolean peerReachesArchive() {
        return member.peers().recent(member.nanos()).values().stream().anyMatch(MemberStatus::reachesArchive);
    }

    /** A try that is still under way may yet succeed. */
    private boolean allPeersLackArchive() {
        Map<String, MemberStatus> peers = member.peers().recent(member.nanos());
        return member.group().peers().stream()
                .filter(answers::containsKey)
                .map(peers::get)
                .allMatch(peer -> peer != null && !peer.reachesArchive() && !peer.owesArchiveTry());
    }

    private boolean tooFewLogsAgree() {
        return answers.size() - candidates.diverged().size() < member.group().majority();
    }

    private boolean allAnswersAreCurrent() {
        return answers.entrySet().stream()
                .allMatch(answer -> member.numbers()
                        .isCurrent(answer.getKey(), answer.getValue().startNumber()));
    }

    private List<String> silentMembers() {
        return member.group().seats().stream()
                .filter(seat -> !answers.containsKey(seat))
                .toList();
    }
}
