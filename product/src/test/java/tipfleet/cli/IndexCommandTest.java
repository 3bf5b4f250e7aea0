package tipfleet.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.storage.archive.ArchiveKeys;

class IndexCommandTest {
    @TempDir
    Path archive;

    @Test
    void theOrderToIndexTopicsStaysInTheArchiveUntilItIsStopped() throws IOException {
        Files.createFile(archive.resolve(ArchiveKeys.MARKER));

        assertThat(index()).isZero();
        assertThat(index()).isZero();
        assertThat(archive.resolve(ArchiveKeys.INDEX_TOPICS)).exists();

        assertThat(index("--stop")).isZero();
        assertThat(archive.resolve(ArchiveKeys.INDEX_TOPICS)).doesNotExist();
    }

    @Test
    void aFolderThatIsNoArchiveGetsNoOrder() {
        assertThat(index()).isEqualTo(2);
        assertThat(archive.resolve(ArchiveKeys.INDEX_TOPICS)).doesNotExist();
    }

    private int index(String... options) {
        String[] args = Stream.concat(Stream.of("index", "--archive", archive.toString()), Stream.of(options))
                .toArray(String[]::new);
        return Main.commandLine(Main.COMMANDS, Map.of(), args).execute(args);
    }
}
