package tipfleet.lab.cli;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tipfleet.cli.NodeOptions;
import tipfleet.cli.ReplicaOptions;
import tipfleet.runtime.net.Network;
import tipfleet.runtime.net.Ports;
import tipfleet.runtime.os.Lifecycle;
import tipfleet.runtime.os.Resources;
import tipfleet.runtime.os.SetupException;
import tipfleet.serving.replica.ReplicaLoops;
import tipfleet.serving.replica.RestartingReplica;
import tipfleet.storage.store.StoreSettings;

@Command(
        name = "swarm",
        description = {
            "Run many real replicas in one process, to test scale with small blocks.",
            "Replica N is named ID-N, keeps its data in DIR/ID-N, and listens on PORT + 3N."
        })
final class SwarmCommand implements Callable<Integer> {
    private static final int REPLICAS_PER_LOOP = 50;

    @Option(names = "--replicas", required = true, description = "How many.")
    private int count;

    @Mixin
    private NodeOptions node;

    @Mixin
    private ReplicaOptions replica;

    @Override
    public Integer call() throws Exception {
        if (count < 1 || node.port() + (long) Ports.PER_NODE * count > 65_536) {
            throw new SetupException("--replicas must be positive, and leave each replica three ports below 65536");
        }
        Lifecycle.run(this::start);
        return 0;
    }

    private AutoCloseable start() throws IOException {
        Network network = node.network();
        int threads = Math.ceilDiv(count, REPLICAS_PER_LOOP);
        Resources open = new Resources();
        ReplicaLoops loops = open.add(ReplicaLoops.create(threads, threads, threads));
        List<RestartingReplica> replicas = new ArrayList<>();
        open.add(() -> {
            try (ExecutorService together = Executors.newCachedThreadPool()) {
                replicas.forEach(each -> together.execute(each::close));
            }
        });
        for (int index = 0; index < count; index++) {
            String id = node.id() + "-" + index;
            int port = node.port() + Ports.PER_NODE * index;
            replicas.add(RestartingReplica.start(
                    replica.settings(id, node.data().resolve(id), port, StoreSettings.SMALL),
                    network,
                    node.archive(),
                    loops));
        }
        return open;
    }
}
