package tipfleet.ingest.publish;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Hash;

class KeptPostsTest {
    private static final int BLOCK_BYTES = 3;

    @TempDir
    Path folder;

    @Test
    void unservedBlocksBeyondItsShareOfTheHeapAreKeptInFiles() throws Exception {
        try (KeptPosts posts = new KeptPosts(BLOCK_BYTES, folder, 0)) {
            keep(posts, 1, 3);

            assertThat(heightsIn(posts)).containsExactly(1, 2, 3);
        }
        assertThat(folder).isEmptyDirectory();
    }

    @Test
    void aFolderThatCannotBeWrittenStopsNothing() throws Exception {
        try (KeptPosts posts = new KeptPosts(BLOCK_BYTES, folder.resolve("absent"), Long.MAX_VALUE)) {
            keep(posts, 1, 2);

            assertThat(heightsIn(posts)).containsExactly(1);
        }
    }

    @Test
    void theNewestServedBlocksStayWhileThereIsRoom() throws Exception {
        try (KeptPosts posts = new KeptPosts(2 * BLOCK_BYTES, folder, 3 * BLOCK_BYTES)) {
            for (int height = 1; height <= 9; height++) {
                keep(posts, height, height);
                posts.noteServed(servedUpTo(height));
            }

            assertThat(heightsIn(posts)).containsExactly(5, 6, 7, 8, 9);
        }
    }

    @Test
    void servedBlocksGiveTheHeapUpToUnservedOnes() throws Exception {
        try (KeptPosts posts = new KeptPosts(2 * BLOCK_BYTES, folder.resolve("absent"), Long.MAX_VALUE)) {
            keep(posts, 1, 2);
            posts.noteServed(servedUpTo(2));

            keep(posts, 3, 4);

            assertThat(heightsIn(posts)).containsExactly(3, 4);
        }
    }

    private static void keep(KeptPosts posts, int first, int last) throws IOException {
        for (int height = first; height <= last; height++) {
            posts.keep(header(height), json(height));
        }
    }

    private static List<Integer> heightsIn(KeptPosts posts) throws IOException {
        List<Integer> heights = new ArrayList<>();
        for (int height = 1; height < 10; height++) {
            byte[] kept = posts.read(header(height).hash());
            if (kept != null) {
                assertThat(kept).isEqualTo(json(height));
                heights.add(height);
            }
        }
        return heights;
    }

    private static LedgerView servedUpTo(int height) {
        BlockHeader tip = header(height);
        return new LedgerView(
                tip, tip, height - 1, 0, null, null, List.of(tip), List.of(), List.of(), null, null, false, null);
    }

    private static BlockHeader header(int height) {
        return new BlockHeader(height, new Hash(height, 0, 0, 0), new Hash(height - 1, 0, 0, 0), 0, 0);
    }

    private static byte[] json(int height) {
        return new byte[] {1, 2, (byte) height};
    }
}
