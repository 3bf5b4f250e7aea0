package tipfleet.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.ClosedByInterruptException;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import tipfleet.blockfile.ByteSource;
import tipfleet.ledger.Hash;

/**
 * A bounded set of open block files. Any of them may be closed at any moment, and a reader then opens it again, so
 * nobody counts references. The one opened longest ago goes first: opening a busy file again costs only microseconds.
 */
final class OpenFiles implements AutoCloseable {
    private final StoreFolder folder;
    private final int limit;
    private final Map<Hash, FileChannel> channels = new ConcurrentHashMap<>();
    private final Queue<Map.Entry<Hash, FileChannel>> byAge = new ConcurrentLinkedQueue<>();
    private final AtomicInteger queued = new AtomicInteger();

    OpenFiles(StoreFolder folder, int limit) {
        this.folder = folder;
        this.limit = limit;
    }

    void read(Hash block, long position, byte[] into) throws IOException {
        while (true) {
            FileChannel channel = channel(block);
            try {
                ByteSource.of(channel).read(position, into);
                return;
            } catch (ClosedByInterruptException e) {
                throw e;
            } catch (ClosedChannelException e) {
                channels.remove(block, channel);
            }
        }
    }

    /** Makes the next read open the block's path again. Call it after replacing or deleting the file. */
    void forget(Hash block) throws IOException {
        FileChannel channel = channels.remove(block);
        if (channel != null) {
            channel.close();
        }
    }

    @Override
    public void close() throws IOException {
        for (Hash block : channels.keySet()) {
            forget(block);
        }
    }

    private FileChannel channel(Hash block) throws IOException {
        FileChannel channel = channels.get(block);
        if (channel != null) {
            return channel;
        }
        try {
            // Opening inside the map's lock orders it against forget, so a replaced file is never cached.
            channel = channels.computeIfAbsent(block, this::open);
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
        while (queued.get() > limit && closeOldest()) {
            queued.decrementAndGet();
        }
        return channel;
    }

    private FileChannel open(Hash block) {
        try {
            FileChannel channel = FileChannel.open(folder.block(block));
            byAge.add(Map.entry(block, channel));
            queued.incrementAndGet();
            return channel;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private boolean closeOldest() throws IOException {
        Map.Entry<Hash, FileChannel> oldest = byAge.poll();
        if (oldest == null) {
            return false;
        }
        channels.remove(oldest.getKey(), oldest.getValue());
        oldest.getValue().close();
        return true;
    }
}
