package tipfleet.coordinator.raft;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.Terms;
import tipfleet.protocol.ledger.Bytes;

/**
 * The states that a founder has been offered, and the newest that counts. Owned by the log's thread.
 *
 * <p>Each restore adds an id to its seed, and every later state keeps it. A state that lacks the fleet's last such id is
 * <em>left</em>, and counts as an empty disk whatever its position. Say generation 6 is lost with the archive, and a copy is
 * restored as generation 4. A disk of 6 would otherwise outrank every tip served since.
 */
final class Candidates {
    /** A state with where it came from, in words. */
    record Offer(Checkpoint checkpoint, List<Long> restores, Lineage lineage, Tips tips, String source) {
        static Offer of(StateFunctions states, Checkpoint checkpoint, String source) {
            Bytes state = checkpoint.state();
            return new Offer(checkpoint, states.restores(state), states.lineage(state), states.tips(state), source);
        }

        boolean lacksTipOfRecord(Offer record) {
            return lineage.lacks(record.lineage.ends().getLast());
        }

        boolean lacksServedTipOf(Offer log) {
            return lineage.lacks(log.lineage.lastServed());
        }

        boolean mayLackServedTipOf(Offer log) {
            return lineage.mayLack(log.lineage.lastServed());
        }

        /** For a log of that seat: whether the fleet has gone on without it, with the seat at another address. */
        boolean isSupersededBy(Offer record, String seat, Map<String, String> addresses) {
            return record.checkpoint.hasElsewhere(seat, addresses)
                    && (record.position().isAfter(position()) || lacksTipOfRecord(record));
        }

        LogPosition position() {
            return checkpoint.position();
        }

        boolean isNothing() {
            return !position().isAfter(LogPosition.START);
        }

        long term() {
            return Terms.of(position().generation(), position().term());
        }

        Offer newer(@Nullable Offer other) {
            return other != null && other.position().isAfter(position()) ? other : this;
        }
    }

    /** The newest chain of each is kept, since a newer one of another may be a stray's. */
    private record History(List<Long> restores, int generation) {}

    private record Log(Offer offer, boolean blank) {}

    private final StateFunctions states;
    private final int majority;
    private final Map<String, String> addresses;
    private final Offer nothing;
    private final Map<String, Log> logs = new TreeMap<>();
    private final Map<String, LogOutline> outlines = new TreeMap<>();
    private Set<String> diverged = Set.of();
    private final Map<History, ReplicaChain> newestChains = new HashMap<>();
    private final Map<Integer, Boolean> isClaimed = new HashMap<>();
    private @Nullable Offer record;
    private int lastUnclaimed;

    /** Kept until the next offer, since a founder asks at every message, and a replica's chain is costly to merge. */
    private @Nullable Offer seed;

    Candidates(StateFunctions states, Group group, Map<String, String> addresses) {
        this.addresses = addresses;
        this.states = states;
        this.majority = group.majority();
        this.nothing = offer(new Checkpoint(LogPosition.START, states.replay(LogImage.EMPTY)), "an empty log");
    }

    /** Whether a state with these restores is of a history that the other's last restore gave up. */
    static boolean isLeft(List<Long> restores, List<Long> other) {
        return !other.isEmpty() && !restores.contains(other.getLast());
    }

    /** @param state null if the log is empty, or has been offered before */
    void addLog(String member, @Nullable Checkpoint state, boolean blank) {
        if (state != null || !logs.containsKey(member)) {
            logs.put(member, new Log(state == null ? nothing : offer(state, "the log of " + member), blank));
            seed = null;
        }
    }

    void addOutline(String member, @Nullable LogOutline outline) {
        if (outline != null) {
            outlines.put(member, outline);
            diverged = LogOutline.outliers(outlines);
            seed = null;
        }
    }

    /** The members whose logs are left out, so that no two of the rest have {@linkplain LogOutline diverged}. They count as silent. */
    Set<String> diverged() {
        return diverged;
    }

    void addRecord(@Nullable Checkpoint found) {
        if (found != null) {
            record = offer(found, "the archive's record").newer(record);
            seed = null;
        }
    }

    void addChain(ReplicaChain chain) {
        newestChains.merge(
                new History(chain.restores(), Terms.generation(chain.term())), chain, ReplicaChain::mergedWith);
        seed = null;
    }

    /** That of the last founding without the archive that a member remembers. */
    void addUnclaimed(int number) {
        lastUnclaimed = Math.max(lastUnclaimed, number);
    }

    void lookedForClaim(int number, boolean found) {
        isClaimed.put(number, found);
    }

    LogPosition positionOf(String member) {
        Log log = logs.get(member);
        return log == null ? LogPosition.START : log.offer().position();
    }

    /** How many members have a log that entitles them to found. Hosts that were swapped out by the settings alone have none. */
    long logCount() {
        List<Long> fleets = fleetsRestores();
        return logs.entrySet().stream()
                .filter(log -> !log.getValue().blank() && counts(log.getValue().offer(), fleets))
                .filter(log ->
                        record == null || !log.getValue().offer().isSupersededBy(record, log.getKey(), addresses))
                .count();
    }

