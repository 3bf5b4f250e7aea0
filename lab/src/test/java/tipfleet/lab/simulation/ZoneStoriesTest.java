package tipfleet.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static tipfleet.protocol.Timing.SECOND;

import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Simulated fleets in three zones. */
class ZoneStoriesTest {
    private static final int BLOCKS = 50;

    @Test
    void everyPromiseHoldsWhileAZoneIsLostAndReturns() {
        assertThat(LongStream.range(0, 200)
                        .parallel()
                        .mapToObj(
                                seed -> Violation.of(() -> ZoneTrial.run(seed)).map(failure -> seed + ": " + failure))
                        .flatMap(Optional::stream))
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {9, 120})
    void aSlowOrLossyZoneCostsTheTipAboutAsLittleAsADeadOne(int replicas) {
        double dead = meanLagMillis(replicas, ZoneTrial::fallSilent);

        assertThat(meanLagMillis(replicas, trial -> trial.slowDown(600, 700))).isLessThan(dead + 50);
        assertThat(meanLagMillis(replicas, trial -> trial.slowDown(1_700, 1_900)))
                .isLessThan(dead + 50);
        assertThat(meanLagMillis(replicas, ZoneTrial::turnLossy)).isLessThan(dead + 50);
    }

    @Test
    void aZoneThatIsLateNowAndThenOrAlwaysALittleGoesOnServing() {
        ZoneTrial trial = start(9);

        for (int round = 0; round < 5; round++) {
            Runnable cure = trial.slowDown(700, 700);
            trial.world.publish(1);
            cure.run();
            trial.world.publish(5);
        }
        trial.slowDown(250, 250);
        trial.world.publish(BLOCKS);

        assertThat(trial.world.replicas).allMatch(replica -> replica.benchings() == 0);
    }

    @Test
    void aSlowZoneServesAtOnceWhenTheOthersAreLost() {
        ZoneTrial trial = start(9);
        World world = trial.world;
        trial.slowDown(1_000, 1_000);
        world.publish(5);
        assertThat(trial.replicas()).noneMatch(ReplicaHost::isReady);

        world.replicas.stream()
                .filter(replica -> !trial.replicas().contains(replica))
                .forEach(ReplicaHost::kill);
        world.scheduler.runFor(3 * SECOND / 2);

        assertThat(trial.replicas()).allMatch(ReplicaHost::isReady);
    }

    @ParameterizedTest
    @ValueSource(ints = {9, 120})
    void aSlowZoneServesAtOnceWhenAnotherIsLost(int replicas) {
        ZoneTrial trial = start(replicas);
        trial.slowDown(1_000, 1_000);
        trial.world.publish(5);
        assertThat(trial.replicas()).noneMatch(ReplicaHost::isReady);

        killAnotherZone(trial);
        trial.world.scheduler.runFor(3 * SECOND / 2);

        assertThat(trial.replicas()).allMatch(ReplicaHost::isReady);
    }

    @ParameterizedTest
    @ValueSource(ints = {9, 120})
    void aLateZoneIsNotBenchedWhileAnotherIsAway(int replicas) {
        ZoneTrial trial = start(replicas);
        killAnotherZone(trial);
        trial.world.publish(2);

        trial.slowDown(1_000, 1_000);
        trial.world.publish(10);

        assertThat(trial.replicas()).allMatch(replica -> replica.benchings() == 0);
    }

    @Test
    void aZoneThatIsLateOnlyUnderItsQueriesServesForOverAThirdOfTheTime() {
        ZoneTrial trial = start(9);
        Runnable cure = trial.slowDown(1_000, 1_000);
        trial.world.publish(5);
        cure.run();
        trial.world.publish(8);

        int served = 0;
        for (int block = 0; block < BLOCKS; block++) {
            boolean serves = trial.replicas().stream().allMatch(ReplicaHost::isReady);
            served += serves ? 1 : 0;
            Runnable relieve = trial.slowDown(serves ? 1_200 : 0, serves ? 1_200 : 0);
            trial.world.publish(1);
            relieve.run();
        }

        assertThat(served).isGreaterThan(BLOCKS / 3);
    }

    private static void killAnotherZone(ZoneTrial trial) {
        World world = trial.world;
        ReplicaHost outsider = world.replicas.stream()
                .filter(replica -> !trial.replicas().contains(replica))
                .findFirst()
                .orElseThrow();
        world.replicas.stream()
                .filter(replica -> world.zoneOf(replica.name).equals(world.zoneOf(outsider.name)))
                .forEach(ReplicaHost::kill);
    }

    private static double meanLagMillis(int replicas, Consumer<ZoneTrial> fault) {
        ZoneTrial trial = start(replicas);
        fault.accept(trial);
        return trial.world.tipLagMillis(trial.world.publish(BLOCKS)).getMean();
    }

    private static ZoneTrial start(int replicas) {
        return new ZoneTrial(Setup.of(replicas).withQueryGap(SECOND), new Scheduler(1, false), false);
    }
}
