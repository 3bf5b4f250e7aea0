package tipfleet.storage.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.ClosedByInterruptException;
import java.nio.channels.ClosedChannelException;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import tipfleet.protocol.ledger.Hash;
import tipfleet.storage.blockfile.Prefetcher;

/**
 * A bounded set of open block files. Any of them may be closed at any moment, and a reader then opens it again.
 * The one opened longest ago goes first: opening a busy file again costs only microseconds.
 */
final class OpenFiles implements AutoCloseable {
    private final Opener opener;
    private final int limit;

    /** Whoever takes a file out of this map closes it. */
    private final Map<Hash, OpenFile> files = new ConcurrentHashMap<>();

    private final Queue<Map.Entry<Hash, OpenFile>> byAge = new ConcurrentLinkedQueue<>();
    private final AtomicInteger queued = new AtomicInteger();
    private volatile boolean closed;

    OpenFiles(Opener opener, int limit) {
        this.opener = opener;
        this.limit = limit;
    }

    @FunctionalInterface
    interface Opener {
        OpenFile open(Hash block) throws IOException;
    }

    void read(Hash block, long position, byte[] into) throws IOException {
        while (true) {
            OpenFile file = get(block);
            try {
                file.read(position, into);
                return;
            } catch (ClosedByInterruptException e) {
                throw e;
            } catch (ClosedChannelException e) {
                drop(block, file);
            }
        }
    }

    /** It opens nothing. */
    void prefetch(Hash block, long position, int length, Prefetcher ahead) {
        OpenFile file = files.get(block);
        if (file != null) {
            file.prefetch(position, length, ahead);
        }
    }

    /** Makes the next read open the block's path again. Call it after replacing or deleting the file. */
    void forget(Hash block) throws IOException {
        OpenFile file = files.remove(block);
        if (file != null) {
            file.close();
        }
    }

    @Override
    public void close() throws IOException {
        closed = true;
        for (Hash block : files.keySet()) {
            forget(block);
        }
    }

    private OpenFile get(Hash block) throws IOException {
        OpenFile file = files.get(block);
        if (file != null) {
            return file;
        }
        try {
            // Opening inside the map's lock orders it against forget, so a replaced file is never cached.
            file = files.computeIfAbsent(block, this::open);
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
        if (closed) {
            drop(block, file);
            throw new ClosedChannelException();
        }
        Map.Entry<Hash, OpenFile> oldest = queued.get() > limit ? byAge.poll() : null;
        if (oldest != null) {
            queued.decrementAndGet();
            drop(oldest.getKey(), oldest.getValue());
        }
        return file;
    }

    private OpenFile open(Hash block) {
        try {
            OpenFile file = opener.open(block);
            byAge.add(Map.entry(block, file));
            queued.incrementAndGet();
            return file;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void drop(Hash block, OpenFile file) throws IOException {
        if (files.remove(block, file)) {
            file.close();
        }
    }
}
