package tipfleet.storage.archive;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/**
 * An object store at any path that the program rclone can reach, for backups. Each call runs that program once or twice. Some of its
 * stores write in place, so a small object is written under {@code .drafts} and then moved. A file is not, since moving may mean copying it:
 * whoever reads one must compare its size.
 */
public final class RcloneStore implements ObjectStore {
    /** As rclone has it, a colon before any slash ends the name of a remote. */
    private static final Pattern REMOTE = Pattern.compile("[^/]*:.*");

    private static final Set<Integer> NOT_FOUND = Set.of(3, 4);

    /** Starting the program and opening the remote come on top of the time that a caller allows the store. */
    private static final Duration START = Duration.ofMinutes(1);

    /** A listing is one call however long it is. */
    private static final Duration LISTING = Duration.ofHours(1);

    @JsonIgnoreProperties(ignoreUnknown = true)
    private record Entry(
            @JsonProperty("Path") String path,
            @JsonProperty("Size") long size,
            @JsonProperty("ModTime") OffsetDateTime modified,
            @JsonProperty("IsDir") boolean isFolder) {
        StoredObject as(String key) {
            return new StoredObject(key, size, Instant.from(modified));
        }
    }

    private final String root;
    private final Path scratch;
    private final TimedCalls calls;

    /** @param scratch a folder for what the program reads, and for its errors */
    public RcloneStore(String path, Path scratch) {
        root = path.endsWith("/") || path.endsWith(":") ? path : path + "/";
        this.scratch = scratch;
        calls = new TimedCalls(root);
    }

    public static boolean isRemote(String path) {
        return REMOTE.matcher(path).matches();
    }

    @Override
    public void put(String key, byte[] content, Duration timeout) throws ArchiveAwayException {
        String target = path(key);
        String draft = root + ".drafts/" + UUID.randomUUID();
        write(run(content, timeout, "rcat", "--", draft), key);
        write(run(timeout, "moveto", "--ignore-times", "--", draft, target), key);
    }

    @Override
    public void put(String key, Path file, Checksum checksum, Duration timeout) throws ArchiveAwayException {
        try {
            if (!Checksum.of(file).equals(checksum)) {
                throw new IOException("the bytes do not match their checksum");
            }
        } catch (IOException e) {
            throw ArchiveAwayException.of("write " + key, root, e.toString(), e);
        }
        write(
                run(
                        timeout,
                        "copyto",
                        "--ignore-times",
                        "--",
                        file.toAbsolutePath().toString(),
                        path(key)),
                key);
    }

    @Override
    public void putIfAbsent(String key, byte[] content, Duration timeout) throws ArchiveAwayException {
        if (stat(key, timeout).isEmpty()) {
            put(key, content, timeout);
        }
    }

    @Override
    public Optional<byte[]> get(String key, Duration timeout) throws ArchiveAwayException {
        return read(key, timeout, "cat", "--", path(key));
    }

    @Override
    public Optional<byte[]> get(String key, long offset, int length, Duration timeout) throws ArchiveAwayException {
        return read(key, timeout, "cat", "--offset=" + offset, "--count=" + length, "--", path(key));
    }

    @Override
    public boolean download(String key, Path target, Duration timeout) throws IOException {
        // Written here and not by the program, so that a full local disk is not taken for a failure of the store.
        return calls.download(
                key,
                target,
                timeout.plus(START).multipliedBy(2),
                out -> run(new byte[0], out, timeout, "cat", "--", path(key))
                        && (Files.size(target) > 0 || stat(key, timeout).isPresent()));
    }

    @Override
    public Optional<StoredObject> stat(String key, Duration timeout) throws ArchiveAwayException {
        return run(timeout, "lsjson", "--stat", "--no-mimetype", "--use-server-modtime", "--", path(key))
                .map(json -> JsonMapper.shared().readValue(json, Entry.class))
                .filter(entry -> !entry.isFolder())
                .map(entry -> entry.as(key));
    }

    @Override
    public List<StoredObject> list(String prefix, @Nullable String afterKey, int limit, Duration timeout)
            throws ArchiveAwayException {
        return listAll(prefix, timeout).stream()
                .filter(object -> afterKey == null || object.key().compareTo(afterKey) > 0)
                .limit(limit)
                .toList();
    }

