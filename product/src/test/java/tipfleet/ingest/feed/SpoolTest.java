package tipfleet.ingest.feed;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tipfleet.ingest.feed.Spool.Due;
import tipfleet.ingest.feed.Spool.Duty;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.GrowingChain;
import tipfleet.protocol.ledger.Hash;
import tipfleet.storage.blockfile.EncodedBlock;
import tipfleet.storage.blockfile.RandomBlocks;
import tipfleet.testing.PowerCuts;

class SpoolTest {
    @TempDir
    Path directory;

    private final EncodedBlock encoded = EncodedBlock.of(new RandomBlocks(1, 5, 5).block(1, new Hash(9, 9, 9, 9), 3));
    private final BlockInfo block = encoded.info();
    private final GrowingChain chain = new GrowingChain(2);
    private long nowNanos;
    private Spool spool;

    @BeforeEach
    void store() throws Exception {
        spool = open(directory);
        put(spool);
        chain.offer(block);
    }

    @Test
    void aServedBlockStaysUntilItHasSettledAndTheArchiveHasIt() {
        spool.release(block, true);
        assertThat(spool.sweep(chain.get())).isEmpty();
        assertThat(spool.unserved()).containsExactly(block.digest());

        chain.serve(chain.add(block, 3));
        nowNanos += 10 * Spool.DOUBT.toNanos();
        assertThat(spool.sweep(chain.get())).containsExactly(new Due(block, Duty.UPLOAD));
        assertThat(spool.path(block)).exists();

        spool.done(new Due(block, Duty.UPLOAD));
        assertThat(spool.sweep(chain.get())).isEmpty();
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void aBlockThatWasSeenToLoseAForkUnservedGoesWithoutAnUpload() {
        spool.release(block, true);
        spool.sweep(chain.get());

        chain.serve(chain.add(rival(), 3));

        assertThat(spool.sweep(chain.get())).isEmpty();
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void aBlockThatMayHaveSettledUnseenIsUploaded() {
        spool.release(block, true);
        spool.sweep(chain.get());

        for (BlockInfo tip = block; chain.get().known(block.hash()) != null; ) {
            tip = chain.serve(chain.add(tip));
        }

        assertThat(spool.sweep(chain.get())).containsExactly(new Due(block, Duty.IDENTIFY));
    }

    @Test
    void aStaleChainNeverCostsAnAcceptedBlock() {
        spool.release(block, true);
        nowNanos += 10 * Spool.DOUBT.toNanos();

        assertThat(spool.sweep(Chain.EMPTY)).containsExactly(new Due(block, Duty.IDENTIFY));
        assertThat(spool.path(block)).exists();
    }

    @Test
    void onePublishersRefusalDoesNotTakeTheFileFromAnother() throws Exception {
        put(spool);

        spool.release(block, false);
        spool.sweep(Chain.EMPTY);
        assertThat(spool.has(block)).isTrue();

        spool.release(block, false);
        spool.sweep(Chain.EMPTY);
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void afterACrashFilesWaitForRegistrationsThatMayStillCommitAndThenForTheArchive() throws IOException {
        Files.createFile(directory.resolve("draft1.tmp"));
        Spool restarted = open(directory);

        assertThat(restarted.sweep(Chain.EMPTY)).isEmpty();
        nowNanos += Spool.DOUBT.toNanos();
        assertThat(restarted.sweep(Chain.EMPTY)).containsExactly(new Due(block, Duty.IDENTIFY));
        restarted.done(new Due(block, Duty.IDENTIFY));
        restarted.sweep(Chain.EMPTY);
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void afterARestartAServedFileIsComparedWithTheArchivesCopy() throws IOException {
        chain.serve(block);

        assertThat(open(directory).sweep(chain.get())).containsExactly(new Due(block, Duty.MEND));
    }

    @Test
    void aFileOfTheLastReleaseIsFoundByItsDigest() throws IOException {
        Files.move(spool.path(block), directory.resolve(block.digest() + ".block"));
        Spool upgraded = open(directory);

        upgraded.sweep(chain.get());

        assertThat(upgraded.find(block.hash())).contains(block);
        assertThat(upgraded.path(block)).hasSize(block.sizeBytes());
    }

    @Test
    void onlyAFileThatIsReallyDamagedIsDropped() throws IOException {
        spool.release(block, true);
        spool.check(block);
        assertThat(spool.has(block)).isTrue();

        Files.writeString(spool.path(block), "rot");
        spool.check(block);
        assertThat(spool.has(block)).isFalse();
    }

    @Test
    void aFileInDoubtGoesWithoutAnUploadIfOtherContentWasServedUnderItsHash() {
        spool.release(block, true);
        GrowingChain corrected = new GrowingChain(2);
        BlockInfo other = new BlockInfo(block.header(), block.sizeBytes(), new Hash(1, 2, 3, 4));
        corrected.offer(other);
        corrected.serve(other);
        nowNanos += Spool.DOUBT.toNanos();

        assertThat(spool.sweep(corrected.get())).isEmpty();
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void anUnservedFileThatHasVanishedIsNoLongerACopy() throws IOException {
        spool.release(block, true);
        Files.delete(spool.path(block));

        spool.sweep(chain.get());

        assertThat(spool.unserved()).isEmpty();
    }

    @Test
    void anUnservedFileThatKeepsFailingIsNoLongerACopy() throws IOException {
        spool.release(block, true);
        Files.delete(spool.path(block));
        Files.createSymbolicLink(spool.path(block), spool.path(block));

        spool.check(block);
        assertThat(spool.has(block)).isTrue();
        spool.check(block);
        spool.check(block);

        assertThat(spool.has(block)).isFalse();
    }

    @Test
    void aStoredBlockSurvivesAPowerCutAndAnUnfinishedOneLeavesNoDamage(@TempDir Path disks) throws Exception {
        PowerCuts.atEveryStep(disks, this::open, root -> put(open(root)), (root, finished) -> {
            Spool reopened = open(root);
            boolean found = reopened.has(block);
            reopened.check(block);
            assertThat(reopened.has(block)).isEqualTo(found || finished);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDeletionThatHangsHoldsUpNoHeartbeatAndTakesNoFileThatIsPostedMeanwhile(boolean swept, @TempDir Path folder)
            throws Exception {
        CompletableFuture<Void> begun = new CompletableFuture<>();
        CompletableFuture<Void> thawed = new CompletableFuture<>();
        Spool hung = new Spool(folder, () -> nowNanos, file -> {
            begun.complete(null);
            thawed.join();
            return file.toFile().delete();
        });
        put(hung);
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            threads.execute(() -> {
                hung.release(block, swept);
                hung.sweep(chain.get());
                chain.serve(chain.add(rival(), 3));
                hung.sweep(chain.get());
            });
            try {
                assertThat(begun).succeedsWithin(Duration.ofSeconds(20));
                assertThat(threads.submit(hung::unserved))
                        .succeedsWithin(Duration.ofSeconds(5))
                        .isEqualTo(List.of());
                assertThat(threads.submit(() -> {
                            put(hung);
                            return true;
                        }))
                        .failsWithin(Duration.ofMillis(200));
            } finally {
                thawed.complete(null);
            }
        }

        assertThat(hung.has(block)).isTrue();
        assertThat(hung.path(block)).exists();
    }

    private Spool open(Path folder) throws IOException {
        return new Spool(folder, () -> nowNanos);
    }

    private void put(Spool into) throws IOException, InterruptedException {
        into.retain(block, false);
        into.put(List.of(encoded), (_, _) -> {});
    }

    private BlockInfo rival() {
        BlockInfo rival = chain.block(block.height(), block.parent());
        chain.offer(rival);
        return rival;
    }
}
