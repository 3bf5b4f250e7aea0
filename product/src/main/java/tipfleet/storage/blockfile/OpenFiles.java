package tipfleet.storage.blockfile;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.ClosedByInterruptException;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import tipfleet.runtime.os.CachedPages;
import tipfleet.runtime.os.ColdReadException;
import tipfleet.runtime.os.PageCache;

/**
 * A bounded set of open files, each under a key. Any of them may be closed at any moment, and a reader then opens it again.
 * The one opened longest ago goes first: opening a busy file again costs only microseconds.
 *
 * <p>They are read with system calls, which hold up only their own thread while the disk works. A mapping would be quicker, but a
 * garbage collection waits for a thread that is in a page fault, so a hung disk would stop the whole process.
 */
public final class OpenFiles<K> implements AutoCloseable {
    /** Scans read more at a time, and gain from the kernel's read-ahead. */
    private static final int LONGEST_LOOK_UP_BYTES = 48 << 10;

    /** Each takes two descriptors. */
    private record OpenFile(FileChannel channel, CachedPages pages) {
        void close() throws IOException {
            pages.close();
            channel.close();
        }
    }

    private final Function<K, Path> paths;
    private final int limit;

    /** Whoever takes a file out of this map closes it. */
    private final Map<K, OpenFile> files = new ConcurrentHashMap<>();

    private final Queue<Map.Entry<K, OpenFile>> byAge = new ConcurrentLinkedQueue<>();
    private final AtomicInteger queued = new AtomicInteger();
    private volatile boolean closed;

    public OpenFiles(Function<K, Path> paths, int limit) {
        this.paths = paths;
        this.limit = limit;
    }

    /** Within {@link PageCache#only} it opens nothing, since that too may wait for the disk. */
    public void read(K key, long position, byte[] into) throws IOException {
        if (PageCache.isOnlySource()) {
            OpenFile file = files.get(key);
            if (file == null) {
                throw new ColdReadException();
            }
            file.pages().read(position, into);
            return;
        }
        while (true) {
            OpenFile file = get(key);
            if (into.length <= LONGEST_LOOK_UP_BYTES) {
                // Left alone, the kernel takes a miss beside a cached page for a scan, and fetches many more.
                file.pages().readAhead(position, into.length);
            }
            try {
                ByteSource.of(file.channel()).read(position, into);
                return;
            } catch (ClosedByInterruptException e) {
                throw e;
            } catch (ClosedChannelException e) {
                drop(key, file);
            } catch (IOException e) {
                throw DamagedFileException.classify(e);
            }
        }
    }

    /** Has the disk begin to fetch a range. It is advice, and never fails. */
    public void readAhead(K key, long position, long length) {
        OpenFile file = files.get(key);
        if (file != null) {
            file.pages().readAhead(position, length);
        } else {
            CachedPages.readAhead(paths.apply(key), position, length);
        }
    }

    /** Makes the next read open the path again. Call it after replacing or deleting the file. */
    public void forget(K key) throws IOException {
        OpenFile file = files.remove(key);
        if (file != null) {
            file.close();
        }
    }

    @Override
    public void close() throws IOException {
        closed = true;
        for (K key : files.keySet()) {
            forget(key);
        }
    }

    private OpenFile get(K key) throws IOException {
        OpenFile file = files.get(key);
        if (file != null) {
            return file;
        }
        try {
            // Opening inside the map's lock orders it against forget, so a replaced file is never cached.
            file = files.computeIfAbsent(key, this::open);
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
        if (closed) {
            drop(key, file);
            throw new ClosedChannelException();
        }
        Map.Entry<K, OpenFile> oldest = queued.get() > limit ? byAge.poll() : null;
        if (oldest != null) {
            queued.decrementAndGet();
            drop(oldest.getKey(), oldest.getValue());
        }
        return file;
    }

    private OpenFile open(K key) {
        try {
            Path path = paths.apply(key);
            long size = Files.size(path);
            OpenFile file = new OpenFile(FileChannel.open(path), new CachedPages(path, size));
            byAge.add(Map.entry(key, file));
            queued.incrementAndGet();
            return file;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void drop(K key, OpenFile file) throws IOException {
        if (files.remove(key, file)) {
            file.close();
        }
    }
}
