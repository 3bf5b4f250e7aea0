package tipfleet.ingest.feed;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Sources;
import tipfleet.runtime.os.Parallel;
import tipfleet.storage.archive.ArchivedBlocks;
import tipfleet.storage.archive.Deadline;
import tipfleet.storage.archive.ObjectStore;
import tipfleet.storage.archive.ReadBack;
import tipfleet.storage.parity.ProtectedBlocks;
import tipfleet.storage.parity.ScratchFiles;
import tipfleet.storage.relay.Relay;

/** Makes sure that the archive has a sound copy of a block, from whatever else has one. Safe for any thread. */
final class BranchMender {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);
    private static final Duration FROM_REPLICAS = Duration.ofSeconds(5);

    private final ArchivedBlocks blocks;
    private final ProtectedBlocks parity;
    private final List<Spool> spools;
    private final Relay relay;
    private final Registrar registrar;

    private final ScratchFiles drafts = new ScratchFiles() {
        @Override
        public <T> T withScratch(long bytes, Parallel.Call<Path, T> work) throws IOException {
            Path file = spools.getFirst().draft();
            try {
                Files.delete(file);
                return work.with(file);
            } finally {
                Files.deleteIfExists(file);
            }
        }
    };

    BranchMender(ObjectStore archive, List<Spool> spools, Relay relay, Registrar registrar) {
        blocks = new ArchivedBlocks(archive);
        parity = new ProtectedBlocks(archive);
        this.spools = spools;
        this.relay = relay;
        this.registrar = registrar;
    }

    /** Returns false if no copy is in reach. */
    boolean makeSound(BlockInfo block) throws IOException {
        return blocks.isSound(block, TIMEOUT)
                || fromSpool(block)
                || ReadBack.isKnown(() -> parity.mend(block, drafts))
                || drafts.withScratch(block.sizeBytes(), file -> fromReplicas(block, file))
                // Another feed may have put it back while the replicas were asked.
                || blocks.isSound(block, TIMEOUT);
    }

    /** For served blocks that the replicas are about to drop unsealed, which leaves each with one object. */
    void addParity(List<BlockInfo> givenUp) throws IOException {
        parity.complete(givenUp, this::makeSound, drafts);
    }

    private boolean fromSpool(BlockInfo block) throws IOException {
        for (Spool spool : spools) {
            if (spool.has(block)) {
                spool.check(block);
            }
            if (spool.has(block)) {
                blocks.replace(block, spool.path(block), TIMEOUT);
                return true;
            }
        }
        return false;
    }

    private boolean fromReplicas(BlockInfo block, Path file) throws IOException {
        relay.sources(new Sources(List.of(), registrar.replicas()));
        CompletableFuture<Void> fetch = relay.fetchOld(block, file);
        try {
            fetch.get(Deadline.forTransfer(block.sizeBytes(), FROM_REPLICAS).toNanos(), TimeUnit.NANOSECONDS);
        } catch (TimeoutException | ExecutionException e) {
            return false;
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException();
        } finally {
            fetch.cancel(false);
        }
        blocks.replace(block, file, TIMEOUT);
        return true;
    }
}
