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
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import tipfleet.runtime.os.DurableFiles;

/**
 * An object store in a folder, which many processes may share, on one machine or over a shared mount. Each object is a
 * plain file at its key. It is written under {@code .drafts} and synced before it gets that name.
 *
 * <p>The folder may be unmounted and come back at any moment. So a miss, a listing or a write counts only as seen through an {@link
 * OpenFolder} that has the marker.
 */
public final class FolderStore implements ObjectStore {
    private static final Duration ABANDONED_DRAFT_AGE = Duration.ofHours(1);
    private static final int ATTEMPTS = 5;

    /** A look for abandoned drafts reads every other writer's too. */
    private static final int WRITES_PER_SWEEP = 256;

    private final Path root;
    private final Path drafts;
    private final TimedCalls calls;
    private final ScheduledReads reads;
    private final AtomicLong writes = new AtomicLong();

    /** Once the folder has shown a marker, one without it is a bare mount point. */
    private volatile boolean wasMarked;

    /** Touches no file. Only writing the marker makes the folder, so one that is moved away under a write stays away. */
    public FolderStore(Path folder) {
        root = folder.toAbsolutePath().normalize();
        drafts = root.resolve(".drafts");
        calls = new TimedCalls(root.toString());
        // A hedge would only give the disk more to do.
        reads = new ScheduledReads(
                root.toString(),
                false,
                read -> calls.attempt(read, () -> range(root.resolve(read.key()), read.offset(), read.length())));
    }

    private interface Step<T> {
        T call() throws IOException;
    }

    private interface Look<T> {
        Optional<T> in(OpenFolder folder) throws IOException;
    }

    private interface Naming {
        void name(Path draft, Path file) throws IOException;
    }

    @Override
    public void put(String key, byte[] content, Duration timeout) throws ArchiveAwayException {
        write(key, () -> new ByteArrayInputStream(content), Checksum.of(content), FolderStore::replace, false, timeout);
    }

    @Override
    public void put(String key, Path file, Checksum checksum, Duration timeout) throws ArchiveAwayException {
        write(key, () -> Files.newInputStream(file), checksum, FolderStore::replace, false, timeout);
    }

    @Override
    public void putIfAbsent(String key, byte[] content, Duration timeout) throws ArchiveAwayException {
        write(
                key,
                () -> new ByteArrayInputStream(content),
                Checksum.of(content),
                FolderStore::linkIfAbsent,
                key.equals(ArchiveKeys.MARKER),
                timeout);
    }

    @Override
    public Optional<byte[]> get(String key, Duration timeout) throws ArchiveAwayException {
        Path file = file(key);
        Optional<byte[]> content = calls.call("read " + key, timeout, () -> read(file, () -> Files.readAllBytes(file)));
        if (key.equals(ArchiveKeys.MARKER) && content.isPresent()) {
            wasMarked = true;
        }
        return content;
    }

    @Override
    public Optional<byte[]> get(String key, long offset, int length, Duration timeout) throws ArchiveAwayException {
        Path file = file(key);
        return calls.call("read " + key, timeout, () -> range(file, offset, length));
    }

    @Override
    public CompletableFuture<Optional<byte[]>> read(RangeRead read) {
        return reads.read(read);
    }

    @Override
    public boolean download(String key, Path target, Duration timeout) throws IOException {
        Path file = file(key);
        return calls.download(
                key,
                target,
                timeout,
                out -> read(file, () -> Files.copy(file, out)).isPresent());
    }

    @Override
    public Optional<StoredObject> stat(String key, Duration timeout) throws ArchiveAwayException {
        Path file = file(key);
        return calls.call(
                "look up " + key,
                timeout,
                () -> inRoot(folder -> {
                    Optional<StoredObject> found = folder.attributes(file).map(attributes -> describe(key, attributes));
                    // Its writer may have died before syncing the name, and the caller may now drop the last other
                    // copy.
                    return found.isEmpty()
                            ? found
                            : ifPresent(() -> {
                                folder.syncFoldersOf(file);
                                return found.get();
                            });
                }));
    }

