package tipfleet.storage.store;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import tipfleet.storage.blockfile.ByteSource;

/** A block file that is open. A read during or after {@link #close} throws {@link ClosedChannelException}. */
interface OpenFile extends ByteSource, Closeable {
    /** Reads with system calls, which hold up only their own thread while the disk works. */
    static OpenFile channel(Path path) throws IOException {
        FileChannel channel = FileChannel.open(path);
        ByteSource source = ByteSource.of(channel);
        return new OpenFile() {
            @Override
            public void read(long position, byte[] into) throws IOException {
                source.read(position, into);
            }

            @Override
            public void close() throws IOException {
                channel.close();
            }
        };
    }
}
