package tipfleet.ingest.publish;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.protocol.chain.Placement;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.protocol.ledger.Hash;

/**
 * Keeps a stream's blocks until they are served, and posts again those that the fleet says it lacks. It does that on a
 * thread of its own, since the stream's may be waiting for the very tip that the missing block holds up.
 *
 * <p>64 full-size blocks would take 3 GB, so those beyond a share of the heap are in temporary files.
 */
final class UnservedPosts implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(UnservedPosts.class);
    private static final Duration POLL = Duration.ofMillis(250);

    /** More than the fleet remembers: 64 ahead of the tip, and 128 beside the head's branch. */
    private static final int MAX_BLOCKS = 256;

    private sealed interface Kept {
        long height();
    }

    private record InHeap(long height, Bytes json) implements Kept {}

    private record InFile(long height, SeekableByteChannel json) implements Kept {}

    private final FeedClient client;
    private final SequencedMap<Hash, Kept> kept = new LinkedHashMap<>();
    private final long maxHeapBytes;
    private final Path folder;
    private final Thread thread;

    UnservedPosts(FeedClient client) {
        this(client, Runtime.getRuntime().maxMemory() / 8, Path.of(System.getProperty("java.io.tmpdir")));
    }

    UnservedPosts(FeedClient client, long maxHeapBytes, Path folder) {
        this.maxHeapBytes = maxHeapBytes;
        this.folder = folder;
        this.client = client;
        thread = Thread.ofPlatform().name("reposter").daemon().start(this::run);
    }

    synchronized void keep(BlockHeader block, byte[] json) throws IOException {
        if (kept.containsKey(block.hash())) {
            return;
        }
        long heapBytes = kept.values().stream()
                .mapToLong(each -> each instanceof InHeap inHeap ? inHeap.json().array().length : 0)
                .sum();
        if (heapBytes + json.length <= maxHeapBytes) {
            kept.put(block.hash(), new InHeap(block.height(), Bytes.wrap(json)));
        } else {
            keepInFile(block, json);
        }
        if (kept.size() > MAX_BLOCKS) {
            release(kept.pollFirstEntry().getValue());
        }
    }

    /** Drops the blocks that have been served or never can be. An older view than the last drops nothing wrongly. */
    synchronized void dropServed(LedgerView ledger) throws IOException {
        Set<Hash> served = new HashSet<>();
        BlockHeader tip = ledger.tip();
        Hash wanted = tip == null ? null : tip.hash();
        for (BlockHeader block : ledger.blocks().reversed()) {
            if (block.hash().equals(wanted)) {
                served.add(wanted);
                wanted = block.parent();
            }
        }
        for (var entry : List.copyOf(kept.entrySet())) {
            if (served.contains(entry.getKey()) || entry.getValue().height() <= ledger.finalHeight()) {
                release(entry.getValue());
                kept.remove(entry.getKey());
            }
        }
    }

    @Override
    public synchronized void close() throws IOException {
        thread.interrupt();
        while (!kept.isEmpty()) {
            release(kept.pollFirstEntry().getValue());
        }
    }

    private void run() {
        try {
            while (true) {
                Thread.sleep(POLL);
                repostMissing();
            }
        } catch (InterruptedException e) {
            LOG.debug("the stream has ended");
        }
    }

    private void repostMissing() throws InterruptedException {
        try {
            if (!isEmpty()) {
                LedgerView ledger = client.ledger();
                dropServed(ledger);
                for (Hash hash : ledger.missing()) {
                    byte[] json = read(hash);
                    if (json != null) {
                        LOG.info("No feed has block {}; posting it again", hash);
                        client.publishInEitherForm(json, new PostQuery(Placement.STAGED, false));
                    }
                }
            }
        } catch (IOException e) {
            LOG.warn(
                    "cannot look for blocks that the fleet has lost, or post them; will keep trying: {}",
                    e.getMessage());
        }
    }

    private synchronized boolean isEmpty() {
        return kept.isEmpty();
    }

    /** Null for a block that is not kept. */
    synchronized byte @Nullable [] read(Hash hash) throws IOException {
        return switch (kept.get(hash)) {
            case null -> null;
            case InHeap block -> block.json().array();
            case InFile block ->
                Channels.newInputStream(block.json().position(0)).readAllBytes();
        };
    }

    /** A folder that is full or read-only must not stop the ledger. */
    private void keepInFile(BlockHeader block, byte[] json) throws IOException {
        try {
            SeekableByteChannel file = Files.newByteChannel(
                    Files.createTempFile(folder, "tipfleet-publish", ".json"), READ, WRITE, DELETE_ON_CLOSE);
            kept.put(block.hash(), new InFile(block.height(), file));
            Channels.newOutputStream(file).write(json);
        } catch (IOException e) {
            release(kept.remove(block.hash()));
            LOG.warn(
                    "cannot keep block {}, so it will not be posted again if the fleet loses it: {}",
                    block,
                    e.toString());
        }
    }

    private static void release(@Nullable Kept block) throws IOException {
        if (block instanceof InFile inFile) {
            inFile.json().close();
        }
    }
}
