package tipfleet.storage.run;

import java.nio.ByteBuffer;
import tipfleet.protocol.ledger.Transaction;
import tipfleet.runtime.os.ReadMeter;
import tipfleet.storage.blockfile.Fields;

/**
 * What a run keeps of a transaction: its position in its block's file (4 bytes), which is a <i>pointer</i>, and after
 * that the transaction itself if the run keeps it <i>whole</i>.
 */
public final class TransactionValue {
    static final int POINTER_BYTES = Integer.BYTES;

    private TransactionValue() {}

    public static int position(RunEntry entry) {
        return ByteBuffer.wrap(entry.value().array()).getInt();
    }

    public static boolean isWhole(RunEntry entry) {
        return entry.value().length() > POINTER_BYTES;
    }

    /** Decodes an entry that is whole. */
    public static Transaction transaction(RunEntry entry) {
        ReadMeter.charge(entry.value().length());
        return Fields.getTransaction(ByteBuffer.wrap(entry.value().array()).position(POINTER_BYTES));
    }
}
