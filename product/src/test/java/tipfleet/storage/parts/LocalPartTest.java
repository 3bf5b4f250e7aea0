package tipfleet.storage.parts;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.protocol.shard.Shards;
import tipfleet.storage.blockfile.DamagedFileException;
import tipfleet.storage.blockfile.OpenFiles;
import tipfleet.storage.index.Indexes;
import tipfleet.storage.run.CompactionFilter;
import tipfleet.storage.run.MergedCursor;
import tipfleet.storage.run.Part;
import tipfleet.storage.run.PartReader;
import tipfleet.storage.run.PartWriter;
import tipfleet.storage.run.RunPolicy;
import tipfleet.storage.run.SortedRun;

class LocalPartTest {
    private static final Shards SHARDS = new Shards(1);
    private static final Part PART = new Part(new SortedRun(Indexes.HISTORY, 100, 139, 7, 0), 0);
    private static final int MEMORY_BYTES = 1000;

    private final Semaphore memory = new Semaphore(MEMORY_BYTES);

    @AutoClose
    private final OpenFiles<LocalPart> descriptors = new OpenFiles<>(LocalPart::path, 1);

    private LocalPart part;

    @BeforeEach
    void writePart(@TempDir Path folder) throws IOException {
        Path path = folder.resolve("part");
        try (FileChannel file = FileChannel.open(path, CREATE, WRITE)) {
            new CompactionFilter(RunPolicy.DEFAULT, null)
                    .write(Indexes.HISTORY, new MergedCursor(List.of()), PartWriter.open(PART, SHARDS, file, _ -> {}));
        }
        part = new LocalPart(PART, path, Files.size(path));
    }

    @Test
    void indexOfADeletedPartIsFreedWhenItsLastSearchEnds() throws IOException {
        assertThat(part.read(descriptors, memory, SHARDS, PartReader::verify)).isTrue();

        boolean read = part.read(descriptors, memory, SHARDS, reader -> {
            part.markDeleted();
            assertThat(memory.availablePermits()).isLessThan(MEMORY_BYTES);
            reader.verify();
        });

        assertThat(read).isTrue();
        assertThat(part.read(descriptors, memory, SHARDS, PartReader::verify)).isTrue();
        assertThat(memory.availablePermits()).isEqualTo(MEMORY_BYTES);
    }

    @Test
    void partIsReadFromItsFileWhenMemoryIsFull() throws IOException {
        assertThat(part.read(descriptors, new Semaphore(0), SHARDS, PartReader::verify))
                .isTrue();
    }

    @Test
    void indexThatIsCutShortIsDamageAndKeepsNoMemory() throws IOException {
        assertThat(part.read(descriptors, new Semaphore(0), SHARDS, _ -> {})).isTrue();
        try (FileChannel file = FileChannel.open(part.path(), WRITE)) {
            file.truncate(file.size() - 1);
        }

        assertThatThrownBy(() -> part.read(descriptors, memory, SHARDS, _ -> {}))
                .isInstanceOf(DamagedFileException.class);
        assertThat(memory.availablePermits()).isEqualTo(MEMORY_BYTES);
    }
}
