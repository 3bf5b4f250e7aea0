package tipfleet.storage.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.protocol.shard.Shards;
import tipfleet.runtime.os.Parallel;
import tipfleet.storage.index.Indexes;
import tipfleet.storage.parts.PartSearches;
import tipfleet.storage.run.WrittenParts.Keyed;

/** One account has a transaction in each block of a run that only the archive has. */
class LongListTest {
    private static final Shards SHARDS = new Shards(1);
    private static final int BLOCKS = 2048;
    private static final int WHOLE_BYTES = 4_000;
    private static final Part PART = new Part(new SortedRun(Indexes.HISTORY, 0, BLOCKS - 1, 7, 0), 0);
    private static final Address BUSY = new Address(1, 2, 3);

    private final PartSearches searches = new PartSearches(1 << 20);
    private final LongAdder reads = new LongAdder();
    private byte[] file;

    @BeforeEach
    void write(@TempDir Path folder) throws IOException {
        List<Keyed> entries = IntStream.range(0, BLOCKS)
                .mapToObj(height ->
                        new Keyed(RunKey.of(SHARDS, BUSY), new RunEntry(height, 0, Bytes.wrap(valueAt(height)))))
                .toList();
        file = WrittenParts.of(PART.run(), SHARDS, entries, folder);
    }

    /** The reads share 0.85 s. */
    @ParameterizedTest
    @CsvSource({"true,0", "true,511", "true,1047", "false,1000", "false,1500", "false,2047"})
    void aPageOfAThousandTakesFewReads(boolean ascending, int from) throws IOException {
        ScanRange range = ascending ? ScanRange.up(from, BLOCKS - 1, 1001) : ScanRange.down(from, 0, 1001);
        find(range.withLimit(1));
        reads.reset();

        List<RunEntry> found = find(range);

        assertThat(found)
                .isEqualTo(IntStream.range(0, 1001)
                        .map(step -> ascending ? from + step : from - step)
                        .mapToObj(height -> new RunEntry(height, 0, Bytes.wrap(valueAt(height))))
                        .toList());
        assertThat(reads.sum()).isLessThanOrEqualTo(5);
    }

    private List<RunEntry> find(ScanRange range) throws IOException {
        Search search = new Search(Indexes.HISTORY, RunKey.of(SHARDS, BUSY), range);
        return Parallel.await(searches.search(PART, SHARDS, this::read, reader -> {
            List<RunEntry> found = new ArrayList<>();
            reader.find(search, found);
            return found;
        }));
    }

    private CompletableFuture<byte[]> read(long position, int length) {
        reads.increment();
        return CompletableFuture.completedFuture(
                Arrays.copyOfRange(file, (int) position, (int) Math.min(file.length, position + length)));
    }

    /** A run keeps the newest transactions whole, and pointers to the rest. */
    private static byte[] valueAt(int height) {
        boolean whole = height >= BLOCKS - RunPolicy.DEFAULT.wholePerAccount();
        return ByteBuffer.allocate(whole ? WHOLE_BYTES : TransactionValue.POINTER_BYTES)
                .putInt(height)
                .array();
    }
}
