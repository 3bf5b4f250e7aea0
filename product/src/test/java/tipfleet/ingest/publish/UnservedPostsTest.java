package tipfleet.ingest.publish;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Hash;
import tipfleet.runtime.net.ApiClient;
import tipfleet.runtime.net.Credentials;
import tipfleet.testing.KnownIssue;

class UnservedPostsTest {
    private static final byte[] JSON = {1, 2, 3};
    private static final BlockHeader FIRST = new BlockHeader(1, new Hash(1, 0, 0, 0), new Hash(0, 0, 0, 0), 0, 0);
    private static final BlockHeader SECOND = new BlockHeader(2, new Hash(2, 0, 0, 0), FIRST.hash(), 0, 0);

    @TempDir
    Path folder;

    @Test
    void blocksBeyondItsShareOfTheHeapAreKeptInFiles() throws Exception {
        assertThat(keepTwoWithHeapForOne(folder)).isEqualTo(JSON);
        assertThat(folder).isEmptyDirectory();
    }

    @Test
    void aFolderThatCannotBeWrittenStopsNothing() throws Exception {
        assertThat(keepTwoWithHeapForOne(folder.resolve("absent"))).isNull();
    }

    @Test
    void aServedBlockCanStillBePostedAgainIfEveryCopyIsLost() throws Exception {
        try (ApiClient api = new ApiClient(Credentials.generate());
                UnservedPosts posts = new UnservedPosts(new FeedClient(api, URI.create("http://127.0.0.1:0")))) {
            posts.keep(FIRST, JSON);
            posts.dropServed(new LedgerView(FIRST, FIRST, 0, 0, null, null, List.of(FIRST), List.of(), List.of()));
            byte[] kept = posts.read(FIRST.hash());

            KnownIssue.shows(() -> assertThat(kept).isEqualTo(JSON));
        }
    }

    /** Returns what is kept of the second. */
    private static byte[] keepTwoWithHeapForOne(Path files) throws Exception {
        try (ApiClient api = new ApiClient(Credentials.generate());
                UnservedPosts posts =
                        new UnservedPosts(new FeedClient(api, URI.create("http://127.0.0.1:0")), JSON.length, files)) {
            posts.keep(FIRST, JSON);
            posts.keep(SECOND, JSON);
            assertThat(posts.read(FIRST.hash())).isEqualTo(JSON);
            return posts.read(SECOND.hash());
        }
    }
}