    boolean hasLeftLog() {
        return logCount() < logs.values().stream().filter(log -> !log.blank()).count();
    }

    /** The last tip that the logs have served, if the archive's record went on without it. */
    Optional<StrandedTip> strandedTip() {
        Offer newest = logs.values().stream().map(Log::offer).reduce(nothing, Offer::newer);
        return record != null && record.lacksServedTipOf(newest)
                ? Optional.of(
                        new StrandedTip(newest.tips().started(), record.tips().chosen()))
                : Optional.empty();
    }

    /** Whether most members have logs that count, and agree on the restores. Without the archive, nothing else shows which are left. */
    boolean mostLogsAgree() {
        return Collections.frequency(restoresOfLogs(), fleetsRestores()) >= majority;
    }

    boolean isEmpty() {
        return newestLogOrRecord().isNothing() && newestChains.isEmpty();
    }

    /** Replicas may still hold a generation that is left, so its number is not free either. */
    int highestGeneration() {
        return newestChains.values().stream()
                .mapToInt(chain -> Terms.generation(chain.term()))
                .reduce(newestLogOrRecord().position().generation(), Math::max);
    }

    List<ReplicaChain> replicasChains() {
        return List.copyOf(newestChains.values());
    }

    private Offer newestLog() {
        return countedLogs().stream().reduce(nothing, Offer::newer);
    }

    /** What a replica's chain must be newer than, to be worth sending. A restore wants any, since it shows what that replica can supply. */
    Offer floorForChains(boolean restoring) {
        return restoring ? nothing : newestLog();
    }

    Offer newestLogOrRecord() {
        return newestLog().newer(record);
    }

    /** The newest state that counts. */
    Offer seed() {
        if (seed == null) {
            seed = withLastRestore(newest(_ -> true));
        }
        return seed;
    }

    /** Why the seed may not be the later history. */
    Optional<Dispute> dispute() {
        return openDisputes(seed()).findFirst();
    }

    /**
     * Whether only a few folders say that the seed's generation was this fleet's. A founding stores its claim, or else every node notes it.
     * So that generation is a clone's, unless the archive and most disks have gone back.
     */
    boolean isSeedUnvouched() {
        int generation = seed().position().generation();
        return generation
                        > Math.max(
                                lastUnclaimed,
                                record == null ? 0 : record.position().generation())
                && !isClaimed.getOrDefault(generation, false)
                && countedLogs().stream()
                                .filter(log -> log.position().generation() == generation)
                                .count()
                        < majority;
    }

    /** A generation whose claim could settle a dispute or vouch for the seed, if the archive has not been asked for it. */
    Optional<Integer> claimToLookFor() {
        return Stream.concat(
                        openDisputes(seed()).flatMap(dispute -> dispute.rankedBy().stream()),
                        isSeedUnvouched() ? Stream.of(seed().position().generation()) : Stream.empty())
                .filter(number -> !isClaimed.containsKey(number))
                .findFirst();
    }

    /**
     * The newest of the record and the states that nothing disputes, or nothing if that would be a guess. A log that is given up in any
     * case disputes none.
     */
    Offer undisputedSeed() {
        List<Offer> rivals = countedLogs().stream()
                .filter(log -> !isOutrankedByTheRecord(log))
                .filter(log ->
                        openDisputes(log).allMatch(dispute -> dispute.rankedBy().isEmpty()))
                .toList();
        Offer kept = newest(offer -> openDisputes(offer, rivals).findAny().isEmpty());
        return isAGuess(kept) ? nothing : withLastRestore(kept);
    }

    /** Whether it gives up a served tip against which neither the record nor most logs speak. */
    private boolean isAGuess(Offer kept) {
        List<Offer> counted = countedLogs();
        long backers = counted.stream()
                .filter(log -> !log.mayLackServedTipOf(kept) && !kept.mayLackServedTipOf(log))
                .count();
        return backers < majority
                && counted.stream()
                        .anyMatch(log ->
                                kept.mayLackServedTipOf(log) && (record == null || !log.lacksTipOfRecord(record)));
    }

    private boolean isOutrankedByTheRecord(Offer log) {
        return record != null && record.position().isAfter(log.position()) && isLeft(record.restores(), log.restores());
    }

    private Stream<Dispute> openDisputes(Offer state) {
        return openDisputes(state, countedLogs());
    }

    private Stream<Dispute> openDisputes(Offer state, List<Offer> rivals) {
        return Stream.concat(
                        Dispute.over(state, record, rivals, majority).stream(),
                        Dispute.overUnknownRestore(state, fleetsRestores(), countedLogs()))
                .filter(dispute -> dispute.isOpen(number -> isClaimed.getOrDefault(number, false)));
    }

