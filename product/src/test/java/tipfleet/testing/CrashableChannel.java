package tipfleet.testing;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.channels.ReadableByteChannel;
import java.nio.channels.WritableByteChannel;
import java.nio.file.Path;

/** An open file of a {@link CrashableDisk}. */
final class CrashableChannel extends FileChannel {
    private final CrashableDisk disk;
    private final CrashableFileSystem system;
    private final Path path;
    private final Object identity;
    private final FileChannel real;
    private final boolean syncsEachWrite;

    CrashableChannel(
            CrashableDisk disk, CrashableFileSystem system, Path path, FileChannel real, boolean syncsEachWrite)
            throws IOException {
        this.disk = disk;
        this.system = system;
        this.path = path;
        this.identity = disk.identify(path);
        this.real = real;
        this.syncsEachWrite = syncsEachWrite;
    }

    @Override
    public void force(boolean metadata) throws IOException {
        disk.change(system, () -> {
            // Fails as a real sync would if the channel is closed.
            real.size();
            disk.synced(identity, path);
            return null;
        });
    }

    @Override
    public FileChannel truncate(long size) throws IOException {
        written(() -> real.truncate(size));
        return this;
    }

    @Override
    public FileChannel position(long position) throws IOException {
        real.position(position);
        return this;
    }

    @Override
    public int write(ByteBuffer source) throws IOException {
        return written(() -> real.write(source));
    }

    @Override
    public int write(ByteBuffer source, long position) throws IOException {
        return written(() -> real.write(source, position));
    }

    @Override
    public long write(ByteBuffer[] sources, int offset, int length) throws IOException {
        return written(() -> real.write(sources, offset, length));
    }

    @Override
    public long transferFrom(ReadableByteChannel source, long position, long count) throws IOException {
        return written(() -> real.transferFrom(source, position, count));
    }

    @Override
    public int read(ByteBuffer target) throws IOException {
        disk.requireReadable(identity);
        return real.read(target);
    }

    @Override
    public int read(ByteBuffer target, long position) throws IOException {
        disk.requireReadable(identity);
        return real.read(target, position);
    }

    @Override
    public long read(ByteBuffer[] targets, int offset, int length) throws IOException {
        disk.requireReadable(identity);
        return real.read(targets, offset, length);
    }

    @Override
    public long transferTo(long position, long count, WritableByteChannel target) throws IOException {
        return real.transferTo(position, count, target);
    }

    @Override
    public long position() throws IOException {
        return real.position();
    }

    @Override
    public long size() throws IOException {
        return real.size();
    }

    @Override
    public MappedByteBuffer map(MapMode mode, long position, long size) throws IOException {
        return real.map(mode, position, size);
    }

    @Override
    public MemorySegment map(MapMode mode, long position, long size, Arena arena) throws IOException {
        return real.map(mode, position, size, arena);
    }

    @Override
    public FileLock lock(long position, long size, boolean shared) throws IOException {
        return real.lock(position, size, shared);
    }

    @Override
    public FileLock tryLock(long position, long size, boolean shared) throws IOException {
        return real.tryLock(position, size, shared);
    }

    @Override
    protected void implCloseChannel() throws IOException {
        real.close();
    }

    private <T> T written(CrashableDisk.Change<T> write) throws IOException {
        T result = disk.change(system, write);
        if (syncsEachWrite) {
            force(false);
        }
        return result;
    }
}
