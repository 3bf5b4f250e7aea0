package tipfleet.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;
import java.util.Set;
import java.util.stream.Stream;

/** A node's data folder, locked for as long as it is open, and labelled so that no other node or cluster uses it. */
public final class DataDirectory implements AutoCloseable {
    private static final String FORMAT = "1";
    private static final String LABEL = "tipfleet.properties";
    private static final String LOCK = "tipfleet.lock";
    private static final Set<String> HARMLESS = Set.of(LOCK, LABEL + ".tmp", "lost+found");

    private final Path path;
    private final FileChannel lock;

    private DataDirectory(Path path, FileChannel lock) {
        this.path = path;
        this.lock = lock;
    }

    /**
     * Opens the folder, creating it if it is missing.
     *
     * @param owner whose data it is: a role if any node of that role may use it, otherwise a node's id
     */
    public static DataDirectory open(Path directory, String cluster, String owner) {
        Path path = directory.toAbsolutePath().normalize();
        try {
            DurableFiles.createDirectories(path);
            requireOurs(path, cluster, owner);
            DataDirectory opened = new DataDirectory(path, lock(path));
            if (!Files.exists(path.resolve(LABEL))) {
                String label = "format=" + FORMAT + "\ncluster=" + cluster + "\nowner=" + owner + "\n";
                DurableFiles.write(path.resolve(LABEL), label.getBytes(UTF_8));
            }
            return opened;
        } catch (IOException e) {
            throw new SetupException("cannot use the data folder " + path + ": " + e, e);
        }
    }

    public Path path() {
        return path;
    }

    public Path resolve(String name) {
        return path.resolve(name);
    }

    /** The bytes left on the folder's file system. */
    public long freeBytes() {
        return path.toFile().getUsableSpace();
    }

    @Override
    public void close() {
        try {
            lock.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static FileChannel lock(Path path) throws IOException {
        FileChannel channel = FileChannel.open(path.resolve(LOCK), CREATE, WRITE);
        OverlappingFileLockException heldByThisProcess = null;
        try {
            if (channel.tryLock() != null) {
                return channel;
            }
        } catch (OverlappingFileLockException e) {
            heldByThisProcess = e;
        }
        channel.close();
        throw new SetupException("the data folder " + path + " is in use by a running tipfleet", heldByThisProcess);
    }

    private static void requireOurs(Path path, String cluster, String owner) throws IOException {
        if (!Files.exists(path.resolve(LABEL))) {
            try (Stream<Path> entries = Files.list(path)) {
                if (entries.anyMatch(
                        entry -> !HARMLESS.contains(entry.getFileName().toString()))) {
                    throw new SetupException(
                            "the data folder " + path + " has other files and no " + LABEL + "; give an empty folder");
                }
            }
            return;
        }
        Properties label = new Properties();
        label.load(new StringReader(Files.readString(path.resolve(LABEL))));
        require(path, label, "format", FORMAT);
        require(path, label, "cluster", cluster);
        require(path, label, "owner", owner);
    }

    private static void require(Path path, Properties label, String key, String expected) {
        if (!expected.equals(label.getProperty(key))) {
            throw new SetupException("the data folder %s is of another %s: it has %s, and this node has %s"
                    .formatted(path, key, label.getProperty(key), expected));
        }
    }
}
