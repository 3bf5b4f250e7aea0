package tipfleet.ingest.feed;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.ChainEvent;
import tipfleet.protocol.ledger.Hash;
import tipfleet.storage.blockfile.EncodedBlock;
import tipfleet.storage.blockfile.RandomBlocks;

class SpoolTest {
    @TempDir
    Path directory;

    private final EncodedBlock block = EncodedBlock.of(new RandomBlocks(1, 5, 5).block(1, new Hash(9, 9, 9, 9), 3));
    private final Hash digest = block.info().digest();
    private final Chain unsettled = Chain.EMPTY.apply(new ChainEvent.BlockRegistered(block.info(), 2));
    private long nowNanos;
    private Spool spool;

    @BeforeEach
    void store() throws IOException {
        spool = new Spool(directory, () -> nowNanos);
        spool.put(block);
    }

    @Test
    void aFileStaysWhileItsBlockIsUnsettledAndNoLonger() {
        spool.release(digest, true);
        nowNanos += 10 * Spool.DOUBT.toNanos();

        spool.sweep(unsettled);
        assertThat(spool.has(digest)).isTrue();
        spool.sweep(Chain.EMPTY);
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void onePublishersRefusalDoesNotTakeTheFileFromAnother() throws IOException {
        spool.put(block);

        spool.release(digest, false);
        spool.sweep(Chain.EMPTY);

        assertThat(spool.has(digest)).isTrue();
    }

    @Test
    void afterACrashFilesWaitForRegistrationsThatMayStillCommit() throws IOException {
        Files.createFile(directory.resolve("draft1.tmp"));
        Spool restarted = new Spool(directory, () -> nowNanos);

        restarted.sweep(Chain.EMPTY);
        assertThat(restarted.has(digest)).isTrue();
        nowNanos += Spool.DOUBT.toNanos();
        restarted.sweep(Chain.EMPTY);
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void onlyAFileThatIsReallyDamagedIsDropped() throws IOException {
        spool.check(digest);
        assertThat(spool.has(digest)).isTrue();

        Files.writeString(spool.path(digest), "rot");
        spool.check(digest);
        assertThat(spool.has(digest)).isFalse();
    }
}
