package tipfleet.lab.simulation;

import static tipfleet.protocol.Timing.MILLISECOND;
import static tipfleet.protocol.Timing.SECOND;

import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.leader.Policy;
import tipfleet.testing.Mutant;

/** Ten minutes of a fleet of 400 with uneven imports, under each of several policies. All see the same import times. */
final class StragglerStudy {
    private static final int REPLICAS = 400;
    private static final int BLOCKS = 300;

    /** Replicas 0 to 5 are slow machines. The rest count as healthy, even while they stall. */
    private static final double[] SLOW_MACHINES = {4, 2.5, 2.5, 2, 2, 1.7};

    private static final Workload USUAL = new Workload(0.12, true);
    private static final Policy WAIT_FOR_ALL = new Policy(16, 64, 3_600 * SECOND, 0, 3_600 * SECOND);

    /** {@code share} is 0 for "wait for all". */
    record Result(
            long graceMillis,
            double share,
            long lagP50,
            long lagP99,
            double servingPercent,
            double worstPercent,
            int mostBenchings,
            int benchings) {}

    /** The default policy, as a table, in a form that a {@link Mutant} can run. */
    static final class Default implements Supplier<String> {
        @Override
        public String get() {
            return row(measure(Policy.DEFAULT, USUAL));
        }
    }

    /** The spread is the standard deviation of the logarithm of import times. */
    private record Workload(double spread, boolean slowMachines) {}

    private StragglerStudy() {}

    static List<Result> run() {
        List<Policy> policies = new ArrayList<>(List.of(WAIT_FOR_ALL));
        for (double share : new double[] {0.01, 0.02, 0.05, 0.15}) {
            for (long grace : new long[] {25, 100, 200, 350, 800}) {
                policies.add(policy(grace, share));
            }
        }
        return policies.parallelStream().map(policy -> measure(policy, USUAL)).toList();
    }

    private static Policy policy(long graceMillis, double share) {
        return new Policy(16, 64, graceMillis * MILLISECOND, share, Policy.DEFAULT.longGraceNanos());
    }

    private static String rows(Workload workload, Policy... policies) {
        return Stream.of(policies)
                .parallel()
                .map(policy -> row(measure(policy, workload)))
                .collect(Collectors.joining());
    }

    static String table(List<Result> results) {
        Mutant.Edit noProbation = PlantedBug.leader("Probation", "now - lateAt >= ONE_BLOCK", "true");
        return """
                | Share | Short grace, ms | Lag p50, ms | Lag p99, ms | Healthy serving | At worst | Benchings | Most of one replica |
                | --- | --- | --- | --- | --- | --- | --- | --- |
                """
                + results.stream().map(StragglerStudy::row).collect(Collectors.joining())
                + "With no slow machines:\n" + rows(new Workload(0.12, false), WAIT_FOR_ALL, Policy.DEFAULT)
                + "With twice the spread:\n"
                + rows(new Workload(0.24, true), policy(100, 0.05), policy(200, 0.05), policy(350, 0.05))
                + "The default policy without probation:\n"
                + new Mutant(List.of(noProbation))
                        .<Supplier<String>>instantiate(Default.class)
                        .get();
    }

    /**
     * A log-normal 550 ms. One import in 200 has a Pareto delay on top, and one in 1,000 stalls for 5 s. For one block
     * in 30 the whole fleet takes twice as long, and for one in 50 a tenth of it does.
     */
    private static long importNanos(Workload workload, int replica, BlockInfo block) {
        SplittableRandom ofBlock = new SplittableRandom(block.height());
        SplittableRandom random = new SplittableRandom(block.height() * 1_000_003 + replica);
        double millis = 550 * Math.exp(workload.spread() * random.nextGaussian());
        millis *= workload.slowMachines() && replica < SLOW_MACHINES.length ? SLOW_MACHINES[replica] : 1;
        millis *= ofBlock.nextInt(30) == 0 ? 2 : 1;
        millis *= ofBlock.nextInt(50) == 0 && replica % 10 == 9 ? 2 : 1;
        millis += random.nextInt(200) == 0 ? Math.min(5_000, 100 / Math.pow(random.nextDouble(), 1 / 1.5)) : 0;
        millis += random.nextInt(1_000) == 0 ? 5_000 : 0;
        return (long) (millis * MILLISECOND);
    }

    private static Result measure(Policy policy, Workload workload) {
        World world = World.serving(Setup.of(REPLICAS).with(policy).withQueryGap(10 * SECOND), 1);
        world.importTime = (replica, block) -> importNanos(workload, replica, block);
        List<ReplicaHost> healthy = world.replicas.subList(SLOW_MACHINES.length, REPLICAS);
        DoubleSummaryStatistics serving = new DoubleSummaryStatistics();
        for (long at = 0; at < BLOCKS * 2 * SECOND; at += 47 * MILLISECOND) {
            world.scheduler.after(
                    at,
                    () -> serving.accept(100.0
                            * healthy.stream().filter(ReplicaHost::isReady).count()
                            / healthy.size()));
        }
        Histogram lags = world.tipLagMillis(world.publish(BLOCKS));
        return new Result(
                policy.shortGraceNanos() / MILLISECOND,
                policy.shortShare(),
                lags.getValueAtPercentile(50),
                lags.getValueAtPercentile(99),
                serving.getAverage(),
                serving.getMin(),
                world.replicas.stream().mapToInt(ReplicaHost::benchings).max().orElseThrow(),
                world.replicas.stream().mapToInt(ReplicaHost::benchings).sum());
    }

    private static String row(Result result) {
        String policy = result.share() == 0
                ? "wait for all | "
                : "%.0f%% | %d".formatted(100 * result.share(), result.graceMillis());
        return "| %s | %d | %d | %.2f%% | %.1f%% | %d | %d |%n"
                .formatted(
                        policy,
                        result.lagP50(),
                        result.lagP99(),
                        result.servingPercent(),
                        result.worstPercent(),
                        result.benchings(),
                        result.mostBenchings());
    }
}
