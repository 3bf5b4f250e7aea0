package tipfleet.storage.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tipfleet.serving.api.Sample.A9;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.junit.jupiter.api.Test;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.runtime.os.Parallel;
import tipfleet.storage.archive.ArchivedBlocks;
import tipfleet.storage.archive.Archives;
import tipfleet.storage.archive.FakeObjectStore;
import tipfleet.storage.archive.ObjectStore;
import tipfleet.storage.parts.ArchiveTurns;
import tipfleet.storage.search.NotCoveredException;
import tipfleet.storage.search.PeerSearch;

class ArchivedBlockBytesTest {
    @Test
    void aThreadThatMayNotWaitDoesNotWaitForAnothersRead() {
        CompletableFuture<Optional<byte[]>> reply = new CompletableFuture<Optional<byte[]>>()
                .completeOnTimeout(Optional.of(new byte[100]), 20, TimeUnit.SECONDS);
        CompletableFuture<Boolean> asked = new CompletableFuture<>();
        ObjectStore hung = (ObjectStore)
                Proxy.newProxyInstance(getClass().getClassLoader(), new Class<?>[] {ObjectStore.class}, (_, _, _) -> {
                    asked.complete(true);
                    return reply.get();
                });
        ArchivedBlockBytes shared = new ArchivedBlockBytes.Reads(
                        new ArchivedBlocks(hung),
                        new HostedBlocks(PeerSearch.NONE),
                        new LongAdder(),
                        new ArchiveTurns(() -> false))
                .of(new BlockInfo(A9.header(), 100, A9.hash()));
        var _ = Parallel.start(
                new byte[8],
                into -> BlockFiles.waiting(Duration.ofMinutes(1), () -> {
                    shared.read(0, into);
                    return into;
                }));
        asked.join();

        assertThatThrownBy(() -> shared.read(0, new byte[8])).isInstanceOf(NotCoveredException.class);
        reply.complete(Optional.of(new byte[100]));
    }

    @Test
    void aSharedIndexReadsItsBytesAgainOnceTheyHaveFailedTheirCheck() throws IOException {
        FakeObjectStore bucket = new FakeObjectStore();
        ArchivedBlocks archive = new ArchivedBlocks(bucket);
        BlockInfo block = new BlockInfo(A9.header(), 1, A9.hash());
        var reads = new ArchivedBlockBytes.Reads(
                archive, new HostedBlocks(PeerSearch.NONE), new LongAdder(), new ArchiveTurns(() -> false));
        ArchivedBlockBytes shared = reads.of(block);

        for (byte[] content : List.of(new byte[] {1}, new byte[] {2})) {
            bucket.put(archive.key(block), content, Archives.TIMEOUT);
            assertThat(BlockFiles.waiting(Duration.ofMinutes(1), () -> {
                        byte[] read = new byte[1];
                        shared.read(0, read);
                        return read;
                    }))
                    .isEqualTo(content);
            reads.damaged(block);
        }
    }
}
