package tipfleet.cli;

import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import tipfleet.coordinator.node.ArchiveRecords;
import tipfleet.runtime.net.Network;
import tipfleet.runtime.os.HeapKeeper;
import tipfleet.runtime.os.Lifecycle;
import tipfleet.runtime.os.Resources;
import tipfleet.serving.background.Priorities;
import tipfleet.serving.importing.FolderUpgrade;
import tipfleet.serving.replica.ReplicaLoops;
import tipfleet.serving.replica.ReplicaSettings;
import tipfleet.serving.replica.RestartingReplica;
import tipfleet.storage.archive.Archive;
import tipfleet.storage.blockfile.DigestWarmUp;
import tipfleet.storage.store.StoreSettings;

@Command(name = "replica", description = "Run a replica, which imports blocks and answers queries.")
final class ReplicaCommand implements Callable<Integer> {

    @Mixin
    private NodeOptions node;

    @Mixin
    private ReplicaOptions replica;

    @Override
    public Integer call() throws Exception {
        DigestWarmUp.run();
        Priorities.lowerCompiler();
        ReplicaSettings settings = replica.settings(node.id(), node.data(), node.port(), StoreSettings.DEFAULT);
        Network network = node.network();
        network.fleet().holdBackWhileUpgrading();
        Archive archive = node.archive();
        int queryThreads = Runtime.getRuntime().availableProcessors();
        Lifecycle.run(() -> {
            Resources open = new Resources();
            open.add(HeapKeeper.start());
            ReplicaLoops loops = open.add(ReplicaLoops.create(1, 1, queryThreads));
            open.add(RestartingReplica.start(settings, network, archive, loops));
            FolderUpgrade.start(network.fleet(), node.data(), archive, ArchiveRecords::newestChain);
            return open;
        });
        return 0;
    }
}
