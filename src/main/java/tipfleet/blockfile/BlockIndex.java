package tipfleet.blockfile;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import tipfleet.ledger.Address;
import tipfleet.ledger.Hash;

/** A block file's three sorted tables, ready for look-ups. It takes about 2% of the file's size on the heap. */
public final class BlockIndex {
    static final int HISTORY_KEY_BYTES = Address.BYTES + Integer.BYTES;

    private final Table accounts;
    private final Table history;
    private final Table transactions;

    BlockIndex(Frames frames, Layout layout) throws IOException {
        accounts = new Table(frames, layout.accounts(), Address.BYTES);
        history = new Table(frames, layout.history(), HISTORY_KEY_BYTES);
        transactions = new Table(frames, layout.transactions(), Hash.BYTES);
    }

    /** Receives a table's entries as ranges of an array. */
    @FunctionalInterface
    public interface EntryVisitor {
        void visit(byte[] bytes, int keyAt, int valueAt, int valueLength) throws IOException;
    }

    /** The state of an account that this block changed, for {@link Fields#getState}. */
    public @Nullable ByteBuffer account(Key address) throws IOException {
        return accounts.get(address);
    }

    /** The position of a transaction in this block, as one int. */
    public @Nullable ByteBuffer transaction(Key hash) throws IOException {
        return transactions.get(hash);
    }

    /** Visits the account's transactions before that position, and returns whether the visitor wants more. */
    public boolean history(Key address, int before, HistoryRun.Visitor visitor) throws IOException {
        if (!history.mayContain(address)) {
            return true;
        }
        byte[] start = address.write(ByteBuffer.allocate(HISTORY_KEY_BYTES))
                .putInt(HistoryRun.suffixBefore(before))
                .array();
        Table.Cursor cursor = history.cursor();
        for (boolean valid = cursor.seek(start); valid && cursor.startsWith(address); valid = cursor.next()) {
            if (!HistoryRun.visit(cursor.keySuffix(), cursor.value(), before, visitor)) {
                return false;
            }
        }
        return true;
    }

    /** Address to state, in key order. */
    public void scanAccounts(EntryVisitor visitor) throws IOException {
        accounts.scan(visitor);
    }

    /** Address and {@link HistoryRun}, in key order. */
    public void scanHistory(EntryVisitor visitor) throws IOException {
        history.scan(visitor);
    }

    /** Hash to position, in key order. */
    public void scanTransactions(EntryVisitor visitor) throws IOException {
        transactions.scan(visitor);
    }
}
