package tipfleet.bench;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.function.Consumer;
import tipfleet.chain.BlockInfo;
import tipfleet.chain.Endpoint;
import tipfleet.chain.Tip;
import tipfleet.ledger.Hash;
import tipfleet.net.Transport;
import tipfleet.query.QueryLimits;
import tipfleet.query.QueryServer;
import tipfleet.query.TipGate;
import tipfleet.rpc.JsonRpc;
import tipfleet.store.BlockStore;
import tipfleet.store.DamagedDataException;
import tipfleet.store.Snapshot;
import tipfleet.store.StoreSettings;

/** The real store and query server with no coordinator, lease or clock: the yardstick for what the tip check costs. */
record UncheckedServer(Admitted admitted) implements TipGate {
    /** Takes a copy of a replica's data folder, the block to answer from, and a port. */
    public static void main(String[] arguments) throws IOException, InterruptedException {
        BlockStore store = BlockStore.open(Path.of(arguments[0]), StoreSettings.DEFAULT, () -> {});
        while (store.recover()) {
            // Each call does one step.
        }
        BlockInfo block = Objects.requireNonNull(store.info(Hash.parse(arguments[1])));
        Snapshot snapshot = Objects.requireNonNull(store.pin(block.hash(), block.height()));
        QueryServer.start(
                new Endpoint("127.0.0.1", Integer.parseInt(arguments[2])),
                QueryLimits.DEFAULT,
                new UncheckedServer(new Admitted(new Tip(1, block, block.height()), snapshot)),
                new JsonRpc(),
                new PrometheusRegistry(),
                Transport.eventLoops("query", 1));
        Thread.currentThread().join();
    }

    @Override
    public Admitted tryAdmit() {
        admitted.snapshot().tryRetain();
        return admitted;
    }

    @Override
    public void admit(Consumer<Admission> callback) {
        callback.accept(tryAdmit());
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
