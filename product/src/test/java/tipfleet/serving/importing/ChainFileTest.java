package tipfleet.serving.importing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.GrowingChain;
import tipfleet.protocol.chain.StampedChain;
import tipfleet.protocol.ledger.Block;
import tipfleet.runtime.os.Resources;
import tipfleet.storage.blockfile.RandomBlocks;
import tipfleet.storage.store.BlockExport;
import tipfleet.storage.store.BlockStore;
import tipfleet.storage.store.Stores;

class ChainFileTest {
    private final Resources open = new Resources();
    private final GrowingChain chain = new GrowingChain(16);

    @TempDir
    Path data;

    private BlockStore store;

    @BeforeEach
    void openStore() throws IOException {
        store = open.add(Stores.open(data));
    }

    @AfterEach
    void close() {
        open.close();
    }

    @Test
    void theFileOfRelease040OpensWhole() throws IOException {
        Chain stored =
                open(Path.of("product/src/test/resources/release-0.4.0/chain")).stored();

        assertThat(stored.tip()).asString().startsWith("Tip[epoch=181, block=269:0xda42b38b, finalHeight=253");
        assertThat(stored.tipBranch()).hasSize(16);
        assertThat(stored.recentSettled()).hasSize(64);
    }

    @Test
    void aFailedWriteIsTriedAgainWithoutAnotherChain() throws IOException {
        Path file = data.resolve("missing/chain");
        chain.add(null);
        ChainFile chainFile = open(file);
        chainFile.store(new StampedChain(7, chain.get()));
        await().atMost(Duration.ofMinutes(1)).until(() -> chainFile.trouble() != null);
        assertThat(chainFile.stored()).isEqualTo(Chain.EMPTY);

        Files.createDirectory(file.getParent());

        awaitStored(chainFile, chain.get());
        assertThat(chainFile.trouble()).isNull();
        assertThat(open(file).storedCopy()).isEqualTo(new StampedChain(7, chain.get()));
    }

    @Test
    void aServedBlockThatTheNextChainLacksCanBeExportedAfterItIsDiscarded() throws IOException {
        Block block = new RandomBlocks(1, 8, 100).block(10, Stores.ORIGIN, 5);
        BlockInfo served = Stores.add(store, block);
        chain.offer(served);
        chain.serve(served);
        GrowingChain anotherWay = new GrowingChain(16);
        anotherWay.serve(anotherWay.add(null));
        ChainFile chainFile = open(data.resolve("chain"));

        for (Chain next : new Chain[] {chain.get(), anotherWay.get()}) {
            chainFile.store(new StampedChain(7, next));
            awaitStored(chainFile, next);
        }
        store.discard(served.hash());

        assertThat(store.has(served.hash())).isFalse();
        assertThat(BlockExport.from(data, null).block(served.hash())).isEqualTo(block);
    }

    private ChainFile open(Path file) throws IOException {
        return open.add(new ChainFile(file, store, () -> {}));
    }

    private static void awaitStored(ChainFile file, Chain expected) {
        await().atMost(Duration.ofMinutes(1)).until(() -> expected.equals(file.stored()));
    }
}
