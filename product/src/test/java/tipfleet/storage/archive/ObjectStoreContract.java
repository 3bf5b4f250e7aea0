package tipfleet.storage.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tipfleet.storage.archive.Archives.TIMEOUT;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.runtime.os.CurrentClient;
import tipfleet.runtime.os.Parallel;

/** What every object store must do. */
abstract class ObjectStoreContract {
    static final byte[] DIGITS = "0123456789".getBytes(UTF_8);

    @TempDir
    Path folder;

    ObjectStore store;

    abstract ObjectStore emptyStore() throws IOException;

    @BeforeEach
    void open() throws IOException {
        store = emptyStore();
    }

    @AfterEach
    void close() {
        store.close();
    }

    @Test
    void whatWasNeverWrittenOrWasDeletedIsAbsent() throws IOException {
        store.put("a/gone", DIGITS, TIMEOUT);
        store.delete("a/gone", TIMEOUT);
        store.delete("a/never", TIMEOUT);

        for (String key : List.of("a/gone", "b/never")) {
            assertThat(store.get(key, TIMEOUT)).isEmpty();
            assertThat(store.get(key, 0, 1, TIMEOUT)).isEmpty();
            assertThat(store.stat(key, TIMEOUT)).isEmpty();
            assertThat(store.download(key, folder.resolve("copy"), TIMEOUT)).isFalse();
            assertThat(folder.resolve("copy")).doesNotExist();
        }
        assertThat(store.listAll("", TIMEOUT)).isEmpty();
    }

    @Test
    void rangeIsCutShortOnlyByTheEnd() throws IOException {
        store.put("digits", DIGITS, TIMEOUT);

        assertThat(store.get("digits", 2, 3, TIMEOUT)).contains("234".getBytes(UTF_8));
        assertThat(store.get("digits", 8, 5, TIMEOUT)).contains("89".getBytes(UTF_8));
        assertThat(store.get("digits", 10, 5, TIMEOUT)).contains(new byte[0]);
        assertThat(store.get("digits", 3, 0, TIMEOUT)).contains(new byte[0]);
    }

    @Test
    void queryReadsGiveWhatRangedGetsDo() throws IOException {
        store.put("digits", DIGITS, TIMEOUT);

        assertThat(read(store, "digits", 2, 3)).contains("234".getBytes(UTF_8));
        assertThat(read(store, "digits", 8, 5)).contains("89".getBytes(UTF_8));
        assertThat(read(store, "digits", 10, 5)).contains(new byte[0]);
        assertThat(read(store, "digits", 3, 0)).contains(new byte[0]);
        assertThat(read(store, "absent", 0, 1)).isEmpty();
    }

    @Test
    void queryReadThatMissesWithoutTheMarkerIsAway() throws IOException {
        Archive archive = Archives.over(store);
        assertThat(read(archive, "absent", 0, 1)).isEmpty();

        store.delete(ArchiveKeys.MARKER, TIMEOUT);

        assertThatThrownBy(() -> read(archive, "absent", 0, 1)).isInstanceOf(ArchiveAwayException.class);
    }

    static Optional<byte[]> read(ObjectStore from, String key, long offset, int length) throws IOException {
        return Parallel.await(from.read(new RangeRead(
                key,
                offset,
                length,
                CurrentClient.get(),
                Deadline.after(TIMEOUT).nanos())));
    }

    @Test
    void fileComesBackWhole() throws IOException {
        byte[] content = new byte[3_000_001];
        new Random(1).nextBytes(content);
        Path file = Files.write(folder.resolve("file"), content);

        store.put("a/b/c", file, Checksum.of(file), TIMEOUT);

        assertThat(store.stat("a/b/c", TIMEOUT).orElseThrow().sizeBytes()).isEqualTo(content.length);
        assertThat(store.get("a/b/c", TIMEOUT)).contains(content);
        assertThat(store.download("a/b/c", folder.resolve("copy"), TIMEOUT)).isTrue();
        assertThat(folder.resolve("copy")).hasBinaryContent(content);
    }

    @Test
    void fileThatDoesNotMatchItsChecksumIsNotKept() throws IOException {
        Path file = Files.writeString(folder.resolve("file"), "0123456780");

        assertThatThrownBy(() -> store.put("key", file, Checksum.of(DIGITS), TIMEOUT))
                .isInstanceOf(ArchiveAwayException.class);
        assertThat(store.stat("key", TIMEOUT)).isEmpty();
    }

    @Test
    void putReplacesAndPutIfAbsentDoesNot() throws IOException {
        store.putIfAbsent("key", DIGITS, TIMEOUT);
        store.putIfAbsent("key", new byte[1], TIMEOUT);
        assertThat(store.get("key", TIMEOUT)).contains(DIGITS);

        store.put("key", new byte[0], TIMEOUT);
        assertThat(store.get("key", TIMEOUT)).contains(new byte[0]);
    }

    @Test
    void pagesOfAnySizeListTheKeysInOrder() throws IOException {
        List<String> keys = List.of("a-1", "a.1", "a/1", "a/2-x", "a/2/x", "a/2/y", "a/3", "a0", "b/1");
        for (String key : keys.reversed()) {
            store.put(key, DIGITS, TIMEOUT);
        }

        for (String prefix : List.of("", "a", "a/", "a/2", "c/")) {
            for (int limit = 1; limit <= 4; limit++) {
                List<String> listed = new ArrayList<>();
                List<StoredObject> page;
                do {
                    page = store.list(prefix, listed.isEmpty() ? null : listed.getLast(), limit, TIMEOUT);
                    page.forEach(object -> listed.add(object.key()));
                } while (page.size() == limit);
                assertThat(listed)
                        .isEqualTo(keys.stream()
                                .filter(key -> key.startsWith(prefix))
                                .toList());
            }
        }
    }

    @Test
    void keyCannotLeaveTheStore() {
        assertThatThrownBy(() -> store.put("../outside", DIGITS, TIMEOUT)).isInstanceOf(IllegalArgumentException.class);
    }
}
