package tipfleet.storage.run;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.ref.Cleaner;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.shard.Shards;
import tipfleet.storage.index.SlotFilter;

/**
 * Sorts a segment's entries, which must be added oldest first. They are dealt into a bucket for each slot, and each
 * bucket is sorted when it is read, while it fits the processor's cache. Buckets wait off the heap, where they are not
 * copied by collections and leave no garbage behind. One thread owns it.
 */
final class SortBuffer implements AutoCloseable {

    private static final int CHUNK_BYTES = 4096;
    private static final int SLAB_BYTES = 1 << 20;

    /** After the key: the height above the run's first (2), the index (4) and the value's length (2). */
    private static final int FIELD_BYTES = 2 * Short.BYTES + Integer.BYTES;

    /** The top bit of the value's length says {@link RunCursor#lacksBody}. */
    private static final int LACKS_BODY = 0x8000;

    private static final Cleaner CLEANER = Cleaner.create();

    private final SortedRun run;
    private final Shards shards;
    private final @Nullable Bucket[] buckets = new Bucket[Shards.SLOTS];
    private final Arena arena = Arena.ofShared();

    /** A store that closes between two blocks of a segment leaves its buffers to the collector. */
    private final Cleaner.Cleanable release = CLEANER.register(this, arena::close);

    private final Cursor cursor;
    private final SlotFilter slots;
    private MemorySegment slab = MemorySegment.NULL;
    private long nativeBytes;

    /** One slot's entries. */
    static final class Bucket {
        private final ByteBuffer newest = ByteBuffer.allocate(CHUNK_BYTES);
        private final List<MemorySegment> chunks = new ArrayList<>();
        private int entries;
        private long newestHeight = -1;
        private int bytesAtHeight;

        /** How many bytes of values it has taken at that height. */
        int bytesAt(long height) {
            return height == newestHeight ? bytesAtHeight : 0;
        }
    }

    /** Keeps only the entries of those parts, each of which must be whole slots. */
    SortBuffer(List<Part> parts, Shards shards) {
        this.run = parts.getFirst().run();
        this.shards = shards;
        cursor = new Cursor();
        parts.stream().flatMapToInt(Part::slots).forEach(slot -> buckets[slot] = new Bucket());
        slots = new SlotFilter(shards, slot -> buckets[slot] != null);
    }

    SlotFilter slots() {
        return slots;
    }

    /** Whether it keeps all of that part's slots, from the same height on. */
    boolean covers(Part part) {
        return part.run().first() == run.first() && part.slots().allMatch(slot -> buckets[slot] != null);
    }

    long nativeBytes() {
        return nativeBytes;
    }

    /** The bucket for the key at that place, or null if the key is not wanted. */
    @Nullable
    Bucket bucket(byte[] bytes, int keyAt) {
        return buckets[Shards.slot(run.kind().point(shards, bytes, keyAt))];
    }

    /** Starts an entry in its key's bucket. The caller puts the value in the result. */
    ByteBuffer add(Bucket bucket, byte[] bytes, int keyAt, long height, int index, int valueLength) {
        return add(bucket, bytes, keyAt, height, index, valueLength, false);
    }

    ByteBuffer add(Bucket bucket, byte[] bytes, int keyAt, long height, int index, int valueLength, boolean lacksBody) {
        ByteBuffer out = bucket.newest;
        if (out.remaining() < run.kind().keyBytes() + FIELD_BYTES + valueLength) {
            spill(bucket);
        }
        bucket.entries++;
        bucket.bytesAtHeight = bucket.bytesAt(height) + valueLength;
        bucket.newestHeight = height;
        out.put(bytes, keyAt, run.kind().keyBytes());
        return out.putShort((short) (height - run.first())).putInt(index).putShort((short)
                (valueLength | (lacksBody ? LACKS_BODY : 0)));
    }

    /** It is the same cursor each time, so that its arrays are used again. */
    RunCursor sorted(Part part) {
        cursor.restart(part.slots().iterator());
        return cursor;
    }

