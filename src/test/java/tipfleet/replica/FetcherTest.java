package tipfleet.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoopGroup;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.chain.BlockInfo;
import tipfleet.ledger.BlockHeader;
import tipfleet.ledger.Hash;
import tipfleet.net.Credentials;
import tipfleet.net.Network;
import tipfleet.net.Transport;
import tipfleet.node.Resources;
import tipfleet.relay.BlockFiles;
import tipfleet.relay.Relay;
import tipfleet.store.Stores;

/** A replica whose relay has no sources, so that no block ever arrives. */
class FetcherTest {
    private final Resources open = new Resources();
    private Fetcher fetcher;
    private long nowNanos;

    @BeforeEach
    void start(@TempDir Path data) throws IOException {
        EventLoopGroup loops = Transport.eventLoops("test-relay", 1);
        open.add(() -> Transport.stop(loops));
        Network network = Network.loopback(Credentials.generate());
        Relay relay = open.add(Relay.start(network, 0, loops.next(), new NoFiles(), new PrometheusRegistry()));
        fetcher = new Fetcher(open.add(Stores.open(data)), relay, new Stalls(null), _ -> {}, () -> nowNanos);
    }

    @AfterEach
    void stop() {
        fetcher.stop().close();
        open.close();
    }

    @Test
    void blocksThatNobodyHasDoNotKeepAReplicaFromCatchingUp() {
        List<BlockInfo> wanted = new ArrayList<>(LongStream.range(0, 2 * Fetcher.MOST_OLD_BLOCKS)
                .mapToObj(FetcherTest::block)
                .toList());
        for (int turn = 0; turn < wanted.size(); turn++) {
            takeTurn(wanted);
        }
        assertThat(wanted).filteredOn(fetcher::overdue).hasSize(Fetcher.MOST_OLD_BLOCKS);

        wanted.addFirst(block(1000));
        takeTurn(wanted);

        assertThat(fetcher.overdue(block(1000)))
                .as("peers have been asked for it")
                .isTrue();
    }

    private void takeTurn(List<BlockInfo> wanted) {
        fetcher.want(wanted, _ -> false);
        nowNanos += Fetcher.TURN.toNanos() + 1;
    }

    private static BlockInfo block(long height) {
        BlockHeader header = new BlockHeader(height, new Hash(1, 0, 0, height), new Hash(2, 0, 0, height), 0, 0);
        return new BlockInfo(header, 1000, new Hash(height, 0, 0, 3));
    }

    private record NoFiles() implements BlockFiles {
        @Override
        public Optional<Path> find(Hash block) {
            return Optional.empty();
        }

        @Override
        public void damaged(Hash block) {}
    }
}
