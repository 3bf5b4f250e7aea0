package tipfleet.storage.run;

import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.shard.Shards;

/**
 * A place in a sorted row of entries: by point, and then newest first. Its fields describe the present entry after a move
 * that returned true, and change with the next. Cuts and merges pass millions of entries, so none is an object.
 *
 * <p>Two keys may share a point, once in 2^64. Their entries are then mixed, and readers compare whole keys.
 */
public abstract class RunCursor {
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

    long point;
    long w0;
    long w1;
    long w2;
    long w3;
    long height;
    int index;
    byte[] bytes = {};
    int valueAt;
    int valueLength;

    /** Only in a cut: the value is a pointer to a transaction that is small enough to be kept whole. */
    boolean lacksBody;

    RunCursor() {}

    abstract boolean next() throws IOException;

    final boolean hasKey(RunKey key) {
        return w0 == key.w0() && w1 == key.w1() && w2 == key.w2() && w3 == key.w3();
    }

    /** Takes the key from {@link #bytes}, and works out its point. */
    final void readKey(int at, RunKind kind, Shards shards) {
        w0 = (long) LONGS.get(bytes, at);
        w1 = (long) LONGS.get(bytes, at + Long.BYTES);
        if (kind.keyBytes() == Hash.BYTES) {
            w2 = (long) LONGS.get(bytes, at + 2 * Long.BYTES);
            w3 = (long) LONGS.get(bytes, at + 3 * Long.BYTES);
            point = shards.point(w0, w1, w2, w3);
        } else {
            w2 = intAt(at + 2 * Long.BYTES);
            point = shards.point(w0, w1, (int) w2);
        }
    }

    /** The point of a key that is stored at that place. */
    static long pointOf(byte[] bytes, int at, RunKind kind, Shards shards) {
        long first = (long) LONGS.get(bytes, at);
        long second = (long) LONGS.get(bytes, at + Long.BYTES);
        return kind.keyBytes() == Hash.BYTES
                ? shards.point(first, second, (long) LONGS.get(bytes, at + 2 * Long.BYTES), (long)
                        LONGS.get(bytes, at + 3 * Long.BYTES))
                : shards.point(first, second, (int) INTS.get(bytes, at + 2 * Long.BYTES));
    }

    final int intAt(int at) {
        return (int) INTS.get(bytes, at);
    }

    final void copyFrom(RunCursor other) {
        point = other.point;
        w0 = other.w0;
        w1 = other.w1;
        w2 = other.w2;
        w3 = other.w3;
        height = other.height;
        index = other.index;
        bytes = other.bytes;
        valueAt = other.valueAt;
        valueLength = other.valueLength;
    }

    static void putKey(ByteBuffer out, RunKind kind, long w0, long w1, long w2, long w3) {
        out.putLong(w0).putLong(w1);
        if (kind.keyBytes() == Hash.BYTES) {
            out.putLong(w2).putLong(w3);
        } else {
            out.putInt((int) w2);
        }
    }
}
