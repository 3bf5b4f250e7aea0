package tipfleet.storage.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static tipfleet.storage.archive.Archives.TIMEOUT;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.ledger.Hash;
import tipfleet.storage.blockfile.DamagedFileException;
import tipfleet.storage.blockfile.EncodedBlock;
import tipfleet.storage.blockfile.RandomBlocks;

class ArchivedBlocksTest {
    private final FakeObjectStore store = new FakeObjectStore();
    private final ArchivedBlocks blocks = new ArchivedBlocks(Archives.over(store));
    private final EncodedBlock encoded =
            EncodedBlock.of(new RandomBlocks(1, 20, 50).block(1, new Hash(0, 0, 0, 0), 10));
    private final BlockInfo block = encoded.info();
    private Path file;
    private Path copy;

    @BeforeEach
    void write(@TempDir Path folder) throws IOException {
        file = folder.resolve("block");
        copy = folder.resolve("copy");
        encoded.writeTo(file);
    }

    @Test
    void blockIsUploadedOnceAndComesBack() throws IOException {
        assertThat(blocks.download(block, copy, TIMEOUT)).isFalse();

        blocks.upload(block, file, TIMEOUT);
        blocks.upload(block, file, TIMEOUT);

        assertThat(store.writes()).isOne();
        assertThat(blocks.versions(block.hash(), TIMEOUT))
                .containsExactly(new ArchivedBlocks.Version(block.digest(), block.sizeBytes()));
        assertThat(blocks.download(block, copy, TIMEOUT)).isTrue();
        assertThat(copy).hasSameBinaryContentAs(file);
    }

    @Test
    void aLargeBlockGetsTimeInProportionToItsSize() throws IOException {
        BlockInfo largest = new BlockInfo(block.header(), 256_000_000, block.digest());
        Duration timeout = Duration.ofMillis(200);
        store.setDelay(timeout.plusMillis(50));

        assertThatThrownBy(() -> blocks.download(block, copy, timeout)).isInstanceOf(ArchiveAwayException.class);
        assertThat(blocks.download(largest, copy, timeout)).isFalse();
    }

    @Test
    void aBlockGetsThroughALinkThatIsTooSlowForItsTimeout() {
        Duration timeout = Duration.ofMillis(50);
        store.setTransferTime(timeout.multipliedBy(5));

        await().ignoreExceptions().untilAsserted(() -> blocks.upload(block, file, timeout));
        await().ignoreExceptions().until(() -> blocks.download(block, copy, timeout));
        await().until(() -> blocks.isSound(block, timeout));
    }

    @Test
    void damagedLocalCopyNeverReachesTheArchive() throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        bytes[100] ^= 1;
        Files.write(file, bytes);

        assertThatThrownBy(() -> blocks.upload(block, file, TIMEOUT)).isInstanceOf(DamagedFileException.class);
        assertThat(blocks.has(block, TIMEOUT)).isFalse();
    }

    @Test
    void damagedDownloadCountsAsAwayAndLeavesNoFile() throws IOException {
        blocks.upload(block, file, TIMEOUT);
        store.setDamaging(true);

        assertThatThrownBy(() -> blocks.download(block, copy, TIMEOUT)).isInstanceOf(ArchiveAwayException.class);
        assertThat(copy).doesNotExist();
    }
}
