package tipfleet.testing;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;
import static tipfleet.testing.CrashableFileSystem.unwrap;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.AccessMode;
import java.nio.file.CopyOption;
import java.nio.file.DirectoryStream;
import java.nio.file.FileStore;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.FileAttributeView;
import java.nio.file.attribute.FileTime;
import java.nio.file.spi.FileSystemProvider;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Passes each call to the real file system, and each change by way of the {@link CrashableDisk}. */
final class CrashableProvider extends FileSystemProvider {
    private static final FileSystemProvider REAL = FileSystems.getDefault().provider();

    private final CrashableDisk disk;
    private final CrashableFileSystem system;

    private interface Action {
        void run() throws IOException;
    }

    CrashableProvider(CrashableDisk disk, CrashableFileSystem system) {
        this.disk = disk;
        this.system = system;
    }

    @Override
    public FileChannel newFileChannel(Path path, Set<? extends OpenOption> options, FileAttribute<?>... attributes)
            throws IOException {
        Path real = unwrap(path);
        CrashableDisk.Change<FileChannel> open = () -> {
            boolean isNew = Files.notExists(real);
            FileChannel channel = REAL.newFileChannel(real, options, attributes);
            if (isNew) {
                disk.created(real);
            }
            return new CrashableChannel(disk, system, real, channel, options.contains(SYNC) || options.contains(DSYNC));
        };
        return options.contains(WRITE) || options.contains(APPEND) ? disk.change(system, open) : open.run();
    }

    @Override
    public SeekableByteChannel newByteChannel(
            Path path, Set<? extends OpenOption> options, FileAttribute<?>... attributes) throws IOException {
        return newFileChannel(path, options, attributes);
    }

    @Override
    public DirectoryStream<Path> newDirectoryStream(Path folder, DirectoryStream.Filter<? super Path> filter)
            throws IOException {
        List<Path> entries = new ArrayList<>();
        try (DirectoryStream<Path> real =
                REAL.newDirectoryStream(unwrap(folder), path -> filter.accept(system.wrap(path)))) {
            real.forEach(path -> entries.add(system.wrap(path)));
        }
        return new DirectoryStream<>() {
            @Override
            public Iterator<Path> iterator() {
                return entries.iterator();
            }

            @Override
            public void close() {}
        };
    }

    @Override
    public void createDirectory(Path folder, FileAttribute<?>... attributes) throws IOException {
        change(() -> {
            REAL.createDirectory(unwrap(folder), attributes);
            disk.created(unwrap(folder));
        });
    }

    @Override
    public void createLink(Path link, Path existing) throws IOException {
        change(() -> REAL.createLink(unwrap(link), unwrap(existing)));
    }

    @Override
    public void delete(Path path) throws IOException {
        change(() -> REAL.delete(unwrap(path)));
    }

    @Override
    public void copy(Path source, Path target, CopyOption... options) throws IOException {
        change(() -> {
            REAL.copy(unwrap(source), unwrap(target), options);
            disk.created(unwrap(target));
        });
    }

    @Override
    public void move(Path source, Path target, CopyOption... options) throws IOException {
        change(() -> REAL.move(unwrap(source), unwrap(target), options));
    }

    @Override
    public boolean isSameFile(Path first, Path second) throws IOException {
        return REAL.isSameFile(unwrap(first), unwrap(second));
    }

    @Override
    public boolean isHidden(Path path) throws IOException {
        return REAL.isHidden(unwrap(path));
    }

    @Override
    public FileStore getFileStore(Path path) throws IOException {
        return REAL.getFileStore(unwrap(path));
    }

    @Override
    public void checkAccess(Path path, AccessMode... modes) throws IOException {
        REAL.checkAccess(unwrap(path), modes);
    }

    @Override
    public <V extends FileAttributeView> V getFileAttributeView(Path path, Class<V> type, LinkOption... options) {
        return REAL.getFileAttributeView(unwrap(path), type, options);
    }

    @Override
    public <A extends BasicFileAttributes> A readAttributes(Path path, Class<A> type, LinkOption... options)
            throws IOException {
        A real = REAL.readAttributes(unwrap(path), type, options);
        Duration behind = disk.clockBehind();
        return behind.isZero()
                ? real
                : type.cast(Proxy.newProxyInstance(
                        getClass().getClassLoader(), new Class<?>[] {type}, (_, method, arguments) -> {
                            Object value = method.invoke(real, arguments);
                            return value instanceof FileTime time
                                    ? FileTime.from(time.toInstant().minus(behind))
                                    : value;
                        }));
    }

    @Override
    public Map<String, Object> readAttributes(Path path, String attributes, LinkOption... options) throws IOException {
        return REAL.readAttributes(unwrap(path), attributes, options);
    }

    @Override
    public void setAttribute(Path path, String attribute, Object value, LinkOption... options) throws IOException {
        REAL.setAttribute(unwrap(path), attribute, value, options);
    }

    @Override
    public String getScheme() {
        return "crashable";
    }

    @Override
    public FileSystem newFileSystem(URI uri, Map<String, ?> environment) {
        throw new UnsupportedOperationException();
    }

    @Override
    public FileSystem getFileSystem(URI uri) {
        return system;
    }

    @Override
    public Path getPath(URI uri) {
        return system.getPath(uri.getPath());
    }

    private void change(Action action) throws IOException {
        disk.change(system, () -> {
            action.run();
            return null;
        });
    }
}
