package tipfleet.lab.bench;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.function.Consumer;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.protocol.chain.Tip;
import tipfleet.protocol.ledger.Hash;
import tipfleet.runtime.net.Credentials;
import tipfleet.runtime.net.Network;
import tipfleet.runtime.net.Transport;
import tipfleet.serving.admission.TipGate;
import tipfleet.serving.admission.TipGate.Admitted;
import tipfleet.serving.http.Listening;
import tipfleet.serving.http.QueryLimits;
import tipfleet.serving.replica.QueryPort;
import tipfleet.storage.archive.Archives;
import tipfleet.storage.search.PeerSearch;
import tipfleet.storage.store.BlockStore;
import tipfleet.storage.store.DamagedDataException;
import tipfleet.storage.store.Snapshot;
import tipfleet.storage.store.StoreSettings;

/** The real store and query server with no coordinator: the yardstick for what the tip check costs. */
record UncheckedServer(Admitted admitted) implements TipGate {
    /** Takes a copy of a replica's data folder, the block to answer from, and a port. */
    public static void main(String[] arguments) throws IOException, InterruptedException {
        BlockStore store = BlockStore.open(
                Path.of(arguments[0]), StoreSettings.DEFAULT, Archives.inMemory(), PeerSearch.NONE, () -> {});
        while (store.recover()) {
            // Each call does one step.
        }
        BlockInfo block = Objects.requireNonNull(store.info(Hash.parse(arguments[1])));
        Snapshot snapshot = Objects.requireNonNull(store.pin(block.hash()));
        TipGate gate = new UncheckedServer(new Admitted(new Tip(1, block, block.height()), snapshot));
        QueryPort.start(
                "unchecked",
                Listening.on(new Endpoint("127.0.0.1", Integer.parseInt(arguments[2]))),
                QueryLimits.DEFAULT,
                Network.loopback(Credentials.generate()),
                QueryPort.source(gate, new PrometheusRegistry(), QueryLimits.DEFAULT, false),
                store::search,
                Transport.eventLoops("query", 1));
        Thread.currentThread().join();
    }

    @Override
    public void admit(Consumer<Admission> callback) {
        admitted.snapshot().tryRetain();
        callback.accept(admitted);
    }

    @Override
    public boolean ready() {
        return true;
    }

    @Override
    public void damaged(DamagedDataException cause) {
        throw cause;
    }
}
