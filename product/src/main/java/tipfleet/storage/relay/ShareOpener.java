package tipfleet.storage.relay;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import tipfleet.protocol.ledger.Hash;
import tipfleet.runtime.os.LowPriority;
import tipfleet.storage.blockfile.ChunkDigests;

/** Opens stored block files for sending. It blocks, so it is used off the event loop. */
final class ShareOpener {
    /**
     * However many peers are rebuilding, files are hashed one at a time and behind queries. On a virtual thread, a read
     * from a cold disk would keep a one-core machine's only carrier from syncing the live block.
     */
    private static final Executor HASHING = Executors.newSingleThreadExecutor(LowPriority.threads("relay-hash", 3));

    private final RelayStorage files;

    ShareOpener(RelayStorage files) {
        this.files = files;
    }

    /** Reading the whole file finds damage before a peer does, and warms the cache for the event loop's sends. */
    Optional<OfferedBlock> open(Hash block, Hash digest) throws IOException {
        Optional<Path> path = files.find(block);
        if (path.isEmpty()) {
            return Optional.empty();
        }
        ChunkDigests manifest;
        try {
            manifest = digests(path.get());
        } catch (IOException e) {
            files.damaged(block);
            throw e;
        }
        if (!manifest.root().equals(digest)) {
            files.damaged(block);
            return Optional.empty();
        }
        return Optional.of(openWhole(block, manifest, path.get()));
    }

    private static ChunkDigests digests(Path file) throws IOException {
        FutureTask<ChunkDigests> task = new FutureTask<>(() -> ChunkDigests.of(file));
        HASHING.execute(task);
        try {
            return task.get();
        } catch (ExecutionException | InterruptedException e) {
            throw new IOException("cannot hash " + file + ": " + e.getMessage(), e);
        }
    }

    static OfferedBlock openWhole(Hash block, ChunkDigests manifest, Path path) throws IOException {
        long sizeBytes = Files.size(path);
        OfferedBlock share = new OfferedBlock(block, manifest, new ChunkFile(FileChannel.open(path), sizeBytes));
        share.offers.hold(0, manifest.count());
        return share;
    }

    /** Whether a chunk that a sink complained of is sound here, and so was damaged on its way. */
    boolean recheck(OfferedBlock share, int chunk) {
        boolean sound = share.file.recheck(chunk, share.manifest);
        if (!sound) {
            files.damaged(share.block);
        }
        return sound;
    }
}
