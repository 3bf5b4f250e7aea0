package tipfleet.serving.replica;

import java.io.IOException;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.runtime.net.Network;
import tipfleet.runtime.os.Lifecycle;
import tipfleet.serving.http.Listening;
import tipfleet.serving.http.QueryServer;
import tipfleet.storage.archive.Archive;
import tipfleet.storage.store.StoreRewind;

/** A replica that starts again within its process whenever its {@code FolderGuard} asks, since nothing else may restart it. */
public final class RestartingReplica implements AutoCloseable {
    private final ReplicaSettings settings;
    private final Network network;
    private final Archive archive;
    private final ReplicaLoops loops;
    private @Nullable Replica running;

    private RestartingReplica(ReplicaSettings settings, Network network, Archive archive, ReplicaLoops loops) {
        this.settings = settings;
        this.network = network;
        this.archive = archive;
        this.loops = loops;
    }

    /** Returns once the replica listens. It answers queries when it has caught up. The caller closes the loops last. */
    public static RestartingReplica start(
            ReplicaSettings settings, Network network, Archive archive, ReplicaLoops loops) throws IOException {
        RestartingReplica replica = new RestartingReplica(settings, network, archive, loops);
        replica.open(
                Listening.on(new Endpoint(network.listenAddress(settings.port()).getHostString(), settings.port())),
                StoreRewind.NONE);
        return replica;
    }

    @Override
    public synchronized void close() {
        if (running != null) {
            running.close();
            running = null;
        }
    }

    private synchronized void open(Listening listening, StoreRewind rewind) throws IOException {
        running = Replica.start(
                settings,
                network,
                archive,
                loops,
                listening,
                rewind,
                next -> Thread.ofPlatform().name("restart").start(Lifecycle.orCrash(() -> restart(next))));
    }

    private synchronized void restart(StoreRewind rewind) {
        if (running != null) {
            QueryServer port = running.retire();
            running = null;
            try {
                open(port.socket(), rewind);
                port.giveWay();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }
}