    @Override
    public List<StoredObject> listAll(String prefix, Duration timeout) throws ArchiveAwayException {
        String folder = prefix.substring(0, prefix.lastIndexOf('/') + 1);
        return run(
                        LISTING,
                        "lsjson",
                        "-R",
                        "--files-only",
                        "--no-mimetype",
                        "--use-server-modtime",
                        "--",
                        root + folder)
                .stream()
                .flatMap(json -> Stream.of(JsonMapper.shared().readValue(json, Entry[].class)))
                .map(entry -> entry.as(folder + entry.path()))
                .filter(object -> object.key().startsWith(prefix) && ArchiveKeys.isKey(object.key()))
                .sorted(Comparator.comparing(StoredObject::key))
                .toList();
    }

    @Override
    public void delete(String key, Duration timeout) throws ArchiveAwayException {
        if (stat(key, timeout).isPresent()) {
            run(timeout, "deletefile", "--", path(key));
        }
    }

    @Override
    public void close() {
        calls.close();
    }

    @Override
    public String toString() {
        return root;
    }

    private String path(String key) {
        return root + ArchiveKeys.checked(key);
    }

    /** In a bucket, a missing object reads as an empty folder. */
    private Optional<byte[]> read(String key, Duration timeout, String... words) throws ArchiveAwayException {
        Optional<byte[]> content = run(timeout, words);
        return content.isPresent()
                        && content.get().length == 0
                        && stat(key, timeout).isEmpty()
                ? Optional.empty()
                : content;
    }

    private void write(Optional<byte[]> result, String key) throws ArchiveAwayException {
        if (result.isEmpty()) {
            throw new ArchiveAwayException("cannot write " + key + " in " + root + ": rclone finds no such place");
        }
    }

    private Optional<byte[]> run(Duration timeout, String... words) throws ArchiveAwayException {
        return run(new byte[0], timeout, words);
    }

    /** What it printed, or nothing if it found no such file or folder. */
    private Optional<byte[]> run(byte[] input, Duration timeout, String... words) throws ArchiveAwayException {
        ByteArrayOutputStream printed = new ByteArrayOutputStream();
        return run(input, printed, timeout, words) ? Optional.of(printed.toByteArray()) : Optional.empty();
    }

    /** Returns false if it found no such file or folder. An unchecked failure of the stream is passed on as it is. */
    private boolean run(byte[] input, OutputStream printed, Duration timeout, String... words)
            throws ArchiveAwayException {
        List<String> command = new ArrayList<>(List.of("rclone"));
        command.addAll(List.of(words));
        String name = UUID.randomUUID().toString();
        Path in = scratch.resolve(name + ".in");
        Path errors = scratch.resolve(name + ".errors");
        try {
            Process process = new ProcessBuilder(command)
                    .redirectInput(Files.write(in, input).toFile())
                    .redirectError(errors.toFile())
                    .start();
            FutureTask<Long> out =
                    new FutureTask<>(() -> process.getInputStream().transferTo(printed));
            Thread.ofPlatform().daemon().start(out);
            try {
                Deadline deadline = Deadline.after(timeout.plus(START));
                out.get(deadline.left().toNanos(), TimeUnit.NANOSECONDS);
                if (!process.waitFor(deadline.left())) {
                    throw new TimeoutException();
                } else if (process.exitValue() != 0 && !NOT_FOUND.contains(process.exitValue())) {
                    throw new IOException(Files.readString(errors).strip());
                }
                return process.exitValue() == 0;
            } finally {
                process.destroy();
                for (Path file : List.of(in, errors)) {
                    Files.deleteIfExists(file);
                }
            }
        } catch (TimeoutException e) {
            throw ArchiveAwayException.of("run rclone " + words[0], root, "it did not end in time", e);
        } catch (IOException | ExecutionException e) {
            if (e.getCause() instanceof UncheckedIOException local) {
                throw local;
            }
            throw ArchiveAwayException.of("run rclone " + words[0], root, String.valueOf(e.getMessage()), e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw ArchiveAwayException.of("run rclone " + words[0], root, "the caller was interrupted", e);
        }
    }
}
