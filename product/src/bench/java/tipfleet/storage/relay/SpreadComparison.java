package tipfleet.storage.relay;

import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.LongStream;
import tipfleet.protocol.mesh.Topology;
import tipfleet.storage.relay.SpreadSimulation.Fault;
import tipfleet.storage.relay.SpreadSimulation.Result;
import tipfleet.storage.relay.SpreadSimulation.Scenario;
import tipfleet.storage.relay.SpreadSimulation.Scheme;

/** Prints the table of schemes in journal/spreading-blocks.md. The arguments are fleet sizes. */
final class SpreadComparison {
    private static final int SEEDS = 5;

    private record Named(String name, Scheme scheme) {}

    private static final List<Named> SCHEMES = List.of(
            new Named("one tree", SimulatedTrees.scheme(1, 2)),
            new Named("four striped trees", SimulatedTrees.scheme(4, 4)),
            new Named("mesh, no rationing", SimulatedMesh.scheme(Topology.RINGS, Topology.FEED_SINKS, false)),
            new Named("mesh", SimulatedMesh.scheme(Topology.RINGS, Topology.FEED_SINKS, true)));

    private SpreadComparison() {}

    static void main(String[] sizes) {
        System.out.println("| Replicas | Fault | Scheme | Median ms | Last ms, mean | Last ms, worst | Feed copies |");
        for (String size : sizes) {
            int replicas = Integer.parseInt(size);
            compare(new Scenario(replicas, Fault.NONE, 0, 1, 0));
            compare(new Scenario(replicas, Fault.SLOW, replicas / 50, 1, 0));
            compare(new Scenario(replicas, Fault.PAUSED, replicas / 50, 1, 0));
            compare(new Scenario(replicas, Fault.DEAD, replicas / 10, 1, 0));
        }
    }

    private static void compare(Scenario scenario) {
        for (Named named : SCHEMES) {
            List<Result> runs = LongStream.range(0, SEEDS)
                    .mapToObj(seed -> SpreadSimulation.run(named.scheme, scenario, seed))
                    .toList();
            LongSummaryStatistics last =
                    runs.stream().mapToLong(Result::lastMillis).summaryStatistics();
            System.out.printf(
                    "| %d | %d %s | %s | %.0f | %.0f | %d | %.1f |%n",
                    scenario.replicas(),
                    scenario.faulty(),
                    scenario.fault(),
                    named.name,
                    runs.stream().mapToLong(Result::medianMillis).average().orElseThrow(),
                    last.getAverage(),
                    last.getMax(),
                    runs.stream().mapToDouble(Result::feedCopies).average().orElseThrow());
        }
    }
}
