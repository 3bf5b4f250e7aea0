package tipfleet.storage.run;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.protocol.shard.Shards;
import tipfleet.storage.archive.Deadline;
import tipfleet.storage.archive.FakeObjectStore;
import tipfleet.storage.index.Indexes;
import tipfleet.storage.parts.ArchiveTurns;
import tipfleet.storage.parts.ArchivedRuns;

/** One account has a transaction in each block of a run that only the archive has. */
class LongListTest {
    private static final Shards SHARDS = new Shards(1);
    private static final int BLOCKS = 2048;
    private static final int WHOLE_BYTES = 4_000;
    private static final Part PART = new Part(new SortedRun(Indexes.HISTORY, 0, BLOCKS - 1, 7, 0), 0);
    private static final Address BUSY = new Address(1, 2, 3);

    private final FakeObjectStore bucket = new FakeObjectStore();
    private final LongAdder reads = new LongAdder();
    private final ArchivedRuns runs = new ArchivedRuns(bucket, reads, new ArchiveTurns(() -> false));

    @BeforeEach
    void upload(@TempDir Path folder) throws IOException {
        Path path = folder.resolve("part");
        try (SortBuffer buffer = new SortBuffer(List.of(PART), SHARDS);
                FileChannel file = FileChannel.open(path, CREATE, WRITE)) {
            byte[] key = BUSY.toBytes();
            for (int height = 0; height < BLOCKS; height++) {
                byte[] value = valueAt(height);
                buffer.add(buffer.bucket(key, 0), key, 0, height, 0, value.length)
                        .put(value);
            }
            new CompactionFilter(RunPolicy.DEFAULT, null)
                    .write(Indexes.HISTORY, buffer.sorted(PART), PartWriter.open(PART, SHARDS, file, _ -> {}));
        }
        bucket.put(ArchivedRuns.key(PART), Files.readAllBytes(path), ArchivedRuns.TIMEOUT);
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
        return runs.find(
                PART,
                SHARDS,
                new Search(Indexes.HISTORY, RunKey.of(SHARDS, BUSY), range),
                Deadline.after(ArchivedRuns.TIMEOUT).nanos());
    }

    /** A run keeps the newest transactions whole, and pointers to the rest. */
    private static byte[] valueAt(int height) {
        boolean whole = height >= BLOCKS - RunPolicy.DEFAULT.wholePerAccount();
        return ByteBuffer.allocate(whole ? WHOLE_BYTES : TransactionValue.POINTER_BYTES)
                .putInt(height)
                .array();
    }
}
