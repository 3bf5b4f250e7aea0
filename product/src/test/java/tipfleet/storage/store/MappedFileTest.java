package tipfleet.storage.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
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
    void closingAMappingUnderItsReaderNeitherInterruptsItNorLooksLikeDamage() throws Exception {
        Path path = Files.write(folder.resolve("block"), new byte[4096]);
        try (ExecutorService reader = Executors.newSingleThreadExecutor()) {
            for (int round = 0; round < 2000; round++) {
                OpenFile file = OpenFile.mapping(path);
                CountDownLatch reading = new CountDownLatch(1);
                Future<Boolean> interrupted = reader.submit(() -> {
                    try {
                        while (true) {
                            file.read(0, new byte[512]);
                            reading.countDown();
                        }
                    } catch (ClosedChannelException _) {
                        return Thread.interrupted();
                    }
                });
                reading.await();

                file.close();

                assertThat(interrupted.get()).isFalse();
            }
        }
    }

    @Test
    void anEmptyFileIsDamaged() throws IOException {
        try (OpenFile file = OpenFile.mapping(Files.createFile(folder.resolve("block")))) {
            assertThatThrownBy(() -> file.read(0, new byte[1])).isInstanceOf(DamagedFileException.class);
        }
    }
}
