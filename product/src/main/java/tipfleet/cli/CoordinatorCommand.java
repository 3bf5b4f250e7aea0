package tipfleet.cli;

import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tipfleet.coordinator.node.CoordinatorNode;
import tipfleet.coordinator.node.CoordinatorSettings;
import tipfleet.coordinator.node.FleetFounding;
import tipfleet.protocol.leader.Policy;
import tipfleet.runtime.net.Network;
import tipfleet.runtime.os.FleetId;
import tipfleet.runtime.os.Lifecycle;
import tipfleet.runtime.os.SetupException;
import tipfleet.serving.background.Priorities;
import tipfleet.storage.archive.Archive;

@Command(name = "coordinator", description = "Run one of the nodes that agree on the tip.")
final class CoordinatorCommand implements Callable<Integer> {
    @Mixin
    private NodeOptions node;

    @Mixin
    private CoordinatorsOption coordinators;

    @Option(
            names = "--create",
            description = "Prepare the data folder for a new cluster, and exit. Do this once on each node. A node"
                    + " that replaces another, or has lost its disk, starts from an empty folder instead.")
    private boolean create;

    @Option(names = "--fork-window", paramLabel = "BLOCKS", description = "The deepest fork that needs no rewind.")
    private int forkWindow = Policy.DEFAULT.forkWindow();

    @Option(
            names = "--max-ahead",
            paramLabel = "BLOCKS",
            description = "How far above the tip a block may be published.")
    private int maxAhead = Policy.DEFAULT.maxAhead();

    @Override
    public Integer call() throws Exception {
        Priorities.lowerCompiler();
        CoordinatorSettings settings =
                new CoordinatorSettings(node.id(), node.data(), node.port(), coordinators.seats(), policy());
        Network network = node.network();
        Archive archive = node.archive();
        if (create) {
            FleetId fleet = FleetFounding.create(archive);
            CoordinatorNode.format(
                    settings.data(), network.credentials().cluster(), fleet, settings.id(), settings.seats());
            System.out.println("Created " + settings.data() + " for fleet " + fleet
                    + ". The node runs without --create from now on.");
        } else {
            Lifecycle.run(() -> {
                CoordinatorNode started = CoordinatorNode.start(settings, network, archive);
                FleetFounding.learnInBackground(network.fleet(), archive, settings.seats());
                return started;
            });
        }
        return 0;
    }

    private Policy policy() {
        try {
            return Policy.of(forkWindow, maxAhead);
        } catch (IllegalArgumentException e) {
            throw new SetupException(String.valueOf(e.getMessage()), e);
        }
    }
}
