package tipfleet.serving.api;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The answers that one event loop has given more than once at the present tip. It is consulted after admission and
 * emptied with each tip, so it has no say in which block answers. Bodies are kept off the heap, where the collector
 * would copy them in its pauses.
 *
 * @param <T> names a tip
 */
public final class AnswerCache<T> {
    public static final int MAX_BYTES = 32 << 20;
    public static final int MAX_ENTRIES = 8192;

    private static final int MAX_BYTES_OF_ALL = 256 << 20;
    private static final int MAX_BODY_BYTES = 128 << 10;

    /** Room is given back this seldom, since growing again copies the bodies on the event loop. */
    static final int TIPS_PER_SHRINK = 64;

    private record Entry(Status status, int offset, int length) {}

    private final Map<Object, Entry> entries = new HashMap<>();
    private final ByteBuf bodies;
    private final RecentMisses misses = new RecentMisses();

    private @Nullable T tip;
    private long tips;
    private int recentPeakBytes;

    public AnswerCache() {
        this(1);
    }

    /** One of so many in a process. */
    public AnswerCache(int caches) {
        bodies = Unpooled.directBuffer(0, Math.clamp(MAX_BYTES_OF_ALL / caches, MAX_BODY_BYTES, MAX_BYTES));
    }

    /** The body is valid until the next use of the cache. */
    @Nullable
    public Answer get(T at, Object query) {
        Entry entry = find(at, query);
        return entry == null ? null : new Answer(entry.status(), bodies.nioBuffer(entry.offset(), entry.length()));
    }

    private @Nullable Entry find(T at, Object query) {
        if (!at.equals(tip)) {
            tip = at;
            clear();
            if (++tips % TIPS_PER_SHRINK == 0) {
                shrink();
            }
        }
        return entries.get(query);
    }

    /** Offers the answer to a query that {@link #get} has missed. */
    public void offer(T at, Object query, Answer answer) {
        int length = answer.body().remaining();
        if (!misses.isRepeat(query) || !at.equals(tip) || length > MAX_BODY_BYTES) {
            return;
        }
        if (entries.size() == MAX_ENTRIES || length > bodies.maxWritableBytes()) {
            clear();
        }
        entries.put(query, new Entry(answer.status(), bodies.writerIndex(), length));
        bodies.writeBytes(answer.body().duplicate());
    }

    public void release() {
        bodies.release();
    }

    int capacityBytes() {
        return bodies.capacity();
    }

    /** A tip that stood still for long gathers far more answers than most. */
    private void shrink() {
        if (recentPeakBytes < bodies.capacity() / 2) {
            bodies.capacity(recentPeakBytes);
        }
        recentPeakBytes = 0;
    }

    public void clear() {
        recentPeakBytes = Math.max(recentPeakBytes, bodies.writerIndex());
        entries.clear();
        bodies.clear();
    }
}
