package tipfleet.serving.api;

import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.protocol.ledger.Hash;

/** What a contract returned, read as one value of the ABI. Anyone may have written the contract, so bytes of another shape give null. */
public record Returned(Bytes bytes) {
    public static final Returned NOTHING = new Returned(Bytes.EMPTY);

    private static final int WORD = Hash.BYTES;

    public @Nullable BigInteger number() {
        return bytes.length() < WORD || isOnlyString() ? null : new BigInteger(1, bytes.array(), 0, WORD);
    }

    /** A string begins with the number 32. The number itself may be padded, but with no length that fits. */
    private boolean isOnlyString() {
        long length = sizeAt(WORD);
        return sizeAt(0) == WORD && length > 0 && bytes.length() == (2 + Math.ceilDiv(length, WORD)) * WORD;
    }

    /** The ABI's string. Bytes that are not UTF-8 become U+FFFD. */
    public @Nullable String string() {
        long offset = sizeAt(0);
        long length = sizeAt(offset);
        return offset < WORD || offset + WORD + length > bytes.length()
                ? null
                : new String(bytes.array(), (int) offset + WORD, (int) length, StandardCharsets.UTF_8);
    }

    /** A string, or the padded word of early tokens. */
    @Nullable
    String text() {
        return bytes.length() == WORD ? new String(bytes.array(), StandardCharsets.UTF_8).replace("\0", "") : string();
    }

    /** The word at that byte, which is too large for any data if there is no such word. */
    private long sizeAt(long start) {
        return start + WORD > bytes.length()
                ? Integer.MAX_VALUE
                : new BigInteger(1, bytes.array(), (int) start, WORD)
                        .min(BigInteger.valueOf(Integer.MAX_VALUE))
                        .longValue();
    }
}
