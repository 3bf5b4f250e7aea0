package tipfleet.storage.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.storage.blockfile.DamagedFileException;

class MappedFileTest {
    private static final int KEPT = 1 << 18;

    @TempDir
    Path folder;

    /** Only compiled code delays the JVM's error, so good reads keep the method hot between the bad ones. */
    @Test
    void aFileCutShortUnderItsMappingFailsInTheReadAndNowhereElse() throws IOException {
        Path path = Files.write(folder.resolve("block"), new byte[2 * KEPT]);
        byte[] into = new byte[512];
        int rounds = 50;
        int refused = 0;
        try (OpenFile file = OpenFile.mapping(path)) {
            Stores.truncate(path, KEPT);
            for (int round = 0; round < rounds; round++) {
                for (int position = 0; position < KEPT - into.length; position++) {
                    file.read(position, into);
                }
                try {
                    file.read(round % 2 == 0 ? KEPT - 100 : KEPT + 5000, into);
                } catch (DamagedFileException e) {
                    refused++;
                }
            }
        }
        assertThat(refused).isEqualTo(rounds);
    }

    @Test
    void aReadAfterUnmappingAsksForTheFileToBeOpenedAgain() throws IOException {
        OpenFile file = OpenFile.mapping(Files.write(folder.resolve("block"), new byte[10]));
        file.close();
        assertThatThrownBy(() -> file.read(0, new byte[1])).isInstanceOf(ClosedChannelException.class);
    }

    @Test
    void anEmptyFileIsDamaged() throws IOException {
        try (OpenFile file = OpenFile.mapping(Files.createFile(folder.resolve("block")))) {
            assertThatThrownBy(() -> file.read(0, new byte[1])).isInstanceOf(DamagedFileException.class);
        }
    }
}
