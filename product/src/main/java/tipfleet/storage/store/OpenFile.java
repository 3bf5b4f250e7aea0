package tipfleet.storage.store;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import tipfleet.storage.blockfile.ByteSource;
import tipfleet.storage.blockfile.Prefetcher;
import tipfleet.storage.run.MappedFile;

/** A block file that is open. It is closed once, and a later read throws {@link ClosedChannelException}. */
interface OpenFile extends ByteSource, Closeable {
    /**
     * Reads through a mapping, at half the cost of a system call. It is for files that are likely to be in the page cache:
     * while a thread waits for the disk in a page fault, a garbage collection waits for it, and so does every other thread.
     */
    static OpenFile mapping(Path path) throws IOException {
        MappedFile file = new MappedFile(path);
        return new OpenFile() {
            @Override
            public void read(long position, byte[] into) throws IOException {
                if (!file.tryRetain()) {
                    throw new ClosedChannelException();
                }
                try {
                    file.read(position, into);
                } finally {
                    file.release();
                }
            }

            @Override
            public void prefetch(long position, int length, Prefetcher ahead) {
                if (file.tryRetainFor(ahead)) {
                    file.prefetch(position, length, ahead);
                }
            }

            @Override
            public void close() {
                file.release();
            }
        };
    }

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
