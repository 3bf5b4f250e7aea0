package tipfleet.storage.run;

import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.protocol.shard.Shards;
import tipfleet.storage.index.Index;

/**
 * A place in a sorted row of entries: by point, and then newest first. Its fields describe the present entry after a move
 * that returned true, and change with the next. Cuts and merges pass millions of entries, so none is an object.
 *
 * <p>Anyone can make keys share a point. Their entries are then mixed, and readers compare whole keys.
 */
public abstract class RunCursor {

    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

    long point;

    long height;
    int index;
    byte[] bytes = {};
    int keyAt;
    int valueAt;
    int valueLength;

    /** Only in a cut: the value is a pointer to a transaction that is small enough to be kept whole. */
    boolean lacksBody;

    RunCursor() {}

    abstract boolean next() throws IOException;

    final boolean hasKey(long keyPoint, byte[] key) {
        return point == keyPoint && Arrays.equals(bytes, keyAt, keyAt + key.length, key, 0, key.length);
    }

    /** Whether it is the {@link HeightBitmap} that ends a point's entries in a base. */
    final boolean isBitmap() {
        return index == RunEntry.MORE && valueLength > 0;
    }

    /** Takes the key from {@link #bytes}, and works out its point. */
    final void readKey(int at, Index kind, Shards shards) {
        keyAt = at;
        point = kind.point(shards, bytes, at);
    }

    final byte[] key(Index kind) {
        return Arrays.copyOfRange(bytes, keyAt, keyAt + kind.keyBytes());
    }

    final void becomeBitmap(HeightBitmap bitmap, byte[] key) {
        byte[] value = bitmap.toValue();
        bytes = ByteBuffer.allocate(key.length + value.length)
                .put(key)
                .put(value)
                .array();
        keyAt = 0;
        height = bitmap.top();
        index = RunEntry.MORE;
        valueAt = key.length;
        valueLength = value.length;
    }

    final RunEntry copy() {
        return new RunEntry(height, index, Bytes.wrap(Arrays.copyOfRange(bytes, valueAt, valueAt + valueLength)));
    }

    final int intAt(int at) {
        return (int) INTS.get(bytes, at);
    }

    final void copyFrom(RunCursor other) {
        point = other.point;
        keyAt = other.keyAt;
        height = other.height;
        index = other.index;
        bytes = other.bytes;
        valueAt = other.valueAt;
        valueLength = other.valueLength;
    }
}
