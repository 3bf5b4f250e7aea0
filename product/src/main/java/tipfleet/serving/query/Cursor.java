package tipfleet.serving.query;

import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.zip.CRC32C;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.protocol.ledger.Hash;

/**
 * The place of a page's last item in one list. It holds nothing of the replica or tip that issued it, so it works on any.
 *
 * <p>The text is URL-safe Base64 of a version byte, the height, the block's hash, the index, the position if
 * the list's items lie within transactions or {@link AssetsRead} gives one, and a checksum of those and
 * of the list's name. So a cursor that is mangled, or comes from another list, makes a malformed request. Otherwise it
 * would pass for a fork, or skip items: Bob's cursor at block 50 would hide all that Alice did after block 50.
 */
public record Cursor(ListName list, BlockName block, int index, int position) {
    private static final byte VERSION = 2;
    private static final int BYTES = 1 + Long.BYTES + Hash.BYTES + 2 * Integer.BYTES;
    private static final String MALFORMED =
            "expected the `next` value of an earlier page of this same list, unchanged; start again from the first page";

    /** Which list a cursor is in. */
    public record ListName(char kind, Bytes key) {
        public static final ListName BLOCKS = new ListName('b', Bytes.EMPTY);

        /** The cursor's own block says whose they are. */
        public static final ListName BLOCK_TRANSACTIONS = new ListName('t', Bytes.EMPTY);

        public static final ListName TRANSACTIONS = new ListName('c', Bytes.EMPTY);

        private static final char EVENTS = 'e';
        private static final char ASSETS = 'a';

        /** The logs or transfers that a search with that description finds. */
        public static ListName events(Bytes search) {
            return new ListName(EVENTS, search);
        }

        /** The same items, in the order that is not their usual one. */
        public ListName reversed() {
            return new ListName(Character.toUpperCase(kind), key);
        }

        private boolean hasPositions() {
            return Character.toLowerCase(kind) == EVENTS;
        }

        private boolean mayHavePositions() {
            return hasPositions() || Character.toLowerCase(kind) == ASSETS;
        }

        public static ListName history(Address account) {
            return new ListName('h', Bytes.wrap(account.toBytes()));
        }

        public static ListName assets(Address account) {
            return new ListName(ASSETS, Bytes.wrap(account.toBytes()));
        }

        public static ListName transfers(Hash transaction) {
            return new ListName('x', Bytes.wrap(transaction.toBytes()));
        }

        public static ListName logs(Hash transaction) {
            return new ListName('l', Bytes.wrap(transaction.toBytes()));
        }
    }

    public Cursor(ListName list, BlockName block, int index) {
        this(list, block, index, 0);
    }

    public static Cursor parse(ListName list, String text) {
        boolean hasPosition = list.mayHavePositions() && text.length() > Math.ceilDiv(BYTES * 4, 3);
        if (text.length() != Math.ceilDiv(bytes(hasPosition) * 4, 3) || text.endsWith("=")) {
            throw new IllegalArgumentException(MALFORMED);
        }
        ByteBuffer in;
        try {
            in = ByteBuffer.wrap(Base64.getUrlDecoder().decode(text)).position(1);
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(MALFORMED, e);
        }
        Cursor cursor = new Cursor(
                list, new BlockName(in.getLong(), Hash.read(in)), in.getInt(), hasPosition ? in.getInt() : 0);
        // Encoding it again checks the version, the list and the checksum at once.
        if (cursor.block.height() < 0
                || cursor.index < 0
                || cursor.position < 0
                || !cursor.toString().equals(text)) {
            throw new IllegalArgumentException(MALFORMED);
        }
        return cursor;
    }

    private static int bytes(boolean hasPosition) {
        return hasPosition ? BYTES + Integer.BYTES : BYTES;
    }

    @Override
    public String toString() {
        boolean hasPosition = list.hasPositions() || position != 0;
        ByteBuffer out = ByteBuffer.allocate(bytes(hasPosition)).put(VERSION).putLong(block.height());
        block.hash().write(out).putInt(index);
        if (hasPosition) {
            out.putInt(position);
        }
        CRC32C crc = new CRC32C();
        crc.update(out.array(), 0, out.position());
        crc.update(list.kind());
        crc.update(list.key().array());
        return Base64.getUrlEncoder()
                .withoutPadding()
                .encodeToString(out.putInt((int) crc.getValue()).array());
    }
}
