package tipfleet.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.chain.BlockInfo;
import tipfleet.chain.GrowingChain;
import tipfleet.net.Credentials;
import tipfleet.node.DataDirectory;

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
}
