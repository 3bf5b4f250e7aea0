package tipfleet.lab.record;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.protocol.ledger.Hash;

class RecordFileTest {
    private static final ReportedBlock BLOCK = new ReportedBlock(8, new Hash(1, 2, 3, 4));
    private static final List<Entry> ENTRIES = List.of(
            new Publication(BLOCK, new Hash(5, 6, 7, 8), Publication.Stage.OFFERED, 100),
            new Publication(BLOCK, new Hash(5, 6, 7, 8), Publication.Stage.ACCEPTED, 110),
            attempt(new Reply.Answer(404, BLOCK, 3, -7), Attempt.Correctness.WRONG, "the model has it"),
            attempt(new Reply.Answer(200, BLOCK, 3, 9), Attempt.Correctness.RIGHT, ""),
            attempt(new Reply.Refusal("benched"), Attempt.Correctness.UNCHECKED, ""),
            attempt(new Reply.Malformed(500, "no JSON"), Attempt.Correctness.UNCHECKED, ""),
            attempt(Reply.None.TIMED_OUT, Attempt.Correctness.UNCHECKED, ""),
            attempt(Reply.None.CONNECTION_FAILED, Attempt.Correctness.UNCHECKED, ""));

    private Path file;

    @BeforeEach
    void write(@TempDir Path directory) throws IOException {
        try (RecordWriter writer = RecordWriter.create(directory, new Source("host", "clock", 5))) {
            ENTRIES.forEach(writer::write);
        }
        try (Stream<Path> files = Files.list(directory)) {
            file = files.findFirst().orElseThrow();
        }
    }

    @Test
    void everyKindOfEntryComesBack() throws IOException {
        try (RecordReader reader = new RecordReader(file)) {
            assertThat(reader.source()).isEqualTo(new Source("host", "clock", 5));
            assertThat(entries(reader)).isEqualTo(ENTRIES);
            assertThat(reader.cutShort()).isFalse();
        }
    }

    @Test
    void aKilledWritersFileGivesItsWholeEntries() throws IOException {
        byte[] whole = Files.readAllBytes(file);
        Files.write(file, Arrays.copyOf(whole, whole.length - 3));

        try (RecordReader reader = new RecordReader(file)) {
            assertThat(entries(reader)).isEqualTo(ENTRIES.subList(0, ENTRIES.size() - 1));
            assertThat(reader.cutShort()).isTrue();
        }
    }

    @Test
    void aChangedByteGivesEntriesOrAnErrorThatNamesNoBug() throws IOException {
        byte[] whole = Files.readAllBytes(file);
        int rejected = 0;
        for (int position = 0; position < whole.length; position++) {
            byte[] changed = whole.clone();
            changed[position] ^= (byte) 0xA5;
            Files.write(file, changed);
            try (RecordReader reader = new RecordReader(file)) {
                assertThat(entries(reader)).hasSizeLessThanOrEqualTo(ENTRIES.size());
            } catch (IOException e) {
                rejected++;
            }
        }
        assertThat(rejected).isPositive();
    }

    @Test
    void anotherVersionIsRefusedByName() throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        bytes[9] = 3;
        Files.write(file, bytes);

        assertThatIOException().isThrownBy(() -> new RecordReader(file)).withMessageContaining("format version 3");
    }

    private static List<Entry> entries(RecordReader reader) throws IOException {
        List<Entry> entries = new ArrayList<>();
        for (Entry entry = reader.next(); entry != null; entry = reader.next()) {
            entries.add(entry);
        }
        return entries;
    }

    private static Attempt attempt(Reply reply, Attempt.Correctness verdict, String note) {
        return new Attempt("http://replica:7100", 42, 7, 1000, 1200, 1500, true, reply, verdict, note);
    }
}
