package tipfleet.storage.archive;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import tipfleet.runtime.os.DurableFiles;

/**
 * An object store in a folder, which many processes may share, on one machine or over a shared mount. Each object is a
 * plain file at its key. It is written under {@code .drafts} and synced before it gets that name.
 */
public final class FolderStore implements ObjectStore {
    private static final Duration ABANDONED_DRAFT_AGE = Duration.ofHours(1);
    private static final int NAMING_ATTEMPTS = 5;

    /** A look for abandoned drafts reads every other writer's too. */
    private static final int WRITES_PER_SWEEP = 256;

    private final Path root;
    private final Path drafts;
    private final TimedCalls calls;
    private final AtomicLong writes = new AtomicLong();

    /** Once the folder has shown a marker, one without it is a bare mount point. */
    private volatile boolean wasMarked;

    /** Touches no file. Only writing the marker makes the folder, so one that is moved away under a write stays away. */
    public FolderStore(Path folder) {
        root = folder.toAbsolutePath().normalize();
        drafts = root.resolve(".drafts");
        calls = new TimedCalls(root.toString());
    }

    private interface Naming {
        void name(Path draft, Path file) throws IOException;
    }

    @Override
    public void put(String key, byte[] content, Duration timeout) throws ArchiveAwayException {
        write(key, () -> new ByteArrayInputStream(content), Checksum.of(content), this::replace, timeout);
    }

    @Override
    public void put(String key, Path file, Checksum checksum, Duration timeout) throws ArchiveAwayException {
        write(key, () -> Files.newInputStream(file), checksum, this::replace, timeout);
    }

    @Override
    public void putIfAbsent(String key, byte[] content, Duration timeout) throws ArchiveAwayException {
        write(key, () -> new ByteArrayInputStream(content), Checksum.of(content), this::linkIfAbsent, timeout);
    }

    @Override
    public Optional<byte[]> get(String key, Duration timeout) throws ArchiveAwayException {
        Path file = file(key);
        Optional<byte[]> content = calls.call("read " + key, timeout, () -> ifPresent(() -> Files.readAllBytes(file)));
        if (key.equals(ArchiveKeys.MARKER) && content.isPresent()) {
            wasMarked = true;
        }
        return content;
    }

    @Override
    public Optional<byte[]> get(String key, long offset, int length, Duration timeout) throws ArchiveAwayException {
        Path file = file(key);
        return calls.call(
                "read " + key,
                timeout,
                () -> ifPresent(() -> {
                    try (SeekableByteChannel channel = Files.newByteChannel(file)) {
                        return Channels.newInputStream(channel.position(offset)).readNBytes(length);
                    }
                }));
    }

    @Override
    public boolean download(String key, Path target, Duration timeout) throws IOException {
        Path file = file(key);
        return calls.download(key, target, timeout, out -> {
            try {
                Files.copy(file, out);
                return true;
            } catch (NoSuchFileException e) {
                return false;
            }
        });
    }

    @Override
    public Optional<StoredObject> stat(String key, Duration timeout) throws ArchiveAwayException {
        Path file = file(key);
        return calls.call(
                "look up " + key,
                timeout,
                () -> ifPresent(() -> {
                    StoredObject found = describe(key, Files.readAttributes(file, BasicFileAttributes.class));
                    // Its writer may have died before syncing the name, and the caller may now drop the last other
                    // copy.
                    syncFolders(file);
                    return found;
                }));
    }

    @Override
    public List<StoredObject> list(String prefix, @Nullable String afterKey, int limit, Duration timeout)
            throws ArchiveAwayException {
        return calls.call("list " + prefix, timeout, () -> {
            List<StoredObject> page = new ArrayList<>();
            String folder = prefix.substring(0, prefix.lastIndexOf('/') + 1);
            collect(folder, prefix, afterKey == null ? "" : afterKey, limit, page);
            return page;
        });
    }

    @Override
    public void delete(String key, Duration timeout) throws ArchiveAwayException {
        Path file = file(key);
        calls.call("delete " + key, timeout, () -> {
            try {
                for (Path path = file; !root.equals(path); path = DurableFiles.parent(path)) {
                    Files.deleteIfExists(path);
                }
            } catch (DirectoryNotEmptyException e) {
                return false;
            }
            return true;
        });
    }

    @Override
    public boolean mayComeAndGo() {
        return true;
    }

    @Override
    public void close() {
        calls.close();
    }

    @Override
    public String toString() {
        return root.toString();
    }

