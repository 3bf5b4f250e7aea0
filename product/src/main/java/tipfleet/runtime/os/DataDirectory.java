package tipfleet.runtime.os;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * A node's data folder, locked for as long as it is open, and labelled so that no other node or cluster uses it.
 *
 * <p>The label is the name of the empty file that is locked, {@code tipfleet+FORMAT+CLUSTER+OWNER}. Having no content,
 * it cannot be torn by a crash or damaged on disk.
 */
public final class DataDirectory implements AutoCloseable {
    private static final String FORMAT = "1";
    private static final String PRODUCT = "tipfleet";
    private static final List<String> LABEL_PARTS = List.of("product", "format", "cluster", "owner");

    private final Path path;
    private final Path label;
    private final FileChannel lock;

    private DataDirectory(Path path, String label) throws IOException {
        this.path = path;
        this.label = path.resolve(label);
        this.lock = lock(path, label);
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
            List<String> label = List.of(PRODUCT, FORMAT, cluster, owner);
            requireOurs(path, label);
            DataDirectory opened = new DataDirectory(path, String.join("+", label));
            DurableFiles.sync(path);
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

    /** Differs for a copy of the folder. */
    public String identity() throws IOException {
        return FileIdentity.of(label);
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

    private static FileChannel lock(Path path, String label) throws IOException {
        FileChannel channel = FileChannel.open(path.resolve(label), CREATE, WRITE);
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

    private static void requireOurs(Path path, List<String> expected) throws IOException {
        List<String> names;
        try (Stream<Path> entries = Files.list(path)) {
            names = entries.map(entry -> entry.getFileName().toString())
                    .filter(name -> !name.equals("lost+found"))
                    .toList();
        }
        List<List<String>> labels = names.stream()
                .map(name -> List.of(name.split("\\+", -1)))
                .filter(parts ->
                        parts.size() == expected.size() && parts.getFirst().equals(PRODUCT))
                .toList();
        if (labels.isEmpty() && !names.isEmpty()) {
            throw new SetupException("the data folder " + path + " has other files than tipfleet's; give an empty one");
        }
        for (List<String> label : labels) {
            for (int part = 0; part < label.size(); part++) {
                if (!label.get(part).equals(expected.get(part))) {
                    throw new SetupException("the data folder %s is of another %s: it has %s, and this node has %s"
                            .formatted(path, LABEL_PARTS.get(part), label.get(part), expected.get(part)));
                }
            }
        }
    }
}
