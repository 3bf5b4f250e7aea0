package tipfleet.cli;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.runtime.os.Folders;

/** A command's temporary folder. A process that is killed cannot delete its own, so each holds a lock, and deletes those that have none. */
record ToolScratch(Path folder, FileChannel lock) implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ToolScratch.class);

    /** No folder of a user's has this, even if its name begins as ours do. */
    private static final String LOCK = "tipfleet-scratch.lock";

    static ToolScratch create(String command) throws IOException {
        String prefix = "tipfleet-" + command;
        Path folder = Files.createTempDirectory(prefix);
        try (DirectoryStream<Path> all = Files.newDirectoryStream(folder.resolve(".."), prefix + "*")) {
            all.forEach(ToolScratch::deleteIfAbandoned);
        }
        // It gets its name only once it is locked, or another process could take this folder for abandoned.
        Path draft = folder.resolve(LOCK + ".new");
        FileChannel lock = FileChannel.open(draft, CREATE_NEW, WRITE);
        lock.lock();
        Files.move(draft, folder.resolve(LOCK));
        return new ToolScratch(folder, lock);
    }

    /** After a signal, other threads go on making and deleting files here until the folder itself is gone. */
    @Override
    public void close() throws IOException {
        try (lock) {
            while (Files.exists(folder)) {
                try {
                    Folders.delete(folder);
                } catch (NoSuchFileException | DirectoryNotEmptyException e) {
                    LOG.debug("{} changed while it was being deleted: {}", folder, e.toString());
                }
            }
        }
    }

    private static void deleteIfAbandoned(Path folder) {
        try (FileChannel lock = FileChannel.open(folder.resolve(LOCK), WRITE)) {
            if (lock.tryLock() != null) {
                Folders.delete(folder);
            }
        } catch (IOException e) {
            LOG.debug("leaving {}, which is new or another user's: {}", folder, e.toString());
        }
    }
}
