package tipfleet.storage.blockfile;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.IntFunction;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Hash;

/**
 * A block file's three sorted tables, ready for look-ups. It takes about 2% of the file's size in memory.
 *
 * @param accounts from address to state, for {@link Fields#getState}
 * @param history from address to {@link HistoryRun}s
 * @param transactions from hash to position, as one int
 */
public record BlockIndex(Table accounts, Table history, Table transactions) {
    static final int HISTORY_KEY_BYTES = Address.BYTES + Integer.BYTES;

    static BlockIndex load(Frames frames, Layout layout, IntFunction<ByteBuffer> memory) throws IOException {
        return new BlockIndex(
                new Table(frames, layout.accounts(), Address.BYTES, Address.BYTES, memory),
                new Table(frames, layout.history(), Address.BYTES, HISTORY_KEY_BYTES, memory),
                new Table(frames, layout.transactions(), Hash.BYTES, Hash.BYTES, memory));
    }

    /** Visits the account's transactions before that position, and returns whether the visitor wants more. */
    public boolean visitHistory(Key address, int before, HistoryRun.Visitor visitor) throws IOException {
        if (!history.mayContain(address)) {
            return true;
        }
        byte[] start = address.write(ByteBuffer.allocate(HISTORY_KEY_BYTES))
                .putInt(HistoryRun.suffixBefore(before))
                .array();
        Table.Cursor cursor = history.cursor();
        for (boolean valid = cursor.seek(start); valid && cursor.hasName(address); valid = cursor.next()) {
            if (!HistoryRun.visit(cursor.keySuffix(), cursor.value(), before, visitor)) {
                return false;
            }
        }
        return true;
    }
}
