package tipfleet.lab.record;

import java.nio.charset.StandardCharsets;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;

/** 64 bits that stand for a query or a body: two different CRCs, which the processor computes at gigabytes a second. */
public final class Fingerprint {
    private Fingerprint() {}

    public static long of(String text) {
        byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
        return of(bytes, bytes.length);
    }

    /** Covers the first {@code length} bytes. */
    public static long of(byte[] bytes, int length) {
        CRC32C high = new CRC32C();
        CRC32 low = new CRC32();
        high.update(bytes, 0, length);
        low.update(bytes, 0, length);
        return high.getValue() << 32 | low.getValue();
    }
}
