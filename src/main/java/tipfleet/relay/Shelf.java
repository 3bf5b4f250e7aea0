package tipfleet.relay;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import tipfleet.blockfile.ChunkDigests;
import tipfleet.ledger.Hash;

/** Opens stored block files for sending. It blocks, so it is used off the event loop. */
final class Shelf {
    private final BlockFiles files;

    /** Hashing a file takes the core from queries, so however many peers are rebuilding, one file at a time. */
    private final Semaphore hashing = new Semaphore(1, true);

    Shelf(BlockFiles files) {
        this.files = files;
    }

    /** Reading the whole file finds damage before a peer does, and warms the cache for the event loop's sends. */
    Optional<Share> open(Hash block, Hash digest) throws IOException {
        Optional<Path> path = files.find(block);
        if (path.isEmpty()) {
            return Optional.empty();
        }
        ChunkDigests manifest;
        hashing.acquireUninterruptibly();
        try {
            manifest = ChunkDigests.of(path.get());
        } finally {
            hashing.release();
        }
        if (!manifest.root().equals(digest)) {
            files.damaged(block);
            return Optional.empty();
        }
        return Optional.of(openWhole(block, manifest, path.get()));
    }

    static Share openWhole(Hash block, ChunkDigests manifest, Path path) throws IOException {
        long sizeBytes = Files.size(path);
        Share share = new Share(block, manifest, new ChunkFile(FileChannel.open(path), sizeBytes));
        share.offers.hold(0, manifest.count());
        return share;
    }

    /** Whether a chunk that a sink complained of is sound here, and so was damaged on its way. */
    boolean recheck(Share share, int chunk) {
        boolean sound = share.file.recheck(chunk, share.manifest);
        if (!sound) {
            files.damaged(share.block);
        }
        return sound;
    }
}
