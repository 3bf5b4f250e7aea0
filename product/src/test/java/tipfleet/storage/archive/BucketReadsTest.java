package tipfleet.storage.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static tipfleet.storage.archive.Archives.TIMEOUT;

import java.net.InetAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import tipfleet.protocol.ledger.Hash;
import tipfleet.storage.index.Index;
import tipfleet.storage.index.Indexes;
import tipfleet.storage.parts.ArchivedRuns;
import tipfleet.storage.run.Part;
import tipfleet.storage.run.SortedRun;

/** The bucket throttles or answers the reads of one run, and leaves all others unanswered. */
class BucketReadsTest {
    private static final int MANY = Integer.MAX_VALUE;
    private static final String HOT_RUN = keyOf(Indexes.TRANSACTIONS);
    private static final String OTHER_RUN = keyOf(Indexes.HISTORY);
    private static final String BASE = keyOf(Indexes.TRANSACTIONS.base());
    private static final String BLOCK = ArchiveKeys.block(new Hash(0, 0, 0, 1), new Hash(0, 0, 0, 2));

    private final AtomicLong clock = new AtomicLong();
    private final AtomicInteger refusalsLeft = new AtomicInteger();
    private final Set<RangeRead> underWay = ConcurrentHashMap.newKeySet();
    private final List<CompletableFuture<Optional<byte[]>>> asked = new ArrayList<>();
    private final long farNanos = Deadline.after(Duration.ofMinutes(5)).nanos();
    private final BucketReads reads = new BucketReads("bucket", clock::get, this::attempt);

    @AfterEach
    void cancel() {
        asked.forEach(read -> read.cancel(false));
    }

    @Test
    void aRunThatIsThrottledLeavesTheLimitOpenForBasesAndBlocks() {
        meetARefusal();
        refusalsLeft.set(MANY);
        ask(HOT_RUN, 2000, farNanos);
        await().atMost(TIMEOUT).until(() -> refusalsLeft.get() < MANY - 50);

        ask(BASE, 8, farNanos);
        ask(BLOCK, 8, farNanos);

        await().atMost(TIMEOUT).untilAsserted(() -> assertThat(underWay).hasSize(16));
    }

    @Test
    void onceNoRunIsThrottledAllReadsShareOneLimit() {
        meetARefusal();
        clock.addAndGet(BucketReads.APART_NANOS);

        ask(OTHER_RUN, 100, farNanos);
        ask(BASE, 16, Deadline.after(Duration.ofSeconds(1)).nanos());

        await().atMost(TIMEOUT).until(asked.getLast()::isDone);
        // The one place that the refusal cost may have come back.
        assertThat(underWay).filteredOn(read -> read.key().equals(BASE)).hasSizeLessThanOrEqualTo(1);
    }

    private void meetARefusal() {
        refusalsLeft.set(1);
        ask(HOT_RUN, 1, farNanos);
        assertThat(asked.getLast()).succeedsWithin(TIMEOUT);
    }

    private void ask(String key, int count, long deadlineNanos) {
        for (int offset = 0; offset < count; offset++) {
            asked.add(reads.read(new RangeRead(key, offset, 1, InetAddress.getLoopbackAddress(), deadlineNanos)));
        }
    }

    private CompletableFuture<ReadOutcome> attempt(RangeRead read) {
        if (read.key().equals(HOT_RUN)) {
            return CompletableFuture.completedFuture(
                    refusalsLeft.getAndDecrement() > 0
                            ? new ReadOutcome.Failed(new ArchiveBusyException("SlowDown"), Setback.THROTTLED)
                            : new ReadOutcome.Answered(Optional.of(new byte[1])));
        }
        underWay.add(read);
        return new CompletableFuture<>();
    }

    private static String keyOf(Index kind) {
        return ArchivedRuns.key(new Part(new SortedRun(kind, 0, 31, 7, 10), 0));
    }
}
