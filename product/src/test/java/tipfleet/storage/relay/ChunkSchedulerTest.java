package tipfleet.storage.relay;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import tipfleet.storage.relay.ChunkScheduler.Request;

class ChunkSchedulerTest {
    private final ChunkScheduler<String, String> scheduler = new ChunkScheduler<>(new SplittableRandom(1));

    @Test
    void theOldestLiveBlockGoesFirstAndHistoryCannotFillItsWindow() {
        scheduler.want("history", 100, Urgency.CATCH_UP);
        offer("a", "history", 0, 100);
        assertThat(scheduler.plan(0)).isNotEmpty();
        scheduler.want("older", 100, Urgency.LIVE);
        scheduler.want("newer", 100, Urgency.LIVE);
        offer("a", "newer", 0, 100);
        offer("a", "older", 0, 100);

        assertThat(scheduler.plan(1))
                .isNotEmpty()
                .allMatch(request -> request.block().equals("older"));
    }

    @Test
    void aLateChunkIsAskedOfAnotherSourceButNeverTwiceOfOne() {
        scheduler.want("block", 1, Urgency.LIVE);
        offer("paused", "block", 0, 1);
        assertThat(scheduler.plan(0)).hasSize(1);
        assertThat(scheduler.plan(1)).isEmpty();
        offer("healthy", "block", 0, 1);

        assertThat(scheduler.plan(ChunkScheduler.MIN_LATE_NANOS - 1)).isEmpty();
        assertThat(scheduler.plan(ChunkScheduler.MIN_LATE_NANOS))
                .extracting(Request::source)
                .containsExactly("healthy");
        assertThat(scheduler.plan(100 * ChunkScheduler.MIN_LATE_NANOS)).isEmpty();
    }

    @Test
    void whatALostSourceOwedIsAskedOfAnotherAtOnce() {
        scheduler.want("block", 2, Urgency.LIVE);
        offer("dead", "block", 0, 2);
        scheduler.plan(0);
        offer("healthy", "block", 0, 2);

        scheduler.lost("dead");

        assertThat(scheduler.plan(1)).extracting(Request::chunk).containsExactlyInAnyOrder(0, 1);
    }

    @Test
    void chunksThatOnlyOneSourceHasGoFirst() {
        scheduler.want("block", 50, Urgency.LIVE);
        offer("ahead", "block", 0, 50);
        offer("behind", "block", 0, 48);

        assertThat(scheduler.plan(0))
                .filteredOn(request -> request.source().equals("ahead"))
                .extracting(Request::chunk)
                .containsExactlyInAnyOrder(48, 49);
    }

    @Test
    void aLongLinkThatDoesNotQueueGetsAWiderWindow() {
        scheduler.want("block", 1000, Urgency.LIVE);
        offer("far", "block", 0, 1000);
        List<Request<String, String>> owed = scheduler.plan(0);
        int first = owed.size();

        for (long now = 20_000_000; now <= 100_000_000; now += 20_000_000) {
            for (Request<String, String> request : owed) {
                scheduler.held("block", request.chunk());
                scheduler.answered("far", "block", request.chunk(), true, now);
            }
            owed = scheduler.plan(now);
        }

        assertThat(owed).hasSizeGreaterThan(3 * first);
    }

    private void offer(String source, String block, int from, int to) {
        BitSet chunks = new BitSet();
        chunks.set(from, to);
        scheduler.offered(source, block, chunks);
    }
}
