package tipfleet.coordinator.raft;

import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tipfleet.coordinator.raft.Candidates.Offer;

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
 *
 * @param rankedBy the generations whose claims settle it, here 4 and 7. In one archive, the founder of the higher has found every
 *     record of the lower that counts. None do if the seed lacks a restore
 */
record Dispute(Offer seed, Offer other, List<Integer> rankedBy) {
    /** @param logs those that count */
    static List<Dispute> over(Offer seed, @Nullable Offer record, List<Offer> logs, int majority) {
        List<Dispute> passedLogs =
                logs.stream().flatMap(log -> passingOver(seed, log)).toList();
        return Stream.of(
                        logs.stream()
                                .filter(log -> lacksRestore(seed, log))
                                .map(log -> new Dispute(seed, log, List.of())),
                        // A few such logs are usual: their leader fell before it had committed anything.
                        passedLogs.stream().filter(_ -> passedLogs.size() >= majority),
                        Stream.ofNullable(record).flatMap(other -> passingOver(seed, other)))
                .flatMap(disputes -> disputes)
                .toList();
    }

    boolean isOpen(IntPredicate isClaimed) {
        return rankedBy.isEmpty() || !rankedBy.stream().allMatch(isClaimed::test);
    }

    /** @param kept what a restore would begin with */
    String describe(Offer kept) {
        return ("the fleet has two histories, and each may have served tips that the other lacks. One is in %s (generation %d), and"
                        + " one in %s (generation %d). `tipfleet restore` keeps %s. To keep the other, see \"Two histories\" in"
                        + " the coordinator's manual")
                .formatted(
                        seed.source(),
                        seed.position().generation(),
                        other.source(),
                        other.position().generation(),
                        kept.source());
    }

    /** A state that descends from the log lacks its id only if it has passed through release 0.5.0. */
    private static boolean lacksRestore(Offer seed, Offer log) {
        return Candidates.isLeft(seed.restores(), log.restores())
                && generations(seed)
                        .noneMatch(number -> number == log.position().generation());
    }

    /** Empty unless the seed remembers going from below the other's generation to above it. */
    private static Stream<Dispute> passingOver(Offer seed, Offer other) {
        int passed = other.lineage().getLast();
        return generations(seed)
                .filter(number -> number >= passed && seed.lineage().getFirst() < passed)
                .limit(1)
                .filter(next -> next > passed)
                .mapToObj(next -> new Dispute(seed, other, List.of(passed, next)));
    }

    /** A state learns of its own generation only with that one's first command. */
    private static IntStream generations(Offer offer) {
        return IntStream.concat(
                offer.lineage().stream().mapToInt(Integer::intValue),
                IntStream.of(offer.position().generation()));
    }
}
