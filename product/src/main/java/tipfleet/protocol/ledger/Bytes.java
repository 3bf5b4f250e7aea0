package tipfleet.protocol.ledger;

import java.nio.ByteBuffer;
import java.util.Arrays;

/** A byte string that compares by content. Whoever wraps or unwraps the array must not change it. */
public final class Bytes {
    public static final Bytes EMPTY = new Bytes(new byte[0]);

    private final byte[] array;

    private Bytes(byte[] array) {
        this.array = array;
    }

    public static Bytes wrap(byte[] array) {
        return array.length == 0 ? EMPTY : new Bytes(array);
    }

    /** Copies the next {@code length} bytes of the buffer. */
    public static Bytes read(ByteBuffer in, int length) {
        byte[] array = new byte[length];
        in.get(array);
        return wrap(array);
    }

    public byte[] array() {
        return array;
    }

    public int length() {
        return array.length;
    }

    public boolean isEmpty() {
        return array.length == 0;
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Bytes bytes && Arrays.equals(array, bytes.array);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(array);
    }

    @Override
    public String toString() {
        return Hex.format(array);
    }
}
