package tipfleet.storage.blockfile;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.Account;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Hash;

/**
 * The indexes of format 1, which release 0.4.0 wrote: sorted tables from address to state, from hash to position, and
 * from address to runs of positions. A run's key ends with the complement of its oldest position, so newer runs sort
 * first and a seek lands on the run that holds any given place. Its value lists the other positions, newest first.
 */
final class Format1Index implements BlockIndex {
    static final int HISTORY_KEY_BYTES = Address.BYTES + Integer.BYTES;

    private final FrameReader frames;
    private final Table accounts;
    private final Table history;
    private final Table transactions;

    Format1Index(FrameReader frames, Layout layout, IntFunction<ByteBuffer> memory) throws IOException {
        this.frames = frames;
        accounts = new Table(frames, layout.accounts(), Address.BYTES, Address.BYTES, memory);
        history = new Table(frames, layout.history(), Address.BYTES, HISTORY_KEY_BYTES, memory);
        transactions = new Table(frames, layout.transactions(), Hash.BYTES, Hash.BYTES, memory);
    }

    @Override
    public @Nullable Account account(Key key, Address address) throws IOException {
        ByteBuffer state = accounts.get(key);
        return state == null ? null : Fields.getState(state, address);
    }

    @Override
    public @Nullable EncodedTransaction transaction(Key hash) throws IOException {
        ByteBuffer position = transactions.get(hash);
        return position == null ? null : EncodedTransaction.read(frames, position.getInt());
    }

    @Override
    public boolean visitHistory(Key address, int before, HistoryVisitor visitor) throws IOException {
        if (!history.mayContain(address)) {
            return true;
        }
        byte[] start = address.write(ByteBuffer.allocate(HISTORY_KEY_BYTES))
                .putInt(~(before - 1))
                .array();
        Table.Cursor run = history.cursor();
        for (boolean valid = run.seek(start); valid && run.hasName(address); valid = run.next()) {
            for (ByteBuffer newer = run.value(); newer.hasRemaining(); ) {
                int position = newer.getInt();
                if (position < before && !visitor.visit(position)) {
                    return false;
                }
            }
            if (!visitor.visit(~run.keySuffix())) {
                return false;
            }
        }
        return true;
    }

    @Override
    public KeyIndex accountKeys() {
        return accounts;
    }

    @Override
    public KeyIndex transactionKeys() {
        return transactions;
    }

    @Override
    public KeyIndex historyKeys() {
        return history;
    }

    @Override
    public AccountCursor accounts() {
        Table.Cursor entry = accounts.cursor();
        return new AccountCursor() {
            @Override
            public boolean next() throws IOException {
                return entry.next();
            }

            @Override
            public Address address() {
                return Address.read(entry.name());
            }

            @Override
            public ByteBuffer state() {
                return entry.value().slice();
            }
        };
    }
}
