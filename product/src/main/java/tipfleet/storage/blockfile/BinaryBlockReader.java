package tipfleet.storage.blockfile;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import tipfleet.protocol.ledger.Account;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.protocol.ledger.Transaction;

/**
 * Reads an untrusted {@link BinaryBlock} while it arrives. Bad syntax throws an {@link InvalidBlockException} that names
 * the field. {@link BlockRules} are checked when the block is encoded. The caller must bound the stream.
 */
public final class BinaryBlockReader {
    /** Flags, hash, sender, and a byte for each of five other fields. */
    public static final int SMALLEST_TRANSACTION_BYTES = 58;

    private static final int FIRST_BUFFER_BYTES = 64 * 1024;

    private final InputStream stream;
    private ByteBuffer buffer = ByteBuffer.allocate(FIRST_BUFFER_BYTES).limit(0);
    private final BlockHeader header;
    private final int accountCount;
    private final Bytes ethereum;

    /** Reads all that comes before the transactions. */
    public BinaryBlockReader(InputStream stream) throws IOException {
        this.stream = stream;
        try {
            if (next(ByteBuffer::getInt) != BinaryBlock.MAGIC) {
                throw new InvalidBlockException("magic", "the body is not a binary block");
            }
            int version = next(ByteBuffer::getInt);
            if (version < 1 || version > BinaryBlock.VERSION) {
                throw new InvalidBlockException(
                        "version", "this feed reads versions up to " + BinaryBlock.VERSION + ", not " + version);
            }
            header = next(Fields::getHeader);
            accountCount = next(ByteBuffer::getInt);
            ethereum = next(in -> Fields.getBytes(in, "ethereum"));
        } catch (BufferUnderflowException e) {
            throw new InvalidBlockException("header", "the body ends early");
        }
    }

    /** Its count of transactions is only a claim so far. */
    public BlockHeader header() {
        return header;
    }

    public Bytes ethereum() {
        return ethereum;
    }

    /** Reads the stream to its end, and gives each item as soon as it is read. */
    public void read(Consumer<Transaction> transactions, Consumer<Account> accounts) throws IOException {
        items("transactions", header.transactionCount(), Fields::getTransaction, transactions);
        items("accounts", accountCount, in -> Fields.getState(in, Address.read(in)), accounts);
        long extra = buffer.remaining() + stream.transferTo(OutputStream.nullOutputStream());
        if (extra > 0) {
            throw new InvalidBlockException("accounts", extra + " bytes follow the last one");
        }
    }

    /** The lists grow as items arrive, so a false count costs no memory. */
    public Block readWhole() throws IOException {
        List<Transaction> transactions = new ArrayList<>();
        List<Account> accounts = new ArrayList<>();
        read(transactions::add, accounts::add);
        return new Block(
                header.height(), header.hash(), header.parent(), header.time(), transactions, accounts, ethereum);
    }

    private <T> void items(String list, int count, Function<ByteBuffer, T> reader, Consumer<T> arrived)
            throws IOException {
        if (count < 0) {
            throw new InvalidBlockException(list, "the count must not be negative");
        }
        for (int index = 0; index < count; index++) {
            arrived.accept(item(list, index, reader));
        }
    }

    private <T> T item(String list, int index, Function<ByteBuffer, T> reader) throws IOException {
        try {
            return next(reader);
        } catch (BufferUnderflowException e) {
            throw new InvalidBlockException("%s[%d]".formatted(list, index), "the body ends early");
        } catch (InvalidBlockException e) {
            throw e.within("%s[%d]".formatted(list, index));
        }
    }

    /** A value that the buffer cuts short is read again from its start. */
    private <T> T next(Function<ByteBuffer, T> reader) throws IOException {
        while (true) {
            int start = buffer.position();
            try {
                return reader.apply(buffer);
            } catch (BufferUnderflowException e) {
                buffer.position(start);
                if (!refill()) {
                    throw e;
                }
            }
        }
    }

    /** Returns whether there was more. A value that fills the buffer doubles it, so none is read more than a few times. */
    private boolean refill() throws IOException {
        boolean full = buffer.remaining() == buffer.capacity();
        buffer = full ? ByteBuffer.allocate(2 * buffer.capacity()).put(buffer) : buffer.compact();
        int count = stream.readNBytes(buffer.array(), buffer.arrayOffset() + buffer.position(), buffer.remaining());
        buffer.position(buffer.position() + count).flip();
        return count > 0;
    }
}
