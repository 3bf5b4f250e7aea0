package tipfleet.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tipfleet.protocol.Timing;
import tipfleet.protocol.log.Command;

class SimulationTest {
    @Test
    void twoThousandSeedsKeepEveryPromise() {
        assertThat(Simulate.failures(0, 2_000, new LongAccumulator(Math::max, 0)))
                .isEmpty();
    }

    @Test
    void thousandReplicasKeepEveryPromiseThroughFaultsAndShortPauses() {
        World world = World.serving(Setup.of(1_000).withQueryGap(Timing.SECOND), 1);

        assertThat(new Scenario(world).run()).isPositive();
        assertThat(new LargeFleetRun().apply(1)).isEmpty();
    }

    @Test
    void everyOneOfAThousandReplicasGetsTheWholeRosterInItsTurn() {
        World world = World.serving(Setup.of(1_000).withQueryGap(100 * Timing.SECOND), 1);

        world.scheduler.runFor(22 * Timing.SECOND);

        assertThat(world.replicas)
                .allMatch(replica -> replica.roster().replicas().size() == 1_000);
    }

    @Test
    void theLeadersWaitsDoNotAddUpWhenForksBurstAndImportsAreSlow() {
        for (LongFunction<Optional<String>> trial : List.of(new ForkTrial(), new ForkTrial.Late())) {
            assertThat(LongStream.range(0, 500).parallel().mapToObj(trial).flatMap(Optional::stream))
                    .isEmpty();
        }
    }

    @Test
    void aSecondStragglerOnANewBranchGetsOnlyWhatIsLeftOfTheFirstOnesTime() {
        assertThat(new ForkTrial().apply(22_050)).isEmpty();
    }

    @Test
    void machinesThatAreFrozenTogetherGiveNoOlderAnswer() {
        assertThat(new FrozenHostTrial(false).failures(200)).isEmpty();
        assertThat(new FrozenHostTrial(true).failures(200)).isEmpty();
    }

    @Test
    void noRestoreFromABackupMovesTheTipBack() {
        assertThat(new RestoreTrial().failures(1_000)).isEmpty();
    }

    @Test
    void norDoesOneThatTakesTheFeedBackToo() {
        assertThat(new QuorumTrial().failures(1_000)).isEmpty();
    }

    @Test
    void theRealLogKeepsEveryPromiseThroughRestartsOldDisksAndArchiveFaults() {
        RecoveryScenario.TRIALS.forEach(trial -> assertThat(trial.failures(150)).isEmpty());
    }

    @Test
    void theTipCrossesWholeBranchesInOneStepThroughEveryFault() {
        assertThat(LongStream.range(0, 500)
                        .mapToObj(new Scenario.WholeBranches())
                        .flatMap(Optional::stream))
                .isEmpty();
    }

    @Test
    void theTipFollowsBurstsAndReturnsThroughEveryFaultAndARiseOfTheLevel() {
        assertThat(LongStream.range(0, 1_000)
                        .parallel()
                        .mapToObj(seed -> new Scenario.BurstsAndReturns()
                                .apply(seed)
                                .map(failure -> "seed " + seed + ": " + failure))
                        .flatMap(Optional::stream))
                .isEmpty();
    }

    @Test
    void rewindsKeepEveryPromiseThroughFaultsOldDisksAndLateRequests() {
        assertThat(new RewindTrial().failures(100)).isEmpty();
    }

    @Test
    void seedReplaysExactly() {
        assertThat(logOfSeed(7)).hasSizeGreaterThan(20).isEqualTo(logOfSeed(7)).isNotEqualTo(logOfSeed(8));
    }

    @ParameterizedTest
    @EnumSource
    void plantedBugIsCaughtByThePromiseThatItBreaks(PlantedBug bug) {
        assertThat(bug.failures(2_000)
                        .filter(failure -> failure.startsWith(bug.promise()))
                        .findFirst())
                .isPresent();
    }

    private static List<Command> logOfSeed(long seed) {
        World world = World.serving(Setup.of(5), seed);
        new Scenario(world).run();
        return world.raft.log;
    }
}
