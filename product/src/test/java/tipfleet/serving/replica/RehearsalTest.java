package tipfleet.serving.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RehearsalTest {
    @Test
    void rehearsalKeepsAnsweringEveryQueryAfterDeletingItsFiles(@TempDir Path parent) throws IOException {
        try (Rehearsal rehearsal = Rehearsal.open(parent)) {
            assertThat(parent).isNotEmptyDirectory();

            // More than one pass over the queries. A round throws at any refusal.
            for (int round = 0; round < 400; round++) {
                rehearsal.round();
            }

            assertThat(parent).isEmptyDirectory();
        }
    }

    @Test
    void rehearsalThatIsStoppedAtOnceLeavesNothing(@TempDir Path parent) throws IOException {
        Rehearsal.open(parent).close();

        assertThat(parent).isEmptyDirectory();
    }

    @Test
    void folderOfALongDeadRehearsalIsDeletedAndNoOther(@TempDir Path parent) throws IOException {
        Path dead = Files.createDirectory(parent.resolve("tipfleet-warm-up1"));
        Path running = Files.createDirectory(parent.resolve("tipfleet-warm-up2"));
        Path unrelated = Files.createDirectory(parent.resolve("tipfleet-bench-3"));
        Files.setLastModifiedTime(dead, FileTime.fromMillis(0));
        Files.setLastModifiedTime(unrelated, FileTime.fromMillis(0));

        Rehearsal.open(parent).close();

        assertThat(parent.toFile().listFiles()).containsExactlyInAnyOrder(running.toFile(), unrelated.toFile());
    }
}
