package tipfleet.store.run;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.Function;
import java.util.zip.CRC32C;
import tipfleet.blockfile.ByteSource;
import tipfleet.blockfile.Mix;

/**
 * Reads one of a run's two files, which is a row of frames that end with their checksums. Each read checks a copy on
 * the heap. The checksum is bound to the file's name and the position, so good bytes in the wrong place fail it too.
 */
public final class RunFile {
    static final int CHECKSUM_BYTES = Integer.BYTES;

    private final String name;
    private final long salt;
    private final long sizeBytes;
    private final ByteSource source;
    private final Function<IOException, RuntimeException> onFailure;

    /** @param onFailure hears of each read that fails, and returns what the reader should throw */
    public RunFile(String name, long sizeBytes, ByteSource source, Function<IOException, RuntimeException> onFailure) {
        this.name = name;
        this.salt = salt(name);
        this.sizeBytes = sizeBytes;
        this.source = source;
        this.onFailure = onFailure;
    }

    static long salt(String name) {
        return name.chars().asLongStream().reduce(0, Mix::fold);
    }

    /** For the frame that starts at {@code start} in the array and at {@code position} in the file. */
    static int checksum(byte[] bytes, int start, int frameBytes, long salt, long position) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, start, frameBytes - CHECKSUM_BYTES);
        return (int) (crc.getValue() ^ Mix.fold(salt, position));
    }

    long sizeBytes() {
        return sizeBytes;
    }

    byte[] page(long position) {
        return read(position, new byte[Page.BYTES], Page.BYTES);
    }

    /** Fills the array with frames of that size, and returns it. */
    byte[] read(long position, byte[] into, int frameBytes) {
        if (position < 0 || position + into.length > sizeBytes) {
            throw damaged("has no byte " + position);
        }
        try {
            source.read(position, into);
        } catch (IOException e) {
            throw onFailure.apply(e);
        }
        for (int start = 0; start < into.length; start += frameBytes) {
            int stored = ByteBuffer.wrap(into).getInt(start + frameBytes - CHECKSUM_BYTES);
            if (stored != checksum(into, start, frameBytes, salt, position + start)) {
                throw damaged("fails its checksum at byte " + (position + start));
            }
        }
        return into;
    }

    RuntimeException damaged(String problem) {
        return onFailure.apply(new IOException(name + " " + problem));
    }
}
