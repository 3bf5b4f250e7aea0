package tipfleet.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.ClosedByInterruptException;
import java.nio.channels.ClosedChannelException;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * A bounded set of open files. Any of them may be closed at any moment, and a reader then opens it again, so
 * nobody counts references. The one opened longest ago goes first: opening a busy file again costs only microseconds.
 */
final class OpenFiles<K> implements AutoCloseable {
    private final Opener<K> opener;
    private final int limit;

    /** Whoever takes a file out of this map closes it. */
    private final Map<K, OpenFile> files = new ConcurrentHashMap<>();

    private final Queue<Map.Entry<K, OpenFile>> byAge = new ConcurrentLinkedQueue<>();
    private final AtomicInteger queued = new AtomicInteger();
    private volatile boolean closed;

    OpenFiles(Opener<K> opener, int limit) {
        this.opener = opener;
        this.limit = limit;
    }

    @FunctionalInterface
    interface Opener<K> {
        OpenFile open(K name) throws IOException;
    }

    void read(K name, long position, byte[] into) throws IOException {
        while (true) {
            OpenFile file = get(name);
            try {
                file.read(position, into);
                return;
            } catch (ClosedByInterruptException e) {
                throw e;
            } catch (ClosedChannelException e) {
                drop(name, file);
            }
        }
    }

    /** Makes the next read open the file's path again. Call it after replacing or deleting the file. */
    void forget(K name) throws IOException {
        OpenFile file = files.remove(name);
        if (file != null) {
            file.close();
        }
    }

    @Override
    public void close() throws IOException {
        closed = true;
        for (K name : files.keySet()) {
            forget(name);
        }
    }

    private OpenFile get(K name) throws IOException {
        OpenFile file = files.get(name);
        if (file != null) {
            return file;
        }
        try {
            // Opening inside the map's lock orders it against forget, so a replaced file is never cached.
            file = files.computeIfAbsent(name, this::open);
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
        if (closed) {
            drop(name, file);
            throw new ClosedChannelException();
        }
        Map.Entry<K, OpenFile> oldest = queued.get() > limit ? byAge.poll() : null;
        if (oldest != null) {
            queued.decrementAndGet();
            drop(oldest.getKey(), oldest.getValue());
        }
        return file;
    }

    private OpenFile open(K name) {
        try {
            OpenFile file = opener.open(name);
            byAge.add(Map.entry(name, file));
            queued.incrementAndGet();
            return file;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void drop(K name, OpenFile file) throws IOException {
        if (files.remove(name, file)) {
            file.close();
        }
    }
}
