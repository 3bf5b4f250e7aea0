package tipfleet.storage.blockfile;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import tipfleet.protocol.ledger.Account;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Amount;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.ledger.Transaction;

/**
 * The binary form of the ledger's values, shared by the block file, the publishing form and the store. Buffers are
 * big-endian and backed by arrays.
 *
 * <p>Readers may be given a stranger's bytes. They throw {@link BufferUnderflowException} or {@link
 * InvalidBlockException}, and never allocate more than the buffer holds.
 */
public final class Fields {
    public static final int HEADER_BYTES = 2 * Long.BYTES + 2 * Hash.BYTES + Integer.BYTES;

    private static final int HAS_RECIPIENT = 1;
    private static final int SUCCEEDED = 2;
    private static final int LONGEST_VARINT = 9;

    private Fields() {}

    public static ByteBuffer putHeader(ByteBuffer out, BlockHeader header) {
        header.hash().write(out.putLong(header.height()));
        return header.parent().write(out).putLong(header.time()).putInt(header.transactionCount());
    }

    public static BlockHeader getHeader(ByteBuffer in) {
        return new BlockHeader(in.getLong(), Hash.read(in), Hash.read(in), in.getLong(), in.getInt());
    }

    static int size(Transaction transaction) {
        return 1
                + Hash.BYTES
                + (transaction.to() == null ? 1 : 2) * Address.BYTES
                + size(transaction.value())
                + size(transaction.fee())
                + varintSize(transaction.nonce())
                + size(transaction.data())
                + size(transaction.ethereum());
    }

    static void putTransaction(ByteBuffer out, Transaction transaction) {
        Address to = transaction.to();
        out.put((byte) ((to == null ? 0 : HAS_RECIPIENT) | (transaction.succeeded() ? SUCCEEDED : 0)));
        transaction.hash().write(out);
        transaction.from().write(out);
        if (to != null) {
            to.write(out);
        }
        putAmount(out, transaction.value());
        putAmount(out, transaction.fee());
        putVarint(out, transaction.nonce());
        putBytes(out, transaction.data());
        putBytes(out, transaction.ethereum());
    }

    static Transaction getTransaction(ByteBuffer in) {
        int flags = in.get();
        if ((flags & ~(HAS_RECIPIENT | SUCCEEDED)) != 0) {
            throw new InvalidBlockException("flags", "an unknown bit is set");
        }
        return new Transaction(
                Hash.read(in),
                Address.read(in),
                (flags & HAS_RECIPIENT) == 0 ? null : Address.read(in),
                getAmount(in, "value"),
                getAmount(in, "fee"),
                getVarint(in, "nonce"),
                (flags & SUCCEEDED) != 0,
                getBytes(in, "data"),
                getBytes(in, "ethereum"));
    }

    /** The size of an account's state: its balance and nonce, without its address. */
    static int stateSize(Account account) {
        return size(account.balance()) + varintSize(account.nonce());
    }

    static void putState(ByteBuffer out, Account account) {
        putAmount(out, account.balance());
        putVarint(out, account.nonce());
    }

    public static Account getState(ByteBuffer in, Address address) {
        return new Account(address, getAmount(in, "balance"), getVarint(in, "nonce"));
    }

    static int size(Bytes bytes) {
        return varintSize(bytes.length()) + bytes.length();
    }

    static void putBytes(ByteBuffer out, Bytes bytes) {
        putVarint(out, bytes.length());
        out.put(bytes.array());
    }

    static Bytes getBytes(ByteBuffer in, String field) {
        long length = getVarint(in, field);
        if (length > in.remaining()) {
            throw new BufferUnderflowException();
        }
        return length == 0 ? Bytes.EMPTY : Bytes.read(in, (int) length);
    }

    private static int size(Amount amount) {
        return 1 + amount.digits().length();
    }

    /** Amounts stay decimal digits: every read writes them as text, and nothing computes with them. */
    private static void putAmount(ByteBuffer out, Amount amount) {
        out.put((byte) amount.digits().length()).put(amount.digits().getBytes(ISO_8859_1));
    }

    private static Amount getAmount(ByteBuffer in, String field) {
        int length = Byte.toUnsignedInt(in.get());
        if (length > in.remaining()) {
            throw new BufferUnderflowException();
        }
        String digits = new String(in.array(), in.arrayOffset() + in.position(), length, ISO_8859_1);
        in.position(in.position() + length);
        try {
            return new Amount(digits);
        } catch (IllegalArgumentException e) {
            throw new InvalidBlockException(field, String.valueOf(e.getMessage()));
        }
    }

    static int varintSize(long value) {
        return Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(value | 1), 7);
    }

    /** Unsigned LEB128. */
    static void putVarint(ByteBuffer out, long value) {
        long rest = value;
        for (; (rest >>> 7) != 0; rest >>>= 7) {
            out.put((byte) (rest | 0x80));
        }
        out.put((byte) rest);
    }

    static long getVarint(ByteBuffer in, String field) {
        long value = 0;
        for (int i = 0; i < LONGEST_VARINT; i++) {
            byte next = in.get();
            value |= (next & 0x7FL) << (7 * i);
            if (next >= 0) {
                return value;
            }
        }
        throw new InvalidBlockException(field, "must be from 0 to " + Long.MAX_VALUE);
    }
}
