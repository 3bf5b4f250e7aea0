package tipfleet.serving.importing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.storage.archive.ArchiveAwayException;
import tipfleet.storage.store.BlockAbsentException;

class ArchiveFetcherTest {
    private static final long SECOND = 1_000_000_000;

    private final Queue<Long> fetched = new ConcurrentLinkedQueue<>();
    private final List<BlockInfo> missing =
            new ArrayList<>(LongStream.range(0, 32).mapToObj(FetcherTest::block).toList());
    private final ArchiveFetcher fetcher = new ArchiveFetcher(this::start, _ -> new CompletableFuture<>(), 0);
    private long heightsWithRoom = Long.MAX_VALUE;

    @Test
    void aBlockIsReportedAsLostOnlyIfTheArchiveAnswersThatItHasNone() {
        List<BlockInfo> wanted = missing.subList(0, 2);
        ArchiveFetcher failing = new ArchiveFetcher(
                block -> CompletableFuture.failedFuture(
                        block.height() == 0
                                ? new BlockAbsentException("none", null)
                                : new ArchiveAwayException("away")),
                _ -> CompletableFuture.completedFuture(true),
                0);
        failing.want(wanted, 0);
        failing.want(wanted, 4 * SECOND);

        assertThat(failing.lost()).containsExactly(wanted.getFirst());
        assertThat(failing.trouble()).contains(wanted.getFirst().hash().toString());
        failing.want(List.of(), 5 * SECOND);
        assertThat(failing.lost()).isEmpty();
    }

    @Test
    void theArchiveSuppliesNoBlockAheadOfThoseThatHaveRoom() {
        heightsWithRoom = 6;
        fetcher.want(missing, 0);
        fetcher.want(missing, 4 * SECOND);

        assertThat(fetched).containsExactlyInAnyOrder(2L, 3L, 4L, 5L);
    }

    @Test
    void blocksThatOnlyQueueBehindOthersAreNeverFetchedTwice() {
        for (long now = 0; !missing.isEmpty(); now += 3 * SECOND) {
            fetcher.want(missing, now);
            missing.removeFirst();
        }

        assertThat(fetched).isEmpty();
    }

    @Test
    void whenPeersSupplyOnlyNewBlocksTheArchiveTakesThoseThatTheyWouldReachLast() {
        for (long now = 0; now <= 4 * SECOND; now += SECOND) {
            missing.removeLast();
            fetcher.want(missing, now);
        }

        assertThat(fetched).containsExactlyInAnyOrder(23L, 24L, 25L, 26L);
    }

    @Test
    void aBlockThatTheArchiveLacksIsNotLostWhileASlowPeerMayHaveIt() {
        ArchiveFetcher failing = new ArchiveFetcher(
                _ -> CompletableFuture.failedFuture(new BlockAbsentException("none", null)),
                block -> CompletableFuture.completedFuture(block.height() == 1),
                0);
        failing.want(missing, 0);
        failing.want(missing, 4 * SECOND);

        assertThat(failing.lost()).containsExactly(missing.get(1));
    }

    private CompletableFuture<Void> start(BlockInfo block) {
        return block.height() < heightsWithRoom && fetched.add(block.height()) ? new CompletableFuture<>() : null;
    }
}
