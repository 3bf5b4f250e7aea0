package tipfleet.ingest.publish;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.Files;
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
import tipfleet.protocol.ledger.Hash;

/**
 * Keeps a stream's blocks until they are served, and posts again those that the fleet says it lacks. It does that on a
 * thread of its own, since the stream's may be waiting for the very tip that the missing block holds up.
 *
 * <p>The blocks are in temporary files: 64 full-size ones would take 3 GB of heap.
 */
final class UnservedPosts implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(UnservedPosts.class);
    private static final Duration POLL = Duration.ofMillis(250);

    /** More than the fleet remembers: 64 ahead of the tip, and 128 beside the head's branch. */
    private static final int MAX_BLOCKS = 256;

    private record Kept(long height, SeekableByteChannel json) {}

    private final FeedClient client;
    private final SequencedMap<Hash, Kept> kept = new LinkedHashMap<>();
    private final Thread thread;

    UnservedPosts(FeedClient client) {
        this.client = client;
        thread = Thread.ofPlatform().name("reposter").daemon().start(this::run);
    }

    synchronized void keep(BlockHeader block, byte[] json) throws IOException {
        if (!kept.containsKey(block.hash())) {
            SeekableByteChannel file = Files.newByteChannel(
                    Files.createTempFile("tipfleet-publish", ".json"), READ, WRITE, DELETE_ON_CLOSE);
            kept.put(block.hash(), new Kept(block.height(), file));
            Channels.newOutputStream(file).write(json);
        }
        if (kept.size() > MAX_BLOCKS) {
            kept.pollFirstEntry().getValue().json().close();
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
                entry.getValue().json().close();
                kept.remove(entry.getKey());
            }
        }
    }

    @Override
    public synchronized void close() throws IOException {
        thread.interrupt();
        while (!kept.isEmpty()) {
            kept.pollFirstEntry().getValue().json().close();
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

    private synchronized byte @Nullable [] read(Hash hash) throws IOException {
        Kept block = kept.get(hash);
        return block == null
                ? null
                : Channels.newInputStream(block.json().position(0)).readAllBytes();
    }
}
