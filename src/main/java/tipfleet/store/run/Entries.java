package tipfleet.store.run;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * A cursor over entries in rising key order. Its entry may be read from a {@link #next} that returned true until the
 * following one.
 *
 * <p>An entry has one form everywhere, so that merging only copies it: key length (1), key, value length (1), value.
 * A key has at least 8 bytes. Its first {@link #NAME_BYTES}, or all of a shorter one, are its <i>name</i>.
 */
public abstract class Entries {
    /** Filters know only names, so that one filter serves both look-ups and scans of the keys that share a name. */
    public static final int NAME_BYTES = 21;

    public static final int LONGEST_BYTES = 2 * (1 + 255);

    static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    byte[] bytes = {};
    int at;

    /** The key's first 8 bytes, which decide nearly every comparison. */
    private long head;

    public abstract boolean next();

    public final ByteBuffer key() {
        return ByteBuffer.wrap(bytes, at + 1, Page.keyLength(bytes, at));
    }

    public final ByteBuffer value() {
        return Page.value(bytes, at);
    }

    /** Makes the entry at that place the present one. */
    protected final void show(byte[] array, int start) {
        bytes = array;
        at = start;
        head = (long) LONGS.get(array, start + 1);
    }

    final int compareKey(Entries other) {
        if (head != other.head) {
            return Long.compareUnsigned(head, other.head);
        }
        return Arrays.compareUnsigned(
                bytes, at + 1, Page.keyEnd(bytes, at), other.bytes, other.at + 1, Page.keyEnd(other.bytes, other.at));
    }
}
