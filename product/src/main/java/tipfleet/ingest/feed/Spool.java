package tipfleet.ingest.feed;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.ledger.Hash;
import tipfleet.runtime.os.DurableFiles;
import tipfleet.storage.blockfile.ChunkDigests;
import tipfleet.storage.blockfile.EncodedBlock;

/**
 * The feed's block files, named by content digest. It holds those of the chain's tree, which is bounded, and those that
 * are being registered. The folder's listing is its only state. Safe for any thread.
 */
final class Spool {
    /** A registration whose answer was lost, in an election or with the last process, may still commit. */
    static final Duration DOUBT = Duration.ofSeconds(20);

    private static final Logger LOG = LoggerFactory.getLogger(Spool.class);
    private static final String SUFFIX = ".block";

    private static final class Entry {
        int publishers;
        long keepUntilNanos;
    }

    private final Path directory;
    private final LongSupplier clock;
    private final Map<Hash, Entry> entries = new HashMap<>();

    Spool(Path directory, LongSupplier clock) throws IOException {
        this.directory = DurableFiles.createDirectories(directory);
        this.clock = clock;
        try (Stream<Path> files = Files.list(directory)) {
            for (Path file : files.toList()) {
                String name = file.getFileName().toString();
                if (name.matches("0x[0-9a-f]{64}\\" + SUFFIX)) {
                    entry(Hash.parse(name.replace(SUFFIX, ""))).keepUntilNanos += DOUBT.toNanos();
                } else if (name.endsWith(".tmp")) {
                    Files.delete(file);
                }
            }
        }
    }

    Path path(Hash digest) {
        return directory.resolve(digest + SUFFIX);
    }

    boolean has(Hash digest) {
        return Files.exists(path(digest));
    }

    /** Stores the file durably, over any earlier copy, and keeps it at least until {@link #release}. */
    void put(EncodedBlock block) throws IOException {
        Hash digest = block.info().digest();
        Path draft = Files.createTempFile(directory, "draft", ".tmp");
        synchronized (this) {
            entry(digest).publishers++;
        }
        try {
            block.writeTo(draft);
            DurableFiles.move(draft, path(digest));
        } catch (IOException e) {
            release(digest, false);
            Files.deleteIfExists(draft);
            throw e;
        }
    }

    /** @param mayBeRegistered false only if the coordinator has refused the block, or never heard of it */
    synchronized void release(Hash digest, boolean mayBeRegistered) {
        Entry entry = entry(digest);
        entry.publishers--;
        if (mayBeRegistered) {
            entry.keepUntilNanos = clock.getAsLong() + DOUBT.toNanos();
        }
    }

    /** Deletes the files that nobody needs. The chain may be a moment old: what is newer is still in doubt. */
    synchronized void sweep(Chain chain) {
        Set<Hash> unsettled = chain.unsettled().stream().map(BlockInfo::digest).collect(Collectors.toSet());
        long nowNanos = clock.getAsLong();
        entries.entrySet().removeIf(named -> {
            Entry entry = named.getValue();
            boolean needed =
                    unsettled.contains(named.getKey()) || entry.publishers > 0 || nowNanos - entry.keepUntilNanos < 0;
            return !needed && delete(named.getKey());
        });
    }

    /** Deletes a file that no longer matches its name, so that publishers learn that it is missing. */
    void check(Hash digest) {
        try {
            if (!ChunkDigests.of(path(digest)).root().equals(digest)) {
                LOG.warn("{} is damaged; publishing its block again restores it", path(digest));
                delete(digest);
            }
        } catch (IOException e) {
            LOG.warn("cannot check {}: {}", path(digest), e.toString());
        }
    }

    synchronized int size() {
        return entries.size();
    }

    private boolean delete(Hash digest) {
        try {
            Files.deleteIfExists(path(digest));
            return true;
        } catch (IOException e) {
            LOG.warn("cannot delete {}: {}", path(digest), e.toString());
            return false;
        }
    }

    private Entry entry(Hash digest) {
        return entries.computeIfAbsent(digest, _ -> {
            Entry entry = new Entry();
            entry.keepUntilNanos = clock.getAsLong();
            return entry;
        });
    }
}
