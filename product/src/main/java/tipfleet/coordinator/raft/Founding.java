package tipfleet.coordinator.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tipfleet.coordinator.raft.PeerMessage.Claim;
import tipfleet.coordinator.raft.PeerMessage.Seed;
import tipfleet.coordinator.raft.PeerMessage.Stopped;
import tipfleet.coordinator.raft.RecoveryArchive.Founder;
import tipfleet.coordinator.raft.RecoveryArchive.Listing;
import tipfleet.protocol.Terms;

/**
 * One attempt to found a generation. Owned by the log's thread.
 *
 * <ol>
 *   <li>The founder <em>claims</em> a number at every member. A member that accepts stores the
 *       number, stops Raft, and answers with its state and a new nonce.
 *   <li>Once a majority has stopped, it stores the claim in the archive. That ends any lower generation, so a claim
 *       that most members ignore must not get there. The other members and the replicas get two seconds to send their states.
 *   <li>Then the founder lists the archive. Any earlier would be too early: the old generation could record and serve
 *       another tip before it stopped, and the members that knew it could then go back to old disks.
 *   <li>The newest state of all is the <em>seed</em>. It is used once the archive's sealed history has been found to fit it.
 * </ol>
 *
 * <p>Without the archive, every member must answer, and then answer again with the same nonce. Otherwise C could
 * answer, serve a tip with A in another generation, and A go back to an old disk and answer too.
 */
final class Founding {
    static final long GATHER_NANOS = SECONDS.toNanos(2);
    static final long ARCHIVE_PATIENCE_NANOS = SECONDS.toNanos(10);

    private static final long MAJORITY_PATIENCE_NANOS = SECONDS.toNanos(4);

    /** Then another member has a turn, in case only this one is cut off from the archive. */
    private static final long ATTEMPT_NANOS = SECONDS.toNanos(20);

    /** If the archive has merely returned to all, the founder's own retry succeeds before then. */
    private static final long YIELD_NANOS = SECONDS.toNanos(2);

    private static final long ARCHIVE_RETRY_NANOS = MILLISECONDS.toNanos(500);

    sealed interface Progress {}

    record Pending() implements Progress {}

    /** @param invitations by peer. Each names a nonce, or a member that went back to an old disk could join twice */
    record Seeded(Checkpoint seed, String source, Map<String, Seed> invitations) implements Progress {}

    /** Something has this number or a higher one, so the next claim must be above that. */
    record Outbid(int number) implements Progress {}

    record Abandoned(String reason) implements Progress {}

    private record Answer(long startNumber, long nonce, boolean blank, boolean repeated) {}

    private final MemberContext member;
    private final Generation generation;
    private final long begunNanos;
    private final Runnable onArchiveReply;
    private final Map<String, Answer> answers = new HashMap<>();
    private Checkpoint newest;
    private String source;
    private @Nullable ReplicaChain newestChain;
    private OptionalLong majorityAtNanos = OptionalLong.empty();
    private boolean askingAgain;
    private boolean contradicted;

    private boolean claimStored;
    private boolean archiveBusy;
    private long archiveRetryAtNanos;
    private @Nullable Listing listing;
    private @Nullable Progress admission;
    private @Nullable String archiveTrouble;
    private boolean lookedWithoutClaim;
    private long aloneWithoutArchiveSinceNanos;

    /** @param own the founder's own answer, for which it has stored the claim */
    Founding(MemberContext member, Stopped own, Checkpoint ownState, Runnable onArchiveReply) {
        this.member = member;
        this.generation = own.generation();
        this.begunNanos = member.nanos();
        this.archiveRetryAtNanos = begunNanos;
        this.aloneWithoutArchiveSinceNanos = begunNanos;
        this.onArchiveReply = onArchiveReply;
        this.newest = ownState;
        this.source = "the log of " + member.group().self();
        answers.put(member.group().self(), new Answer(Long.MAX_VALUE, own.nonce(), own.blank(), true));
    }

