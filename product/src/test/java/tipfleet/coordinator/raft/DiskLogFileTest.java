package tipfleet.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tipfleet.runtime.os.DurableFiles;

/** A log must know whether it is the file that its node wrote, however a backup was put in its place. */
class DiskLogFileTest {
    @TempDir
    Path folder;

    private DurableLog log;

    @BeforeEach
    void backUpAndWriteOn() throws Exception {
        RaftMember.format(
                new DiskLogFile(Files.createDirectory(folder.resolve("data")).resolve("raft.log")));
        log = open("data");
        log.sync();
        // The pause is longer than a tick of the kernel's clock for files.
        shell("sleep 0.02 && cp -a data backup && tar -cf backup.tar data");
        log.setTerm(2, null);
        log.sync();
    }

    @Test
    void itsOwnFileIsNoCopyEvenIfItsFolderHasMoved() throws Exception {
        log.reset(3, null, Setbacks.NONE, LogImage.EMPTY);
        shell("mv data moved");

        assertThat(open("moved").isCopied()).isFalse();
        assertThat(Seal.beside(folder.resolve("moved/raft.log"))).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "rm -r data && cp -a backup data",
                "rm -r data && mv backup data",
                "cp -a backup/. data",
                "cp backup/* data",
                "tar -xf backup.tar",
                "touch -d '2 seconds ago' backup/raft.log && cp -p backup/raft.log data",
                "rm data/*.seal"
            })
    void aRestoredFileIsACopyUntilItsRecoveryEnds(String restore) throws Exception {
        shell(restore);

        DurableLog restored = open("data");
        assertThat(restored.isIntact()).isTrue();
        assertThat(restored.isCopied()).isTrue();

        restored.setTerm(2, null);
        restored.syncTerm();
        assertThat(open("data").isCopied()).isTrue();

        restored.reset(3, null, new Setbacks(3, 2), restored.image());
        assertThat(open("data").isCopied()).isFalse();
        assertThat(open("data").setbacks()).isEqualTo(new Setbacks(3, 2));
    }

    @Test
    void soIsALogAloneFromBeforeTheLastRewrite() throws Exception {
        log.reset(3, null, Setbacks.NONE, LogImage.EMPTY);
        shell("cp backup/raft.log data");

        assertThat(open("data").isCopied()).isTrue();
    }

    @Test
    void aRewriteWithASlowSyncIsNoCopy() throws IOException {
        DurableLog slow = open("data", (file, content) -> {
            DurableFiles.write(file, content);
            Files.setLastModifiedTime(file, FileTime.from(Instant.now().minusSeconds(5)));
        });

        slow.reset(3, null, Setbacks.NONE, LogImage.EMPTY);

        assertThat(open("data").term()).isEqualTo(3);
        assertThat(open("data").isCopied()).isFalse();
    }

    @Test
    void aFailedRewriteCanBeRetriedAfterItsLeftoversWereDeleted() throws Exception {
        shell("mkdir -p data/raft.log.tmp/obstacle");
        assertThatIOException().isThrownBy(() -> log.reset(3, null, Setbacks.NONE, LogImage.EMPTY));
        shell("rm -r data/raft.log.*");

        log.reset(3, null, Setbacks.NONE, LogImage.EMPTY);

        assertThat(open("data").isCopied()).isFalse();
    }

    private DurableLog open(String data) throws IOException {
        return open(data, DurableFiles::write);
    }

    private DurableLog open(String data, DiskLogFile.Replacer replacer) throws IOException {
        return DurableLog.open(new DiskLogFile(folder.resolve(data).resolve("raft.log"), replacer), () -> 0);
    }

    private void shell(String script) throws IOException, InterruptedException {
        assertThat(new ProcessBuilder("sh", "-c", script)
                        .directory(folder.toFile())
                        .start()
                        .waitFor())
                .as(script)
                .isZero();
    }
}
