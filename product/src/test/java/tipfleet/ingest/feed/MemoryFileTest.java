package tipfleet.ingest.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.GrowingChain;
import tipfleet.runtime.net.Credentials;
import tipfleet.runtime.os.DataDirectory;

class MemoryFileTest {
    @Test
    void aBlockIsRememberedOnlyOnceTheDiskHasTakenTheWrite(@TempDir Path directory) throws IOException {
        GrowingChain ledger = new GrowingChain(16);
        BlockInfo block = ledger.add(null);
        try (DataDirectory data =
                        DataDirectory.open(directory, Credentials.generate().cluster(), "feed");
                MemoryFile memory = new MemoryFile(data)) {
            Path obstacle = Files.createDirectories(data.resolve("memory.tmp").resolve("obstacle"));

            memory.saw(ledger.get());
            await().during(Duration.ofSeconds(1))
                    .until(() -> memory.remembered(block.hash()).isEmpty());
            Files.delete(obstacle);

            await().atMost(Duration.ofSeconds(20))
                    .until(() -> memory.remembered(block.hash()).isPresent());
            try (MemoryFile reopened = new MemoryFile(data)) {
                assertThat(reopened.get().version()).isEqualTo(ledger.get().version());
            }
        }
    }

    @Test
    void aCopyOfTheFolderIsKnownAsOneUntilItHasSeenAChain(@TempDir Path original, @TempDir Path copy)
            throws IOException {
        GrowingChain ledger = new GrowingChain(16);
        ledger.add(null);
        assertThat(isCopyAfter(original, memory -> memory.saw(ledger.get()))).isFalse();
        try (Stream<Path> files = Files.list(original)) {
            for (Path file : files.toList()) {
                Files.copy(file, copy.resolve(file.getFileName()), StandardCopyOption.COPY_ATTRIBUTES);
            }
        }

        assertThat(isCopyAfter(original, _ -> {})).isFalse();
        assertThat(isCopyAfter(copy, _ -> {})).isTrue();
        assertThat(isCopyAfter(copy, memory -> memory.saw(ledger.get()))).isFalse();
        assertThat(isCopyAfter(copy, _ -> {})).isFalse();
    }

    private static boolean isCopyAfter(Path directory, Consumer<MemoryFile> event) throws IOException {
        try (DataDirectory data = DataDirectory.open(directory, "cluster", "feed");
                MemoryFile memory = new MemoryFile(data)) {
            event.accept(memory);
            return memory.isCopy(memory.get());
        }
    }
}