    Generation generation() {
        return generation;
    }

    /** Asks for whatever is still missing. Called on every tick, since any message may be lost. */
    void ask() {
        member.sender().broadcast(new Claim(generation, askingAgain, newest.position()));
        if (majorityAtNanos.isPresent()) {
            member.listener().askForChains(newestTerm(), member.states().chainVersion(newest.state()));
        }
    }

    void heard(String peer, long startNumber, Stopped stopped) {
        if (!stopped.generation().equals(generation)) {
            return;
        }
        Answer before = answers.get(peer);
        contradicted |= before != null && before.nonce() != stopped.nonce();
        boolean repeated = stopped.again() || (before != null && before.repeated());
        answers.put(peer, new Answer(startNumber, stopped.nonce(), stopped.blank(), repeated));
        consider(stopped.state(), "the log of " + peer);
    }

    void offered(ReplicaChain chain) {
        if (newestChain == null || chain.isAfter(newestChain.term(), newestChain.version())) {
            newestChain = chain;
        }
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
        if (majorityAtNanos.isEmpty() && answers.size() >= member.group().majority()) {
            majorityAtNanos = OptionalLong.of(now);
            ask();
        }
        boolean gathered = majorityAtNanos.isPresent() && now - majorityAtNanos.getAsLong() >= GATHER_NANOS;
        callArchive(gathered, now);
        Progress progress = gathered ? decide(restoring, now) : new Pending();
        long limit =
                SlowDisks.stretch(majorityAtNanos.isPresent() ? ATTEMPT_NANOS : MAJORITY_PATIENCE_NANOS, syncNanos);
        return progress instanceof Pending && now - begunNanos > limit ? new Abandoned(obstacle()) : progress;
    }

