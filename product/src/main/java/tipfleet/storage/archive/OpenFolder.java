package tipfleet.storage.archive;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SecureDirectoryStream;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributeView;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Optional;
import java.util.Set;
import tipfleet.runtime.os.DurableFiles;

/**
 * The folder that a path led to at one moment. Whatever is mounted there or taken away afterwards, every look goes to that same folder. A
 * file system without such handles, unlike Linux's, is asked by path. One thread owns it.
 */
@SuppressWarnings("StreamResourceLeak") // It closes its own handle, and callers close the entries.
final class OpenFolder implements Closeable {
    private final Path root;
    private final DirectoryStream<Path> handle;

    OpenFolder(Path root) throws IOException {
        this.root = root;
        handle = Files.newDirectoryStream(root);
    }

    /** Here and below, a path begins with the folder's. */
    Optional<BasicFileAttributes> attributes(Path file) throws IOException {
        try {
            return Optional.of(
                    handle instanceof SecureDirectoryStream<Path> folder
                            ? folder.getFileAttributeView(within(file), BasicFileAttributeView.class)
                                    .readAttributes()
                            : Files.readAttributes(file, BasicFileAttributes.class));
        } catch (NoSuchFileException e) {
            return Optional.empty();
        }
    }

    boolean has(Path file) throws IOException {
        return attributes(file).isPresent();
    }

    DirectoryStream<Path> entries(Path subfolder) throws IOException {
        return handle instanceof SecureDirectoryStream<Path> folder
                ? folder.newDirectoryStream(within(subfolder))
                : Files.newDirectoryStream(subfolder);
    }

    /** All of them, since a folder that exists may have been made by a writer that has not synced it yet. */
    void syncFoldersOf(Path file) throws IOException {
        Path above = file;
        do {
            above = DurableFiles.parent(above);
            if (handle instanceof SecureDirectoryStream<Path> folder) {
                try (var channel = folder.newByteChannel(within(above), Set.of(StandardOpenOption.READ))) {
                    ((FileChannel) channel).force(true);
                }
            } else {
                DurableFiles.sync(above);
            }
        } while (!above.equals(root));
    }

    @Override
    public void close() throws IOException {
        handle.close();
    }

    private Path within(Path path) {
        return root.getFileSystem().getPath(".").resolve(root.relativize(path));
    }
}
