package tipfleet.storage.blockfile;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.Account;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Amount;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.ledger.Transaction;
import tipfleet.protocol.ledger.Transfer;

/**
 * The binary form of the ledger's values, shared by the block file, the publishing form and the store. Buffers are
 * big-endian. A value's bytes describe themselves, so they may be copied from a file of either format to anywhere.
 *
 * <p>Readers may be given a stranger's bytes. They throw {@link BufferUnderflowException} or {@link
 * InvalidBlockException}, and never allocate more than the buffer holds.
 */
public final class Fields {
    public static final int HEADER_BYTES = 2 * Long.BYTES + 2 * Hash.BYTES + Integer.BYTES;

    private static final int HAS_RECIPIENT = 1;
    private static final int SUCCEEDED = 2;
    private static final int HAS_TRANSFERS = 4;
    private static final int HAS_ASSET = 1;
    private static final int LONGEST_VARINT = 9;

    private Fields() {}

    public static ByteBuffer putHeader(ByteBuffer out, BlockHeader header) {
        header.hash().write(out.putLong(header.height()));
        return header.parent().write(out).putLong(header.time()).putInt(header.transactionCount());
    }

    public static BlockHeader getHeader(ByteBuffer in) {
        return new BlockHeader(in.getLong(), Hash.read(in), Hash.read(in), in.getLong(), in.getInt());
    }

    public static int size(Transaction transaction) {
        int size = 1
                + Hash.BYTES
                + (transaction.to() == null ? 1 : 2) * Address.BYTES
                + Amounts.size(transaction.value())
                + Amounts.size(transaction.fee())
                + varintSize(transaction.nonce())
                + size(transaction.data())
                + size(transaction.ethereum());
        if (!transaction.transfers().isEmpty()) {
            size += varintSize(transaction.transfers().size());
            for (Transfer transfer : transaction.transfers()) {
                size += 1 + (transfer.asset() == null ? 2 : 3) * Address.BYTES + Amounts.size(transfer.value());
            }
        }
        return size;
    }

    public static void putTransaction(ByteBuffer out, Transaction transaction) {
        putTransaction(out, transaction, Amounts::put);
    }

    static void putTransaction(ByteBuffer out, Transaction transaction, BiConsumer<ByteBuffer, Amount> putAmount) {
        List<Transfer> transfers = transaction.transfers();
        out.put((byte) ((transaction.to() == null ? 0 : HAS_RECIPIENT)
                | (transaction.succeeded() ? SUCCEEDED : 0)
                | (transfers.isEmpty() ? 0 : HAS_TRANSFERS)));
        transaction.hash().write(out);
        transaction.from().write(out);
        putIfAny(out, transaction.to());
        if (!transfers.isEmpty()) {
            putVarint(out, transfers.size());
            for (Transfer transfer : transfers) {
                putIfAny(out.put((byte) (transfer.asset() == null ? 0 : HAS_ASSET)), transfer.asset());
                putAmount.accept(transfer.to().write(transfer.from().write(out)), transfer.value());
            }
        }
        putAmount.accept(out, transaction.value());
        putAmount.accept(out, transaction.fee());
        putVarint(out, transaction.nonce());
        putBytes(out, transaction.data());
        putBytes(out, transaction.ethereum());
    }

    public static Transaction getTransaction(ByteBuffer in) {
        int flags = getFlags(in, HAS_RECIPIENT | SUCCEEDED | HAS_TRANSFERS);
        Hash hash = Hash.read(in);
        Address from = Address.read(in);
        Address to = getIf(in, flags & HAS_RECIPIENT);
        List<Transfer> transfers = getTransfers(in, flags);
        return new Transaction(
                hash,
                from,
                to,
                Amounts.get(in, "value"),
                Amounts.get(in, "fee"),
                getNonce(in),
                (flags & SUCCEEDED) != 0,
                getBytes(in, "data"),
                getBytes(in, "ethereum"),
                transfers);
    }

    /** Whether the transaction that begins there has transfers. */
    public static boolean hasTransfers(byte[] bytes, int start) {
        return (bytes[start] & HAS_TRANSFERS) != 0;
    }

    /** Reads the start of a transaction, as far as its hash. */
    static Hash getHash(ByteBuffer in) {
        in.get();
        return Hash.read(in);
    }