    boolean hasStoredClaim() {
        return claimStored;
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
        } else if (listing != null && !archiveBusy && archiveTrouble == null) {
            return "the first start after an upgrade needs every coordinator node; start " + silent;
        } else if (!archiveBusy && archiveTrouble == null) {
            return "gathering what the other nodes and the replicas know";
        }
        String archive = "waiting for the archive" + (archiveTrouble == null ? "" : " (" + archiveTrouble + ")");
        return silent.isEmpty() ? archive : archive + ", or else for " + silent;
    }

    private Progress decide(boolean restoring, long now) {
        int taken = Math.max(
                Math.max(newest.position().generation(), listing == null ? 0 : listing.highestRival()),
                newestChain == null ? 0 : Terms.generation(newestChain.term()));
        if (taken >= generation.number()) {
            return new Outbid(taken);
        }
        if (listing == null) {
            return mayGoOnWithoutArchive(now) ? seed() : new Pending();
        }
        if (membersWithLogs() == 0 && !newest.position().isAfter(LogPosition.START) && newestChain == null) {
            return new Abandoned("no node has a log, and the archive has no record");
        }
        if (membersWithLogs() == 0 && !restoring) {
            return new Abandoned("no node that answered has a log");
        }
        // No record covers what release 0.4.0 served, so only all the logs together are sure to.
        boolean upgrading = newest.position().predatesGenerations();
        return upgrading && !silentMembers().isEmpty() ? new Pending() : admitted(restoring, now);
    }

    /** The archive may be cut down to the seed, so what arrives after it has been asked does not count. */
    private Progress admitted(boolean restoring, long now) {
        if (admission == null && !archiveBusy && now >= archiveRetryAtNanos) {
            archiveBusy = true;
            Seeded seeded = seed();
            ArchiveCall.then(
                    member.host().archive().admit(seeded.seed(), new Founder(restoring, newestChain != null)),
                    member.host().logThread(),
                    objection -> {
                        admission = objection.<Progress>map(Abandoned::new).orElse(seeded);
                        archiveReplied(null);
                    },
                    this::archiveFailed);
        }
        return admission == null ? new Pending() : admission;
    }

    private boolean mayGoOnWithoutArchive(long now) {
        if (now - begunNanos < ARCHIVE_PATIENCE_NANOS
                || !(claimStored || lookedWithoutClaim)
                || archiveTrouble == null
                || !allPeersLackArchive()
                || !silentMembers().isEmpty()
                || membersWithLogs() < member.group().majority()) {
            return false;
        }
        if (!askingAgain) {
            askingAgain = true;
            ask();
        }
        return answers.values().stream().allMatch(Answer::repeated);
    }

    /**
     * A chain has a term but no index. It is given the lowest position that is sure to be no later than its own, since
     * a seed that claimed too much could outrank a later tip in the next founding.
     */
    private Seeded seed() {
        ReplicaChain chain = newestChain;
        if (chain == null || !chain.isAfter(newestTerm(), member.states().chainVersion(newest.state()))) {
            return seeded(newest, source);
        }
        LogPosition position = chain.term() == newestTerm()
                ? newest.position()
                : new LogPosition(Terms.generation(chain.term()), Terms.raftTerm(chain.term()), 1);
        Checkpoint seed = new Checkpoint(position, member.states().withChain(newest.state(), chain.chain()));
        return seeded(seed, "a replica's chain");
    }

    private Seeded seeded(Checkpoint seed, String from) {
        Map<String, Seed> invitations = new TreeMap<>();
        answers.forEach((name, answer) -> invitations.put(name, new Seed(generation, answer.nonce(), seed)));
        invitations.remove(member.group().self());
        return new Seeded(seed, from, invitations);
    }

    private void callArchive(boolean gathered, long now) {
        if (majorityAtNanos.isEmpty() || archiveBusy || listing != null || now < archiveRetryAtNanos) {
            return;
        }
        RecoveryArchive archive = member.host().archive();
        TaskThread thread = member.host().logThread();
        if (!claimStored && gathered && archiveTrouble != null && !lookedWithoutClaim) {
            archiveBusy = true;
            ArchiveCall.then(
                    archive.list(generation, newest.position()),
                    thread,
                    found -> looked(found.record()),
                    _ -> looked(null));
        } else if (!claimStored) {
            archiveBusy = true;
            ArchiveCall.then(archive.writeClaim(generation), thread, _ -> claimWritten(), this::archiveFailed);
        } else if (gathered) {
            archiveBusy = true;
            ArchiveCall.then(archive.list(generation, newest.position()), thread, this::listed, this::archiveFailed);
        }
    }

    private void claimWritten() {
        claimStored = true;
        archiveReplied(null);
    }

    /** An archive that is full or read-only takes no claim, but its record may still be newer than every disk. */
    private void looked(@Nullable Checkpoint record) {
        lookedWithoutClaim = true;
        consider(record, "the archive's record");
        archiveReplied(archiveTrouble);
    }

    private void listed(Listing found) {
        listing = found;
        consider(found.record(), "the archive's record");
        archiveReplied(null);
    }

    private void archiveFailed(String reason) {
        archiveRetryAtNanos = member.nanos() + ARCHIVE_RETRY_NANOS;
        archiveReplied(reason);
    }

    private void archiveReplied(@Nullable String trouble) {
        archiveBusy = false;
        archiveTrouble = trouble;
        onArchiveReply.run();
    }

    private void consider(@Nullable Checkpoint offered, String from) {
        if (offered != null && offered.position().isAfter(newest.position())) {
            newest = offered;
            source = from;
        }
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

    private long newestTerm() {
        return Terms.of(newest.position().generation(), newest.position().term());
    }

    private boolean allAnswersAreCurrent() {
        return answers.entrySet().stream()
                .allMatch(answer -> member.numbers()
                        .isCurrent(answer.getKey(), answer.getValue().startNumber()));
    }

    private long membersWithLogs() {
        return answers.values().stream().filter(answer -> !answer.blank()).count();
    }

    private List<String> silentMembers() {
        return member.group().seats().stream()
                .filter(seat -> !answers.containsKey(seat))
                .toList();
    }
}
