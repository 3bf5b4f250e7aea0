package tipfleet.coordinator.raft;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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
    record Offer(Checkpoint checkpoint, List<Long> restores, List<Integer> lineage, String source) {
        LogPosition position() {
            return checkpoint.position();
        }

        long term() {
            return Terms.of(position().generation(), position().term());
        }

        Offer newer(@Nullable Offer other) {
            return other != null && other.position().isAfter(position()) ? other : this;
        }
    }

    private record Log(Offer offer, boolean blank) {}

    private final StateFunctions states;
    private final int majority;
    private final Offer nothing;
    private final Map<String, Log> logs = new TreeMap<>();
    private final Map<List<Long>, ReplicaChain> newestChainByRestores = new HashMap<>();
    private final Map<Integer, Boolean> isClaimed = new HashMap<>();
    private @Nullable Offer record;

    /** Kept until the next offer, since a founder asks at every message, and a replica's chain is costly to merge. */
    private @Nullable Offer seed;

    Candidates(StateFunctions states, Group group) {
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

    void addRecord(@Nullable Checkpoint found) {
        if (found != null) {
            record = offer(found, "the archive's record").newer(record);
            seed = null;
        }
    }

    void addChain(ReplicaChain chain) {
        newestChainByRestores.merge(chain.restores(), chain, Candidates::newer);
        seed = null;
    }

    void lookedForClaim(int number, boolean found) {
        isClaimed.put(number, found);
    }

    LogPosition positionOf(String member) {
        Log log = logs.get(member);
        return log == null ? LogPosition.START : log.offer().position();
    }

    /** How many members have a log that counts. */
    long logCount() {
        List<Long> fleets = fleetsRestores();
        return logs.values().stream()
                .filter(log -> !log.blank() && counts(log.offer(), fleets))
                .count();
    }

    boolean hasLeftLog() {
        return logCount() < logs.values().stream().filter(log -> !log.blank()).count();
    }

    /** Whether most members have logs that count, and agree on the restores. Without the archive, nothing else shows which are left. */
    boolean mostLogsAgree() {
        return Collections.frequency(restoresOfLogs(), fleetsRestores()) >= majority;
    }

    boolean isEmpty() {
        return !newestLogOrRecord().position().isAfter(LogPosition.START) && newestChainByRestores.isEmpty();
    }

    /** Replicas may still hold a generation that is left, so its number is not free either. */
    int highestGeneration() {
        return newestChainByRestores.values().stream()
                .mapToInt(chain -> Terms.generation(chain.term()))
                .reduce(newestLogOrRecord().position().generation(), Math::max);
    }

    List<Bytes> replicasChains() {
        return newestChainByRestores.values().stream().map(ReplicaChain::chain).toList();
    }

    Offer newestLog() {
        return countedLogs().stream().reduce(nothing, Offer::newer);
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

    /** A generation whose claim could settle a dispute, if the archive has not been asked for it. */
    Optional<Integer> claimToLookFor() {
        return openDisputes(seed())
                .flatMap(dispute -> dispute.rankedBy().stream())
                .filter(number -> !isClaimed.containsKey(number))
                .findFirst();
    }

    /** The newest of the record and the states that nothing disputes. */
    Offer undisputedSeed() {
        return withLastRestore(newest(offer -> openDisputes(offer).findAny().isEmpty()));
    }

    private Stream<Dispute> openDisputes(Offer state) {
        return Dispute.over(state, record, countedLogs(), majority).stream()
                .filter(dispute -> dispute.isOpen(number -> isClaimed.getOrDefault(number, false)));
    }

    private List<Offer> countedLogs() {
        List<Long> fleets = fleetsRestores();
        return logs.values().stream()
                .map(Log::offer)
                .filter(offer -> counts(offer, fleets))
                .toList();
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
        return !isLeft(log.restores(), fleets)
                || (record != null
                        && record.position().generation() == log.position().generation());
    }

    /**
     * A chain has a term but no index. It is given the lowest position that is sure to be no later than its own, since
     * a seed that claimed too much could outrank a later tip in the next founding.
     */
    private Offer newest(Predicate<Offer> eligible) {
        Offer newest = countedLogs().stream()
                .filter(eligible)
                .reduce(nothing, Offer::newer)
                .newer(record);
        Bytes state = newest.checkpoint().state();
        List<Long> fleets = fleetsRestores();
        ReplicaChain chain = newestChainByRestores.values().stream()
                .filter(offered -> !isLeft(offered.restores(), fleets))
                .reduce(Candidates::newer)
                .orElse(null);
        if (chain == null || !chain.isAfter(newest.term(), states.chainVersion(state))) {
            return newest;
        }
        LogPosition position = chain.term() == newest.term()
                ? newest.position()
                : new LogPosition(Terms.generation(chain.term()), Terms.raftTerm(chain.term()), 1);
        Offer chained = offer(new Checkpoint(position, states.withChain(state, chain.chain())), "a replica's chain");
        return eligible.test(chained) ? chained : newest;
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
                .toList();
    }

    Offer offer(Checkpoint checkpoint, String source) {
        return new Offer(checkpoint, states.restores(checkpoint.state()), states.lineage(checkpoint.state()), source);
    }

    private static ReplicaChain newer(ReplicaChain one, ReplicaChain other) {
        return other.isAfter(one.term(), one.version()) ? other : one;
    }
}
