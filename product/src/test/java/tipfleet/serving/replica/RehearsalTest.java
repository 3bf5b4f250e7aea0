package tipfleet.serving.replica;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.protocol.ledger.Block;
import tipfleet.runtime.os.Metrics;
import tipfleet.storage.blockfile.RandomBlocks;
import tipfleet.storage.store.BlockStore;
import tipfleet.storage.store.Stores;

class RehearsalTest {
    private final RandomBlocks blocks = new RandomBlocks(1, 8, 100);
    private final PrometheusRegistry metrics = new PrometheusRegistry();

    private BlockStore store;
    private Rehearsal rehearsal;

    @BeforeEach
    void open(@TempDir Path data) throws IOException {
        store = Stores.open(data);
        rehearsal = new Rehearsal(store);
    }

    @AfterEach
    void close() {
        store.close();
    }

    @Test
    void everyKindOfQueryIsAnsweredFromTheStore() throws IOException {
        Block block = blocks.block(1, Stores.ORIGIN, 5);
        Stores.add(store, block);
        Stores.add(store, blocks.child(block, 5));

        assertThat(rehearsal.play(10, metrics)).isEqualTo(10);

        String counted = new String(Metrics.text(metrics), UTF_8);
        assertThat(new String[] {"tip", "block", "block_transactions", "transaction", "balance", "balances", "history"})
                .allSatisfy(route -> assertThat(counted).contains("{route=\"" + route + "\",status=\"200\"}"));
        assertThat(counted).doesNotContain("status=\"400\"", "internal_error");
    }

    @Test
    void aReplicaThatHasHeardALeaderSpendsNothingOnIt() throws IOException {
        Stores.add(store, blocks.block(1, Stores.ORIGIN, 5));

        rehearsal.stop();

        assertThat(rehearsal.play(10, metrics)).isZero();
    }

    @Test
    void anEmptyStoreHasNothingToRehearse() throws IOException {
        assertThat(rehearsal.play(10, metrics)).isZero();
    }
}
