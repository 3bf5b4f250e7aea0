package tipfleet.coordinator.raft;

import java.util.List;
import java.util.OptionalInt;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tipfleet.coordinator.raft.Candidates.Offer;
import tipfleet.coordinator.raft.Lineage.Point;

/**
 * Two states that their positions cannot rank, since each may have served tips that the other lacks. A higher generation is a later one
 * only if its founder could see the lower, and an archive that goes back takes that away:
 *
 * <pre>
 *   1 - 7 - 9       lost with the archive; one disk returns
 *    \
 *     4             founded on a copy of the archive, under a date that was behind
 * </pre>
 *
 * <p>The same disks and archive are found if 4 is the lost history, and most of them have gone back to it. So no founder may choose.
 * Nor may it if the seed has had so many foundings that it does not remember back to 4, or if the live history is still
 * generation 1 and has served tips since 7 left it, as when 7 was a clone's.
 *
 * @param rankedBy the generations whose claims settle it, here 4 and 7. No claim is stored below a higher one, so in one archive the
 *     higher came later, and its founder has found every record of the lower that counts. None do if they differ in a restore
 * @param againstMost most logs have the tip that the seed lacks. Claims then settle nothing: the seed's founders may have been other
 *     processes with those nodes' names, which met an archive that was late
 */
record Dispute(Offer seed, Offer other, List<Integer> rankedBy, boolean againstMost) {
    private Dispute(Offer seed, Offer other) {
        this(seed, other, List.of(), false);
    }
    /** @param logs those that count */
    static List<Dispute> over(Offer seed, @Nullable Offer record, List<Offer> logs, int majority) {
        return Stream.of(
                        logs.stream().filter(log -> lacksRestore(seed, log)).map(log -> new Dispute(seed, log)),
                        Stream.ofNullable(record)
                                .flatMap(other -> passingOver(
                                        seed, other, other.lineage().ends().getLast(), false)),
                        // A generation that has served nothing may be passed over: its leader fell too soon.
                        logs.stream()
                                .filter(log -> countPassing(logs, log.lineage().lastServed()) < majority)
                                .flatMap(log -> passingOver(
                                        seed,
                                        log,
                                        log.lineage().lastServed(),
                                        lacksTipOfMost(seed, log, logs, majority))))
                .flatMap(disputes -> disputes)
                .toList();
    }

    /**
     * A restore is recorded before anyone runs on it. So a seed with one that the fleet does not know is a clone's, or else the archive
     * and these logs have gone back.
     */
    static Stream<Dispute> overUnknownRestore(Offer seed, List<Long> fleetsRestores, List<Offer> logs) {
        return logs.stream()
                .filter(log -> Candidates.isLeft(fleetsRestores, seed.restores())
                        && Candidates.isLeft(log.restores(), seed.restores())
                        && !log.isNothing()
                        && log.position().generation() != seed.position().generation())
                .map(log -> new Dispute(seed, log));
    }

    /** Whether the state has gone on without a served tip of most logs, and has no tip that those lack. To pass over it loses none. */
    static boolean isOvertaken(Offer state, List<Offer> logs, int majority) {
        return mostHave(logs, state.lineage().lastChosen(), majority)
                && logs.stream()
                        .anyMatch(log ->
                                log.restores().equals(state.restores()) && lacksTipOfMost(state, log, logs, majority));
    }

    boolean isOpen(IntPredicate isClaimed) {
        return againstMost || rankedBy.isEmpty() || !rankedBy.stream().allMatch(isClaimed::test);
    }

    /** @param kept what a restore would begin with */
    String describe(Offer kept) {
        return ("the fleet has two histories, and each may have served tips that the other lacks. One is in %s (generation %d), and"
                        + " one in %s (generation %d). If one came with a folder from a clone, stop that node. Otherwise %s, see \"Two histories\" in"
                        + " the coordinator's manual")
                .formatted(
                        seed.source(),
                        seed.position().generation(),
                        other.source(),
                        other.position().generation(),
                        kept.isNothing()
                                ? "`tipfleet restore` cannot choose. To keep one"
                                : "`tipfleet restore` keeps " + kept.source() + ". To keep the other");
    }

    /** A state that descends from the log lacks its id only if it has passed through release 0.5.0. */
    private static boolean lacksRestore(Offer seed, Offer log) {
        return Candidates.isLeft(seed.restores(), log.restores())
                && generations(seed)
                        .noneMatch(number -> number == log.position().generation());
    }

    /** A tip that no record has is on most disks. So if most logs lack it, it is of a history that was lost before. */
    private static long countPassing(List<Offer> logs, Point passed) {
        return logs.stream().filter(log -> firstAfter(log, passed).isPresent()).count();
    }

    private static boolean lacksTipOfMost(Offer state, Offer log, List<Offer> logs, int majority) {
        Point served = log.lineage().lastServed();
        return state.position().generation() > served.generation()
                && state.lineage().lacks(served)
                && mostHave(logs, served, majority);
    }

    private static boolean mostHave(List<Offer> logs, Point tip, int majority) {
        return logs.stream().filter(log -> log.lineage().has(tip)).count() >= majority;
    }

    private static Stream<Dispute> passingOver(Offer seed, Offer other, Point passed, boolean againstMost) {
        return firstAfter(seed, passed).stream()
                .mapToObj(next -> new Dispute(seed, other, List.of(passed.generation(), next), againstMost));
    }

    /** The generation in which the state went on without that tip, if it may have. */
    private static OptionalInt firstAfter(Offer state, Point passed) {
        return generations(state)
                .filter(number ->
                        number > passed.generation() && state.lineage().mayLack(passed))
                .findFirst();
    }

    /** A state learns of its own generation only with that one's first command. */
    private static IntStream generations(Offer offer) {
        return IntStream.concat(
                offer.lineage().ends().stream().mapToInt(Point::generation),
                IntStream.of(offer.position().generation()));
    }
}
