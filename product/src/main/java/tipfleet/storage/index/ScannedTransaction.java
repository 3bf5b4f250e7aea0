package tipfleet.storage.index;

import java.nio.ByteBuffer;
import tipfleet.protocol.ledger.Transaction;
import tipfleet.storage.blockfile.Fields;

/** The transaction that a {@link IndexPass} is at. It is one object, overwritten for each. */
public final class ScannedTransaction {
    byte[] bytes = {};
    int start;
    int length;
    int index;
    int position;

    ScannedTransaction() {}

    /** Its place among its block's transactions. */
    public int index() {
        return index;
    }

    /** Its place in its block's file. */
    public int position() {
        return position;
    }

    /** The length of its stored form. */
    public int length() {
        return length;
    }

    /** Copies its stored form. */
    public void writeTo(ByteBuffer out) {
        out.put(bytes, start, length);
    }

    public Transaction decode() {
        return Fields.getTransaction(ByteBuffer.wrap(bytes, start, length));
    }
}