    @Override
    public List<StoredObject> list(String prefix, @Nullable String afterKey, int limit, Duration timeout)
            throws ArchiveAwayException {
        return calls.call("list " + prefix, timeout, () -> {
            List<StoredObject> page = new ArrayList<>();
            String folder = prefix.substring(0, prefix.lastIndexOf('/') + 1);
            return inRoot(open -> {
                        collect(open, folder, prefix, afterKey == null ? "" : afterKey, limit, page);
                        return Optional.of(page);
                    })
                    .orElse(page);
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

    private void write(
            String key,
            Callable<InputStream> content,
            Checksum checksum,
            Naming naming,
            boolean beginsArchive,
            Duration timeout)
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
                try (OpenFolder folder = new OpenFolder(root)) {
                    // A draft can be named only in the folder that it was written to.
                    requireMounted(folder.has(draft) && (beginsArchive || isArchive(folder)));
                    publish(draft, file, naming);
                    folder.syncFoldersOf(file);
                    if (!folder.has(file)) {
                        throw new IOException("it was deleted at once, or the folder was replaced meanwhile");
                    }
                }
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
                if (attempt == ATTEMPTS) {
                    throw e;
                }
            }
        }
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

    /** @param now by the clock that stamps the folder's files, which may be hours from this machine's */
    private void deleteAbandonedDrafts(Instant now) throws IOException {
        Instant oldest = now.minus(ABANDONED_DRAFT_AGE);
        try (DirectoryStream<Path> all = Files.newDirectoryStream(drafts)) {
            for (Path draft : all) {
                ifPresent(() ->
                        Files.getLastModifiedTime(draft).toInstant().isBefore(oldest) && Files.deleteIfExists(draft));
            }
        }
    }

    /** Adds the objects under a folder, which is empty for the root and otherwise ends in a slash. */
    private void collect(
            OpenFolder open, String folder, String prefix, String after, int limit, List<StoredObject> page)
            throws IOException {
        for (String entry : ifPresent(() -> entries(open, folder, prefix)).orElse(List.of())) {
            if (page.size() == limit) {
                return;
            }
            if (entry.endsWith("/")) {
                if (entry.compareTo(after) > 0 || after.startsWith(entry)) {
                    collect(open, entry, prefix, after, limit, page);
                }
            } else if (entry.compareTo(after) > 0) {
                open.attributes(root.resolve(entry)).ifPresent(attributes -> page.add(describe(entry, attributes)));
            }
        }
    }

    /** A folder's entry ends in a slash, so that it sorts where the keys inside it do. */
    private List<String> entries(OpenFolder open, String folder, String prefix) throws IOException {
        List<String> entries = new ArrayList<>();
        try (DirectoryStream<Path> paths = open.entries(root.resolve(folder))) {
            for (Path path : paths) {
                String key = folder + path.getFileName();
                if (key.startsWith(prefix) && ArchiveKeys.isKey(key)) {
                    open.attributes(root.resolve(key))
                            .ifPresent(found -> entries.add(found.isDirectory() ? key + "/" : key));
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

    private Optional<byte[]> range(Path file, long offset, int length) throws IOException {
        return read(file, () -> {
            try (SeekableByteChannel channel = Files.newByteChannel(file)) {
                return Channels.newInputStream(channel.position(offset)).readNBytes(length);
            }
        });
    }

    /** An object that is found needs no proof of where. */
    private <T> Optional<T> read(Path file, Step<T> reading) throws IOException {
        for (int attempt = 1; ; attempt++) {
            Optional<T> found = ifPresent(reading);
            if (found.isPresent()
                    || file.equals(root.resolve(ArchiveKeys.MARKER))
                    || inRoot(folder -> folder.attributes(file)).isEmpty()) {
                return found;
            }
            // It has just been written, or the folder has just come back.
            requireMounted(attempt < ATTEMPTS);
        }
    }

    /** Empty if there is no folder yet. */
    private <T> Optional<T> inRoot(Look<T> look) throws IOException {
        try (OpenFolder folder = ifPresent(() -> new OpenFolder(root)).orElse(null)) {
            requireMounted(folder == null ? !wasMarked : isArchive(folder));
            return folder == null ? Optional.empty() : look.in(folder);
        }
    }

    private boolean isArchive(OpenFolder folder) throws IOException {
        return !wasMarked || folder.has(root.resolve(ArchiveKeys.MARKER));
    }

    private void requireMounted(boolean isMounted) throws IOException {
        if (!isMounted) {
            throw new FileSystemException(
                    root.toString(),
                    null,
                    "it has no marker, so it is empty, not mounted or the wrong place; check --archive");
        }
    }

    private static void replace(Path draft, Path file) throws IOException {
        Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    }

    private static void linkIfAbsent(Path draft, Path file) throws IOException {
        try {
            Files.createLink(file, draft);
        } catch (FileAlreadyExistsException e) {
            // The first writer's object stays.
        }
    }

    private static <T> Optional<T> ifPresent(Step<T> read) throws IOException {
        try {
            return Optional.of(read.call());
        } catch (NoSuchFileException e) {
            return Optional.empty();
        }
    }
}
