package tipfleet.serving.importing;

import static org.assertj.core.api.Assertions.assertThat;
import static tipfleet.serving.http.TestServer.eventually;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.protocol.chain.GrowingChain;
import tipfleet.protocol.chain.Peer;
import tipfleet.protocol.chain.Settled;
import tipfleet.serving.http.TestServer;
import tipfleet.storage.archive.FakeObjectStore;
import tipfleet.storage.catalog.LogPages;
import tipfleet.storage.store.Stores;
import tipfleet.testing.ReservedPort;

class LogReaderTest {
    private static final int ENTRIES = 2_560;
    private static final int FORGOTTEN = ENTRIES - 2_048;

    /** As after every replica has lost its disk, with nothing sealed. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void whatTheChainHasForgottenAndNoPeerGivesComesFromTheArchivesPages(boolean hasDeadPeer) throws IOException {
        GrowingChain made = new GrowingChain(1);
        List<Settled> log = LongStream.range(0, ENTRIES)
                .mapToObj(i -> new Settled(i, made.block(i, Stores.ORIGIN), i % 7 == 3))
                .toList();
        Chain chain = new Chain(1, null, List.of(), List.of(), null, 0, ENTRIES, log.subList(FORGOTTEN, ENTRIES));
        FakeObjectStore archive = new FakeObjectStore();
        new LogPages(archive, chain).write(log);
        Queue<Runnable> importer = new ConcurrentLinkedQueue<>();
        List<Settled> read = new ArrayList<>();
        LogReader reader = new LogReader(TestServer.NETWORK, archive, importer::add, read::addAll);

        try (ReservedPort closed = new ReservedPort()) {
            Endpoint nobody = new Endpoint("127.0.0.1", closed.number());
            reader.peers(hasDeadPeer ? List.of(new Peer("replica-1", nobody, nobody)) : List.of());
            eventually().until(() -> {
                for (Runnable task = importer.poll(); task != null; task = importer.poll()) {
                    task.run();
                }
                if (read.size() < FORGOTTEN) {
                    reader.readUnsealed(read.size(), chain);
                }
                return read.size() >= FORGOTTEN;
            });
        }

        assertThat(read).isEqualTo(log.subList(0, read.size()));
    }
}
