package tipfleet.protocol.chain;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LogStampTest {
    /** A chain, and for each of its entries a number that no other history's entry has. */
    private record History(Chain chain, List<Integer> log) {
        static final History FIRST = new History(Chain.EMPTY.inGeneration(1), List.of());

        History atLevel(int level) {
            return new History(chain.apply(new ChainEvent.LevelRaised(level)), log);
        }

        History grow(int entries, Random random) {
            List<Integer> grown = new ArrayList<>(log);
            random.ints(entries).forEach(grown::add);
            return new History(copy(grown.size(), chain.lineage()), grown);
        }

        History inGeneration(int generation) {
            return new History(chain.inGeneration(generation), log);
        }

        History restoredAs(int generation) {
            return new History(chain.restoredBy(generation).inGeneration(generation), log);
        }

        /** As a leader of release 0.5.0 grants it. */
        Chain withoutLineage() {
            return copy(log.size(), List.of());
        }

        private Chain copy(long count, List<GenerationStart> lineage) {
            return new Chain(chain.version() + 1, null, List.of(), List.of(), null, 0, count, List.of())
                    .draft()
                    .lineage(lineage)
                    .restores(chain.restores())
                    .level(chain.level())
                    .build();
        }
    }

    private final Random random = new Random(1);

    /** A restore begins from any moment of any history. The foundings between restores outgrow the lineage. */
    @Test
    void aChainTakesEveryStampOfItsOwnPastAndNoneOfOtherEntries() {
        for (int trial = 0; trial < 20; trial++) {
            List<History> moments = new ArrayList<>(List.of(History.FIRST));
            List<History> ownPast = new ArrayList<>(moments);
            List<List<History>> pasts = new ArrayList<>(List.of(List.copyOf(ownPast)));
            for (int generation = 2; generation < 300; generation++) {
                boolean restores = random.nextInt(30) == 0;
                if (restores) {
                    ownPast = new ArrayList<>(pasts.get(random.nextInt(pasts.size())));
                }
                History seed = ownPast.getLast();
                History next = restores ? seed.restoredAs(generation) : seed.inGeneration(generation);
                ownPast.add(next.grow(random.nextInt(3), random));
                moments.add(ownPast.getLast());
                pasts.add(List.copyOf(ownPast));
            }
            History fleet = moments.getLast();
            for (History writer : moments) {
                int count = Math.max(0, writer.log.size() - random.nextInt(4));
                boolean same = count <= fleet.log.size()
                        && writer.log.subList(0, count).equals(fleet.log.subList(0, count));
                for (Chain known : List.of(writer.chain, writer.withoutLineage())) {
                    boolean taken = LogStamp.of(known, count).isOf(fleet.chain);
                    assertThat(taken && !same).as("takes other entries").isFalse();
                    assertThat(!taken && ownPast.contains(writer))
                            .as("passes over its own")
                            .isFalse();
                }
            }
        }
    }

    @Test
    void aLaterGenerationsStampIsNeitherTakenNorCalledLost() {
        History stale = History.FIRST.grow(5, random);
        LogStamp later = LogStamp.of(stale.inGeneration(2).grow(1, random).chain, 6);

        assertThat(later.isOf(stale.chain)).isFalse();
        assertThat(later.isLostTo(stale.chain)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aHistoryThatWasLostWithoutARestoreStaysLostForEver(int entriesInEach) {
        History shared = History.FIRST.atLevel(FeatureLevel.TWO).grow(5, random);
        LogStamp lost = LogStamp.of(shared.grow(5, random).chain, 10);
        History fleet = shared.inGeneration(2).grow(5, random);
        assertThat(lost.isOf(fleet.chain)).isFalse();

        for (int founding = 1; founding <= 3 * GenerationStart.MOST_KEPT; founding++) {
            fleet = fleet.inGeneration(2 + founding).grow(entriesInEach, random);
            assertThat(lost.isOf(fleet.chain)).as("takes other entries").isFalse();
        }
        assertThat(fleet.chain.lineage()).hasSize(GenerationStart.MOST_KEPT);
        assertThat(GenerationStart.isOutgrown(fleet.chain)).isTrue();
        List<Integer> named = GenerationStart.lastGenerations(fleet.chain);
        assertThat(named).as("a run with no gap").hasSize(named.getLast() - named.getFirst() + 1);
    }

    /** Each generation may have settled more than the next took over. Most settle nothing, as when a node keeps crashing. */
    @Test
    void aFullLineageStillTellsEveryStampOfItsOwnFromEveryLostOne() {
        History fleet = History.FIRST.atLevel(FeatureLevel.TWO);
        List<LogStamp> own = new ArrayList<>();
        List<LogStamp> lost = new ArrayList<>();
        for (int generation = 2; generation < 6 * GenerationStart.MOST_KEPT; generation += 2) {
            fleet = fleet.grow(random.nextInt(10) == 0 ? 2 : 0, random);
            int count = fleet.log.size();
            own.add(LogStamp.of(fleet.chain, count));
            own.add(LogStamp.of(fleet.chain, random.nextInt(count + 1)));
            lost.add(LogStamp.of(fleet.grow(1, random).chain, count + 1));
            lost.add(LogStamp.of(fleet.inGeneration(generation).grow(1, random).chain, count + 1));
            fleet = fleet.inGeneration(generation + 1);
        }

        Chain chain = fleet.chain;
        assertThat(own).allMatch(stamp -> stamp.isOf(chain));
        assertThat(lost).noneMatch(stamp -> stamp.isOf(chain));
    }

    @Test
    void whatRelease050WroteCountsUpToTheFirstRestore() {
        History upgraded = History.FIRST.grow(10, random).inGeneration(2).grow(10, random);
        History restored = upgraded.restoredAs(3);
        for (int generation = 4; generation < 200; generation++) {
            restored = restored.grow(1, random).inGeneration(generation);
        }

        assertThat(new LogStamp(LogStamp.UNNAMED, 20).isOf(upgraded.chain)).isTrue();
        assertThat(new LogStamp(LogStamp.UNNAMED, 20).isOf(restored.chain)).isTrue();
        assertThat(new LogStamp(LogStamp.UNNAMED, 21).isOf(restored.chain)).isFalse();
        assertThat(restored.chain.lineage()).hasSize(GenerationStart.MOST_REMEMBERED);
        assertThat(GenerationStart.lastGenerations(restored.chain))
                .as("no founder takes the forgotten ones for passed over")
                .isEqualTo(IntStream.range(200 - GenerationStart.MOST_REMEMBERED, 200)
                        .boxed()
                        .toList());
    }
}
