package tipfleet.storage.run;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Settled;
import tipfleet.protocol.ledger.Hash;
import tipfleet.runtime.os.SetupException;
import tipfleet.storage.blockfile.Fields;

/** A settled entry's stored form, in the log and in runs. */
public final class SettledRecord {
    public static final int BYTES = 2 + 2 * Long.BYTES + Fields.HEADER_BYTES + Hash.BYTES + Integer.BYTES;

    /** The version of the record. */
    private static final byte VERSION = 1;

    private static final int CHECKED_BYTES = BYTES - Integer.BYTES;

    private SettledRecord() {}

    public static byte[] encode(Settled entry) {
        ByteBuffer out = ByteBuffer.allocate(BYTES);
        out.put(VERSION).put((byte) (entry.abandoned() ? 1 : 0)).putLong(entry.sequence());
        Fields.putHeader(out, entry.block().header()).putLong(entry.block().sizeBytes());
        entry.block().digest().write(out);
        return out.putInt(checksum(out.array())).array();
    }

    /** Null if the bytes fail their checksum. */
    public static @Nullable Settled decode(byte[] bytes) {
        ByteBuffer in = ByteBuffer.wrap(bytes);
        if (bytes.length != BYTES || in.getInt(CHECKED_BYTES) != checksum(bytes)) {
            return null;
        }
        byte version = in.get();
        if (version != VERSION) {
            throw new SetupException("the store has format " + version + ", and this release reads format " + VERSION);
        }
        boolean abandoned = in.get() != 0;
        return new Settled(in.getLong(), new BlockInfo(Fields.getHeader(in), in.getLong(), Hash.read(in)), abandoned);
    }

    private static int checksum(byte[] bytes) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, 0, CHECKED_BYTES);
        return (int) crc.getValue();
    }
}
