package tipfleet.storage.blockfile;

import java.io.IOException;
import java.nio.ByteBuffer;
import tipfleet.protocol.ledger.Address;

/**
 * Goes through all the keys of block files, in either format, and makes no garbage. A replica does that for every block,
 * beside its queries, and an object for each key would bring several collections a second. One thread owns a scanner, and
 * what a visitor is shown is overwritten after it returns.
 */
@SuppressWarnings("ByteBufferBackingArray") // Its buffers are whole arrays.
public final class KeyScanner {
    private static final int BUFFER_BYTES = ByteSource.LARGEST_READ;

    /** Is shown each transaction, in block order. */
    public interface Transactions {
        /** The transaction is {@code length} bytes at {@code start}, as {@link Fields#getTransaction} reads them. */
        void transaction(byte[] bytes, int start, int length, int index, int position) throws IOException;

        /** That transaction's hash. */
        void hash(byte[] bytes, int hashAt);

        /** Each of its {@linkplain Transaction#parties parties}. */
        void party(byte[] bytes, int addressAt, int partyCount);
    }

    /** Is shown each account that the block changes, and its state as {@link Fields#getState} reads it. */
    @FunctionalInterface
    public interface States {
        void state(byte[] bytes, int addressAt, int stateAt, int stateLength) throws IOException;
    }

    private final ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES);

    public void scanTransactions(BlockFile file, Transactions visitor) throws IOException {
        int count = file.info().header().transactionCount();
        file.frames().scanInPlace(file.position(0), file.position(count), buffer, (position, payload) -> {
            int index = (int) Fields.getVarint(payload, "index");
            visitor.transaction(payload.array(), payload.position(), payload.remaining(), index, position);
            Fields.visitKeys(payload, visitor);
            return true;
        });
    }

    public void scanStates(BlockFile file, States visitor) throws IOException {
        Layout layout = file.layout();
        Table.scanPages(file.frames(), layout.accounts(), buffer, (_, page) -> {
            while (page.hasRemaining()) {
                int addressAt = page.position();
                int valueAt = addressAt + Address.BYTES + 1;
                int end = valueAt + Byte.toUnsignedInt(page.get(valueAt - 1));
                page.position(valueAt);
                if (layout.version() == 1 || Format2Index.skipToState(page)) {
                    int stateAt = page.position();
                    Fields.skipState(page);
                    visitor.state(page.array(), addressAt, stateAt, page.position() - stateAt);
                }
                page.position(end);
            }
            return true;
        });
    }
}