    private List<Offer> countedLogs() {
        List<Long> fleets = fleetsRestores();
        List<Offer> current = logs.entrySet().stream()
                .filter(log -> !diverged.contains(log.getKey()))
                .map(log -> log.getValue().offer())
                .filter(offer -> counts(offer, fleets))
                .toList();
        return current.stream()
                .filter(log -> !isOutvoted(log, current) && !Dispute.isOvertaken(log, current, majority))
                .toList();
    }

    /** Whether the record and most logs are of another history. The founder then does what it would if that member were silent. */
    private boolean isOutvoted(Offer log, List<Offer> all) {
        return hasPartedFromTheRecord(log)
                && all.stream()
                                .filter(other -> other.lacksServedTipOf(log) && log.lacksServedTipOf(other))
                                .filter(other -> !hasPartedFromTheRecord(other))
                                .count()
                        >= majority;
    }

    private boolean hasPartedFromTheRecord(Offer log) {
        return record != null && log.lacksTipOfRecord(record) && record.lacksServedTipOf(log);
    }

    /** Whether it {@linkplain Tips lacks a tip} that its own generation has committed. */
    private boolean lacksCommittedTip(Offer state) {
        return Stream.concat(
                        Stream.ofNullable(record).map(found -> found.tips().chosen()),
                        countedLogs().stream().map(log -> log.tips().started()))
                .anyMatch(tip -> tip.generation() == state.position().generation()
                        && state.tips().lacks(tip));
    }

    /** Release 0.5.0 may have dropped it. */
    private Offer withLastRestore(Offer newest) {
        List<Long> recorded = record == null ? List.of() : record.restores();
        if (!isLeft(newest.restores(), recorded)) {
            return newest;
        }
        Bytes marked = states.restored(newest.checkpoint().state(), recorded.getLast());
        return offer(new Checkpoint(newest.position(), marked), newest.source());
    }

    /** A log of the record's own generation lacks an id only if it has passed through release 0.5.0. */
    private boolean counts(Offer log, List<Long> fleets) {
        boolean ofRecordsGeneration = record != null
                && record.position().generation() == log.position().generation();
        return !isOfAClone(log.restores()) && (ofRecordsGeneration || !isLeft(log.restores(), fleets));
    }

    /** This may be that clone, with its archive put back. So a log must agree with the record, and most must not disagree. */
    private boolean isOfAClone(List<Long> restores) {
        if (record == null || !CloneIds.isCloneOf(restores, /* other= */ record.restores())) {
            return false;
        }
        List<List<Long>> ofLogs = logs.values().stream()
                .filter(log -> !log.blank() && !log.offer().isNothing())
                .map(log -> log.offer().restores())
                .toList();
        return ofLogs.contains(record.restores())
                && ofLogs.stream()
                                .filter(other -> !CloneIds.isCloneOf(restores, other))
                                .count()
                        < majority;
    }

    /**
     * A chain has a term but no index. It is given the lowest position that is sure to be no later than its own, since
     * a seed that claimed too much could outrank a later tip in the next founding.
     */
    private Offer newest(Predicate<Offer> eligible) {
        Predicate<Offer> whole =
                state -> !lacksCommittedTip(state) && !Dispute.isOvertaken(state, countedLogs(), majority);
        Offer newest = Stream.concat(countedLogs().stream().filter(eligible), Stream.ofNullable(record))
                .filter(whole)
                .reduce(nothing, Offer::newer);
        List<Long> fleets = fleetsRestores();
        long version = states.chainVersion(newest.checkpoint().state());
        return newestChains.values().stream()
                .filter(chain -> !isLeft(chain.restores(), fleets) && !isOfAClone(chain.restores()))
                .filter(chain -> chain.isAfter(newest.term(), version))
                .sorted(Comparator.comparingLong(ReplicaChain::term)
                        .thenComparingLong(ReplicaChain::version)
                        .reversed())
                .map(chain -> withChain(newest, chain))
                .filter(eligible.and(whole))
                .findFirst()
                .orElse(newest);
    }

    private Offer withChain(Offer older, ReplicaChain chain) {
        LogPosition position = chain.term() == older.term()
                ? older.position()
                : new LogPosition(Terms.generation(chain.term()), Terms.raftTerm(chain.term()), 1);
        return offer(
                new Checkpoint(position, states.withChain(older.checkpoint().state(), chain.chain())),
                "the chain of " + chain.replica());
    }

    /** The record's, unless most logs agree on later ones, as they do if the archive is away or has gone back. */
    private List<Long> fleetsRestores() {
        List<Long> recorded = record == null ? List.of() : record.restores();
        List<List<Long>> all = restoresOfLogs();
        return all.stream()
                .filter(restores -> Collections.frequency(all, restores) >= majority && !isLeft(restores, recorded))
                .findFirst()
                .orElse(recorded);
    }

    private List<List<Long>> restoresOfLogs() {
        return logs.values().stream()
                .filter(log -> !log.blank())
                .map(log -> log.offer().restores())
                .filter(restores -> !isOfAClone(restores))
                .toList();
    }

    Offer offer(Checkpoint checkpoint, String source) {
        return Offer.of(states, checkpoint, source);
    }
}
