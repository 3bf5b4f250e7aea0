package tipfleet.runtime.os;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * One file's pages in the {@link PageCache}. It opens the file for itself, since the JDK does not tell a channel's descriptor. A
 * file that cannot be opened has no pages. Any thread may use it.
 */
public final class CachedPages implements AutoCloseable {
    private static final int O_RDONLY_CLOEXEC = 0x80000;
    private static final int POSIX_FADV_RANDOM = 1;
    private static final int POSIX_FADV_WILLNEED = 3;
    private static final int POSIX_FADV_DONTNEED = 4;
    private static final int CLOSED = Integer.MIN_VALUE;

    /** Linux cuts one request down to the disk's read-ahead window, which is rarely less than this. */
    private static final long REQUEST_BYTES = 128 * 1024;

    private static final MethodHandle OPEN = Libc.function(
            "open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT), Linker.Option.firstVariadicArg(2));
    private static final MethodHandle ADVISE =
            Libc.function("posix_fadvise", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
    private static final MethodHandle CLOSE = Libc.function("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));

    /** A longer read is part of a scan, and gains little from {@link HotPages}. */
    private static final int LONGEST_HOT_BYTES = 2 * HotPages.PAGE_BYTES;

    private final int descriptor;
    private final long sizeBytes;
    private final long hotAddress;

    /** The reads under way, plus {@link #CLOSED}. The last one closes the descriptor, whose number may then mean another file. */
    private final AtomicInteger readers = new AtomicInteger();

    /** It may wait for the disk. The first {@code sizeBytes} of the file must not change while it is open, since copies may be kept. */
    public CachedPages(Path file, long sizeBytes) {
        this.sizeBytes = sizeBytes;
        hotAddress = HotPages.addressFor(sizeBytes);
        try (Arena arena = Arena.ofConfined()) {
            descriptor = (int) OPEN.invokeExact(arena.allocateFrom(file.toString()), O_RDONLY_CLOEXEC);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call open", e);
        }
        // A read that misses starts the disk. Next to a cached page it would otherwise fetch many that nobody wants.
        advise(0, 0, POSIX_FADV_RANDOM);
    }

    /** Asks the kernel to fetch a range, and does not wait for it. It is advice: a refusal is ignored. */
    public static void readAhead(Path file, long position, long length) {
        try (CachedPages pages = new CachedPages(file, 0)) {
            pages.readAhead(position, length);
        }
    }

    /** Asks the kernel to drop those that it has written. */
    public static void evict(Path file) {
        try (CachedPages pages = new CachedPages(file, 0)) {
            pages.advise(0, 0, POSIX_FADV_DONTNEED);
        }
    }

    /** Fills the array, or throws {@link ColdReadException}. Call it within {@link PageCache#only}. */
    public void read(long position, byte[] into) {
        PageCache cache = PageCache.current();
        boolean mayBeHot = into.length <= LONGEST_HOT_BYTES && position >= 0 && position <= sizeBytes - into.length;
        HotPages hot = mayBeHot ? cache.hotPages() : null;
        if (hot != null && hot.read(hotAddress + position, into)) {
            return;
        }
        if (!enter()) {
            throw new ColdReadException();
        }
        try {
            boolean inMemory = (hot != null && hot.missedAgain(hotAddress + position))
                    ? readAndKeep(cache, hot, position, into)
                    : cache.read(descriptor, position, into);
            if (!inMemory) {
                // Only some kernels start the disk for a read that must not wait.
                readAhead(position, into.length);
                throw new ColdReadException(true);
            }
        } finally {
            leave();
        }
    }

    /** Asks the kernel to fetch just that range, and does not wait for it. */
    public void readAhead(long position, long length) {
        if (enter()) {
            for (long done = 0; done < length; done += REQUEST_BYTES) {
                advise(position + done, Math.min(REQUEST_BYTES, length - done), POSIX_FADV_WILLNEED);
            }
            leave();
        }
    }

    @Override
    public void close() {
        if (readers.getAndUpdate(count -> count | CLOSED) == 0) {
            closeDescriptor();
        }
    }

    private boolean readAndKeep(PageCache cache, HotPages hot, long position, byte[] into) {
        int offset = (int) (position % HotPages.PAGE_BYTES);
        long start = position - offset;
        int wholePages = Math.ceilDiv(offset + into.length, HotPages.PAGE_BYTES) * HotPages.PAGE_BYTES;
        MemorySegment pages = cache.read(descriptor, start, (int) Math.min(wholePages, sizeBytes - start));
        if (pages != null) {
            hot.keep(hotAddress + start, pages);
            MemorySegment.copy(pages, JAVA_BYTE, offset, into, 0, into.length);
        }
        return pages != null;
    }

    private boolean enter() {
        return readers.getAndUpdate(count -> count < 0 ? count : count + 1) >= 0;
    }

    private void leave() {
        if (readers.decrementAndGet() == CLOSED) {
            closeDescriptor();
        }
    }

    private void advise(long position, long length, int advice) {
        try {
            int _ = (int) ADVISE.invokeExact(descriptor, position, length, advice);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call posix_fadvise", e);
        }
    }

    private void closeDescriptor() {
        try {
            int _ = (int) CLOSE.invokeExact(descriptor);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call close", e);
        }
    }
}
