package tipfleet.serving.rpc;

import java.util.Arrays;
import tipfleet.protocol.ledger.Hex;
import tipfleet.storage.ethereum.BlockExtras;
import tipfleet.storage.ethereum.Keccak;

/** The 2,048-bit filter of the addresses and topics in a block's logs (Yellow Paper, section 4.4.1). */
final class LogsBloom {
    private static final int BYTES = 256;

    /** The filter of no logs. */
    static final String EMPTY = "0x" + "00".repeat(BYTES);

    /** Stands in for a filter that was not published: it rules nothing out. */
    static final String FULL = "0x" + "ff".repeat(BYTES);

    private final byte[] bits;

    private LogsBloom(String hex) {
        bits = Hex.parse(hex, BYTES);
    }

    static LogsBloom of(BlockExtras block) {
        try {
            return new LogsBloom(block.header().path("logsBloom").stringValue(FULL));
        } catch (IllegalArgumentException malformed) {
            return new LogsBloom(FULL);
        }
    }

    boolean isEmpty() {
        return Arrays.equals(bits, new byte[BYTES]);
    }

    boolean mayContain(Probe probe) {
        return isSet(probe.first) && isSet(probe.second) && isSet(probe.third);
    }

    private boolean isSet(int bit) {
        return (bits[BYTES - 1 - bit / 8] & (1 << (bit % 8))) != 0;
    }

    /** The three bits that an address or topic sets. */
    record Probe(int first, int second, int third) {
        static Probe of(byte[] value) {
            byte[] hash = Keccak.hash(value);
            return new Probe(bit(hash, 0), bit(hash, 2), bit(hash, 4));
        }

        private static int bit(byte[] hash, int offset) {
            return ((hash[offset] & 0x07) << 8) | (hash[offset + 1] & 0xff);
        }
    }
}
