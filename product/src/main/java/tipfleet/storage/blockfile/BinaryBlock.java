package tipfleet.storage.blockfile;

import java.io.IOException;
import java.io.InputStream;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import tipfleet.protocol.ledger.Account;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.protocol.ledger.Transaction;

/** The form in which fast publishers post a block: the fields of the JSON form, in order, with no index. */
public final class BinaryBlock {
    public static final String MEDIA_TYPE = "application/vnd.tipfleet.block";

    /** "TFPB". */
    private static final int MAGIC = 0x54465042;

    /** Version 2 added transfers and binary amounts. Both say so in their own bytes, so one reader takes either. */
    private static final int VERSION = 2;

    private BinaryBlock() {}

    public static byte[] toBytes(Block block) {
        long size = 3L * Integer.BYTES + Fields.HEADER_BYTES + Fields.size(block.ethereum());
        size += block.transactions().stream().mapToLong(Fields::size).sum();
        size += block.accounts().stream()
                .mapToLong(account -> Address.BYTES + Fields.stateSize(account))
                .sum();
        ByteBuffer out = ByteBuffer.allocate(Math.toIntExact(size));
        Fields.putHeader(out.putInt(MAGIC).putInt(VERSION), block.header())
                .putInt(block.accounts().size());
        Fields.putBytes(out, block.ethereum());
        block.transactions().forEach(transaction -> Fields.putTransaction(out, transaction));
        block.accounts().forEach(account -> Fields.putState(account.address().write(out), account));
        return out.array();
    }

    /** Reads the stream to its end, so the caller must bound it. */
    public static Block read(InputStream in) throws IOException {
        return parse(in.readAllBytes());
    }

    /**
     * Checks the syntax of untrusted bytes. {@link BlockRules} are checked when the block is encoded.
     *
     * @throws InvalidBlockException naming the field that is malformed
     */
    public static Block parse(byte[] bytes) {
        ByteBuffer in = ByteBuffer.wrap(bytes);
        try {
            if (in.getInt() != MAGIC) {
                throw new InvalidBlockException("magic", "the body is not a binary block");
            }
            int version = in.getInt();
            if (version < 1 || version > VERSION) {
                throw new InvalidBlockException(
                        "version", "this feed reads versions up to " + VERSION + ", not " + version);
            }
            BlockHeader header = Fields.getHeader(in);
            int accountCount = in.getInt();
            Bytes ethereum = Fields.getBytes(in, "ethereum");
            List<Transaction> transactions =
                    items("transactions", header.transactionCount(), () -> Fields.getTransaction(in));
            List<Account> accounts = items("accounts", accountCount, () -> Fields.getState(in, Address.read(in)));
            if (in.hasRemaining()) {
                throw new InvalidBlockException("accounts", in.remaining() + " bytes follow the last one");
            }
            return new Block(
                    header.height(), header.hash(), header.parent(), header.time(), transactions, accounts, ethereum);
        } catch (BufferUnderflowException e) {
            throw new InvalidBlockException("header", "the body ends early");
        }
    }

    /** The list grows as items arrive, so a false count costs no memory. */
    private static <T> List<T> items(String list, int count, Supplier<T> next) {
        if (count < 0) {
            throw new InvalidBlockException(list, "the count must not be negative");
        }
        List<T> items = new ArrayList<>();
        try {
            while (items.size() < count) {
                items.add(next.get());
            }
            return items;
        } catch (BufferUnderflowException e) {
            throw new InvalidBlockException("%s[%d]".formatted(list, items.size()), "the body ends early");
        } catch (InvalidBlockException e) {
            throw e.within("%s[%d]".formatted(list, items.size()));
        }
    }
}