    private void write(String key, Callable<InputStream> content, Checksum checksum, Naming naming, Duration timeout)
            throws ArchiveAwayException {
        Path file = file(key);
        calls.call("write " + key, timeout, () -> {
            if (key.equals(ArchiveKeys.MARKER)) {
                DurableFiles.createDirectories(root);
            }
            createBelowRoot(drafts);
            Path draft = drafts.resolve(UUID.randomUUID().toString());
            try (InputStream in = content.call()) {
                try (OutputStream out = Files.newOutputStream(draft)) {
                    if (writes.getAndIncrement() % WRITES_PER_SWEEP == 0) {
                        deleteAbandonedDrafts(Files.getLastModifiedTime(draft).toInstant());
                    }
                    if (!Checksum.copy(in, out).equals(checksum)) {
                        throw new IOException("the bytes do not match their checksum");
                    }
                }
                DurableFiles.sync(draft);
                publish(draft, file, naming);
                return true;
            } finally {
                Files.deleteIfExists(draft);
            }
        });
    }

    private void publish(Path draft, Path file, Naming naming) throws IOException {
        for (int attempt = 1; ; attempt++) {
            try {
                createBelowRoot(DurableFiles.parent(file));
                naming.name(draft, file);
                break;
            } catch (NoSuchFileException e) {
                // A deletion found the folder empty, and removed it.
                if (attempt == NAMING_ATTEMPTS) {
                    throw e;
                }
            }
        }
        syncFolders(file);
    }

    private void createBelowRoot(Path folder) throws IOException {
        if (!folder.equals(root) && !Files.isDirectory(folder)) {
            createBelowRoot(DurableFiles.parent(folder));
            try {
                Files.createDirectory(folder);
            } catch (FileAlreadyExistsException e) {
                // Another writer has just made it.
            }
        }
    }

    /** All of them, since a folder that exists may have been made by a writer that has not synced it yet. */
    private void syncFolders(Path file) throws IOException {
        Path folder = file;
        do {
            folder = DurableFiles.parent(folder);
            DurableFiles.sync(folder);
        } while (!folder.equals(root));
    }

    /** @param now by the clock that stamps the folder's files, which may be hours from this machine's */
    private void deleteAbandonedDrafts(Instant now) throws Exception {
        Instant oldest = now.minus(ABANDONED_DRAFT_AGE);
        try (DirectoryStream<Path> all = Files.newDirectoryStream(drafts)) {
            for (Path draft : all) {
                ifPresent(() ->
                        Files.getLastModifiedTime(draft).toInstant().isBefore(oldest) && Files.deleteIfExists(draft));
            }
        }
    }

    /** Adds the objects under a folder, which is empty for the root and otherwise ends in a slash. */
    private void collect(String folder, String prefix, String after, int limit, List<StoredObject> page)
            throws Exception {
        for (String entry : ifPresent(() -> entries(folder, prefix)).orElse(List.of())) {
            if (page.size() == limit) {
                return;
            }
            if (entry.endsWith("/")) {
                if (entry.compareTo(after) > 0 || after.startsWith(entry)) {
                    collect(entry, prefix, after, limit, page);
                }
            } else if (entry.compareTo(after) > 0) {
                ifPresent(() -> Files.readAttributes(root.resolve(entry), BasicFileAttributes.class))
                        .ifPresent(attributes -> page.add(describe(entry, attributes)));
            }
        }
    }

    /** A folder's entry ends in a slash, so that it sorts where the keys inside it do. */
    private List<String> entries(String folder, String prefix) throws IOException {
        List<String> entries = new ArrayList<>();
        try (DirectoryStream<Path> paths = Files.newDirectoryStream(root.resolve(folder))) {
            for (Path path : paths) {
                String key = folder + path.getFileName();
                if (key.startsWith(prefix) && ArchiveKeys.isKey(key)) {
                    entries.add(Files.isDirectory(path) ? key + "/" : key);
                }
            }
        }
        entries.sort(null);
        return entries;
    }

    private Path file(String key) {
        return root.resolve(ArchiveKeys.checked(key));
    }

    private static StoredObject describe(String key, BasicFileAttributes attributes) {
        return new StoredObject(
                key, attributes.size(), attributes.lastModifiedTime().toInstant());
    }

    /** A draft can be named only in the folder that it was written to. So a marker beside it shows that this is the archive. */
    private void requireMarker() throws IOException {
        if (wasMarked && !Files.exists(root.resolve(ArchiveKeys.MARKER))) {
            throw new FileSystemException(root.toString(), null, "it has no marker, so it is not mounted");
        }
    }

    private void replace(Path draft, Path file) throws IOException {
        requireMarker();
        Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    }

    private void linkIfAbsent(Path draft, Path file) throws IOException {
        if (!file.equals(root.resolve(ArchiveKeys.MARKER))) {
            requireMarker();
        }
        try {
            Files.createLink(file, draft);
        } catch (FileAlreadyExistsException e) {
            // The first writer's object stays.
        }
    }

    private static <T> Optional<T> ifPresent(Callable<T> read) throws Exception {
        try {
            return Optional.of(read.call());
        } catch (NoSuchFileException e) {
            return Optional.empty();
        }
    }
}
