package tipfleet.storage.build;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.runtime.os.Parallel;
import tipfleet.runtime.os.Resources;
import tipfleet.storage.archive.ArchivedBlocks;
import tipfleet.storage.archive.ObjectStore;
import tipfleet.storage.blockfile.BlockFile;
import tipfleet.storage.blockfile.ByteSource;
import tipfleet.storage.blockfile.ChunkDigests;
import tipfleet.storage.parity.ProtectedBlocks;
import tipfleet.storage.parts.ArchivedRuns;
import tipfleet.storage.run.SegmentCutter;

/** Verified copies of archived blocks: small ones in memory, and the others in scratch files. Any thread may read them. */
final class FetchedBlocks implements SegmentCutter.Blocks, AutoCloseable {
    private static final int DOWNLOADS_AT_ONCE = 16;
    private static final int LARGEST_IN_MEMORY_BYTES = 1 << 20;

    private final ObjectStore archive;
    private final Path scratch;
    private final Map<BlockInfo, ByteSource> copies = new ConcurrentHashMap<>();
    private final Resources open = new Resources();

    FetchedBlocks(ObjectStore archive, Path scratch) {
        this.archive = archive;
        this.scratch = scratch;
    }

    /** Returns those that the archive lacks. */
    List<BlockInfo> fetch(List<BlockInfo> blocks) throws IOException {
        return Parallel.filter(blocks, DOWNLOADS_AT_ONCE, block -> {
            ByteSource copy = block.sizeBytes() <= LARGEST_IN_MEMORY_BYTES ? inMemory(block) : null;
            copy = copy == null ? inFile(block) : copy;
            if (copy != null) {
                copies.put(block, copy);
            }
            return copy == null;
        });
    }

    ByteSource bytes(BlockInfo block) {
        return Objects.requireNonNull(copies.get(block));
    }

    @Override
    public <T> T read(BlockInfo block, SegmentCutter.Reading<T> reading) throws IOException {
        return reading.from(new BlockFile(block, bytes(block)));
    }

    @Override
    public void close() {
        open.close();
    }

    private @Nullable ByteSource inMemory(BlockInfo block) throws IOException {
        return archive.get(new ArchivedBlocks(archive).key(block), ArchivedRuns.TIMEOUT)
                .map(ByteBuffer::wrap)
                .filter(file -> ChunkDigests.of(file).root().equals(block.digest()))
                .<ByteSource>map(file -> (position, into) -> file.get(Math.toIntExact(position), into))
                .orElse(null);
    }

    private @Nullable ByteSource inFile(BlockInfo block) throws IOException {
        Path path = scratch.resolve(block.hash().toString());
        return new ProtectedBlocks(archive).download(block, path, ArchivedRuns.TIMEOUT)
                ? ByteSource.of(open.add(FileChannel.open(path, StandardOpenOption.DELETE_ON_CLOSE)))
                : null;
    }
}
