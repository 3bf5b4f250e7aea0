package tipfleet.cli;

import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import tipfleet.net.Network;
import tipfleet.node.HeapKeeper;
import tipfleet.node.Lifecycle;
import tipfleet.node.Resources;
import tipfleet.replica.Priorities;
import tipfleet.replica.Replica;
import tipfleet.replica.ReplicaLoops;
import tipfleet.replica.ReplicaSettings;
import tipfleet.store.StoreSettings;

@Command(name = "replica", description = "Run a replica, which imports blocks and answers queries.")
final class ReplicaCommand implements Callable<Integer> {
    private static final int MAX_QUERY_THREADS = 4;

    @Mixin
    private NodeOptions node;

    @Mixin
    private ReplicaOptions replica;

    @Override
    public Integer call() throws Exception {
        Priorities.lowerCompiler();
        ReplicaSettings settings = replica.settings(node.id(), node.data(), node.port(), StoreSettings.DEFAULT);
        Network network = node.network();
        int queryThreads = Math.min(Runtime.getRuntime().availableProcessors(), MAX_QUERY_THREADS);
        Lifecycle.run(() -> {
            Resources open = new Resources();
            open.add(HeapKeeper.start());
            ReplicaLoops loops = open.add(ReplicaLoops.create(1, 1, queryThreads));
            open.add(Replica.start(settings, network, loops, open.add(replica.startWarmUp())));
            return open;
        });
        return 0;
    }
}