    /** Reads the start of a transaction, as far as it names accounts. */
    static List<Address> getParties(ByteBuffer in) {
        int flags = in.get();
        in.position(in.position() + Hash.BYTES);
        return Transaction.parties(Address.read(in), getIf(in, flags & HAS_RECIPIENT), getTransfers(in, flags));
    }

    /** Shows a checked transaction's hash and parties. Only transfers cost any objects. */
    @SuppressWarnings("ByteBufferBackingArray") // The buffer is a whole array.
    static void visitKeys(ByteBuffer in, KeyScanner.Transactions visitor) {
        byte[] bytes = in.array();
        int flags = in.get(in.position());
        int from = in.position() + 1 + Hash.BYTES;
        int to = from + Address.BYTES;
        visitor.hash(bytes, in.position() + 1);
        if ((flags & HAS_TRANSFERS) != 0) {
            List<Address> parties = getParties(in);
            parties.forEach(party -> visitor.party(party.toBytes(), 0, parties.size()));
        } else if ((flags & HAS_RECIPIENT) == 0 || Arrays.equals(bytes, from, to, bytes, to, to + Address.BYTES)) {
            visitor.party(bytes, from, 1);
        } else {
            visitor.party(bytes, from, 2);
            visitor.party(bytes, to, 2);
        }
    }

    private static List<Transfer> getTransfers(ByteBuffer in, int flags) {
        if ((flags & HAS_TRANSFERS) == 0) {
            return List.of();
        }
        List<Transfer> transfers = new ArrayList<>();
        for (long count = getVarint(in, "transfers"); transfers.size() < count; ) {
            try {
                Address asset = getIf(in, getFlags(in, HAS_ASSET));
                transfers.add(new Transfer(asset, Address.read(in), Address.read(in), Amounts.get(in, "value")));
            } catch (InvalidBlockException e) {
                throw e.within("transfers[" + transfers.size() + "]");
            }
        }
        return transfers;
    }

    private static int getFlags(ByteBuffer in, int known) {
        int flags = in.get();
        if ((flags & ~known) != 0) {
            throw new InvalidBlockException("flags", "an unknown bit is set");
        }
        return flags;
    }

    private static void putIfAny(ByteBuffer out, @Nullable Address address) {
        if (address != null) {
            address.write(out);
        }
    }

    private static @Nullable Address getIf(ByteBuffer in, int flag) {
        return flag == 0 ? null : Address.read(in);
    }

    /** The size of an account's state: its balance and nonce, without its address. */
    public static int stateSize(Account account) {
        return Amounts.size(account.balance()) + varintSize(account.nonce());
    }

    public static void putState(ByteBuffer out, Account account) {
        Amounts.put(out, account.balance());
        putVarint(out, account.nonce());
    }

    public static Account getState(ByteBuffer in, Address address) {
        return new Account(address, Amounts.get(in, "balance"), getNonce(in));
    }

    /** Moves past a state whose bytes have passed their checksum. */
    public static void skipState(ByteBuffer in) {
        Amounts.skip(in);
        getNonce(in);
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

    public static int varintSize(long value) {
        return Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(value | 1), 7);
    }

    /** Unsigned LEB128. */
    public static void putVarint(ByteBuffer out, long value) {
        long rest = value;
        for (; (rest >>> 7) != 0; rest >>>= 7) {
            out.put((byte) (rest | 0x80));
        }
        out.put((byte) rest);
    }

    /** The field's name is for the error, if the number is too large. */
    public static long getVarint(ByteBuffer in, String field) {
        return getVarint(in, field, false);
    }

    private static long getNonce(ByteBuffer in) {
        return getVarint(in, "nonce", true);
    }

    private static long getVarint(ByteBuffer in, String field, boolean unsigned) {
        long value = 0;
        for (int i = 0; i < LONGEST_VARINT; i++) {
            byte next = in.get();
            value |= (next & 0x7FL) << (7 * i);
            if (next >= 0) {
                return value;
            }
        }
        if (unsigned && in.get() == 1) {
            return value | Long.MIN_VALUE;
        }
        throw new InvalidBlockException(
                field, "must be from 0 to " + Long.toUnsignedString(unsigned ? -1 : Long.MAX_VALUE));
    }
}
