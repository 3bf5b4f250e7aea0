package tipfleet.serving.api;

import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.zip.CRC32C;
import tipfleet.protocol.ledger.Hash;
import tipfleet.storage.store.StoredTransaction;

/**
 * The place of a page's last item. It holds nothing of the replica or tip that issued it, so it works anywhere.
 *
 * <p>The text is URL-safe Base64 of a version byte, the height, the block's hash, the index and three check bytes.
 * The check makes a mangled cursor a malformed request, which would otherwise pass for a fork or skip items.
 */
public record Cursor(BlockName block, int index) {
    private static final byte VERSION = 1;
    private static final int CHECKED_BYTES = 1 + Long.BYTES + Hash.BYTES + Integer.BYTES;
    private static final int BYTES = CHECKED_BYTES + 3;
    private static final int CHARACTERS = BYTES / 3 * 4;
    private static final String MALFORMED = "expected the `next` value of an earlier page, unchanged";

    static Cursor at(StoredTransaction item) {
        return new Cursor(BlockName.of(item.block()), item.index());
    }

    static Cursor parse(String text) {
        if (text.length() != CHARACTERS) {
            throw new IllegalArgumentException(MALFORMED);
        }
        ByteBuffer in;
        try {
            in = ByteBuffer.wrap(Base64.getUrlDecoder().decode(text)).position(1);
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(MALFORMED, e);
        }
        Cursor cursor = new Cursor(new BlockName(in.getLong(), Hash.read(in)), in.getInt());
        // Encoding it again checks the version and the check bytes at once.
        if (cursor.block.height() < 0 || cursor.index < 0 || !cursor.toString().equals(text)) {
            throw new IllegalArgumentException(MALFORMED);
        }
        return cursor;
    }

    @Override
    public String toString() {
        ByteBuffer out = ByteBuffer.allocate(BYTES).put(VERSION).putLong(block.height());
        block.hash().write(out).putInt(index);
        CRC32C crc = new CRC32C();
        crc.update(out.array(), 0, CHECKED_BYTES);
        out.put((byte) (crc.getValue() >> 16)).putShort((short) crc.getValue());
        return Base64.getUrlEncoder().encodeToString(out.array());
    }
}