    @Override
    public void close() {
        release.clean();
    }

    private void spill(Bucket bucket) {
        int length = bucket.newest.position();
        if (slab.byteSize() < length) {
            slab = arena.allocate(SLAB_BYTES);
        }
        MemorySegment.copy(bucket.newest.array(), 0, slab, ValueLayout.JAVA_BYTE, 0, length);
        nativeBytes += length;
        bucket.chunks.add(slab.asSlice(0, length));
        slab = slab.asSlice(length);
        bucket.newest.clear();
    }

    private final class Cursor extends RunCursor {
        private final int keyBytes = run.kind().keyBytes();
        private Iterator<Integer> slots = Collections.emptyIterator();

        /** For each entry, its point's bits below the slot, and in the lowest bits the complement of its place. */
        private long[] order = {};

        private long placeMask;
        private int count;
        private int next;

        void restart(Iterator<Integer> ofPart) {
            slots = ofPart;
            next = count;
        }

        @Override
        boolean next() {
            while (next == count) {
                if (!slots.hasNext()) {
                    return false;
                }
                load(Objects.requireNonNull(buckets[slots.next()]));
            }
            int at = place(next++);
            readKey(at, run.kind(), shards);
            height = run.first() + (intAt(at + keyBytes) >>> Short.SIZE);
            index = intAt(at + keyBytes + Short.BYTES);
            valueAt = at + keyBytes + FIELD_BYTES;
            valueLength = lengthBefore(valueAt);
            lacksBody = (intAt(valueAt - Integer.BYTES) & LACKS_BODY) != 0;
            return true;
        }

        private void load(Bucket bucket) {
            int length = gather(bucket);
            count = bucket.entries;
            next = 0;
            order = order.length < count ? new long[count + count / 8] : order;
            placeMask = -1L >>> Long.numberOfLeadingZeros(length | 1L);
            for (int i = 0, at = 0; i < count; i++) {
                long whole = run.kind().point(shards, bytes, at);
                order[i] = ((whole << Shards.SLOT_BITS ^ Long.MIN_VALUE) & ~placeMask) | (~at & placeMask);
                at += keyBytes + FIELD_BYTES;
                at += lengthBefore(at);
            }
            Arrays.sort(order, 0, count);
            untie();
        }

        private int gather(Bucket bucket) {
            long spilled =
                    bucket.chunks.stream().mapToLong(MemorySegment::byteSize).sum();
            int length = Math.toIntExact(spilled + bucket.newest.position());
            bytes = bytes.length < length ? new byte[length + length / 8] : bytes;
            int at = 0;
            for (MemorySegment chunk : bucket.chunks) {
                MemorySegment.copy(chunk, ValueLayout.JAVA_BYTE, 0, bytes, at, (int) chunk.byteSize());
                at += (int) chunk.byteSize();
            }
            bucket.newest.get(0, bytes, at, length - at);
            return length;
        }

        /** Orders the rare entries whose points differ only in the bits that made room for the place. It is stable. */
        private void untie() {
            for (int i = 1; i < count; i++) {
                for (int j = i; j > 0 && isTiedAndGreater(j - 1, j); j--) {
                    long moved = order[j];
                    order[j] = order[j - 1];
                    order[j - 1] = moved;
                }
            }
        }

        private boolean isTiedAndGreater(int one, int other) {
            if (((order[one] ^ order[other]) & ~placeMask) != 0
                    || Arrays.equals(
                            bytes, place(one), place(one) + keyBytes, bytes, place(other), place(other) + keyBytes)) {
                return false;
            }
            return Long.compareUnsigned(
                            run.kind().point(shards, bytes, place(one)),
                            run.kind().point(shards, bytes, place(other)))
                    > 0;
        }

        private int lengthBefore(int value) {
            return intAt(value - Integer.BYTES) & (LACKS_BODY - 1);
        }

        private int place(int rank) {
            return (int) (~order[rank] & placeMask);
        }
    }
}
