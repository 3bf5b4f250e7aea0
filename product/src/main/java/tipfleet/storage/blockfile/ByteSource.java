package tipfleet.storage.blockfile;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;

/** Where a block file's bytes come from. */
@FunctionalInterface
public interface ByteSource {
    /** The JDK reads through a native buffer that each thread keeps, as large as its largest read. */
    int LARGEST_READ = 128 * 1024;

    /** Fills the array, or throws. */
    void read(long position, byte[] into) throws IOException;

    static ByteSource of(FileChannel file) {
        return (position, into) -> {
            for (int done = 0; done < into.length; ) {
                int count = file.read(
                        ByteBuffer.wrap(into, done, Math.min(LARGEST_READ, into.length - done)), position + done);
                if (count < 0) {
                    throw new DamagedFileException("the file ends before byte " + (position + done));
                }
                done += count;
            }
        };
    }
}
