package tipfleet.serving.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import tipfleet.protocol.chain.BlockInfo;

class ArchiveFetcherTest {
    private static final long SECOND = 1_000_000_000;

    private final Queue<Long> fetched = new ConcurrentLinkedQueue<>();
    private final List<BlockInfo> missing =
            new ArrayList<>(LongStream.range(0, 32).mapToObj(FetcherTest::block).toList());
    private final ArchiveFetcher fetcher = new ArchiveFetcher(block -> fetched.add(block.height()), _ -> {}, 0);

    @Test
    void blocksThatOnlyQueueBehindOthersAreNeverFetchedTwice() {
        for (long now = 0; !missing.isEmpty(); now += 3 * SECOND) {
            fetcher.want(missing, now);
            missing.removeFirst();
        }

        fetcher.close();
        assertThat(fetched).isEmpty();
    }

    @Test
    void whenPeersSupplyOnlyNewBlocksTheArchiveTakesThoseThatTheyWouldReachLast() {
        for (long now = 0; now <= 4 * SECOND; now += SECOND) {
            missing.removeLast();
            fetcher.want(missing, now);
        }

        fetcher.close();
        assertThat(fetched).containsExactlyInAnyOrder(23L, 24L, 25L, 26L);
    }
}
