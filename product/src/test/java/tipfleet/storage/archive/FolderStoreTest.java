package tipfleet.storage.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tipfleet.storage.archive.Archives.TIMEOUT;

import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import tipfleet.testing.CrashableDisk;
import tipfleet.testing.PowerCuts;

class FolderStoreTest extends ObjectStoreContract {
    @Override
    ObjectStore emptyStore() throws IOException {
        return new FolderStore(Files.createDirectory(folder.resolve("archive")));
    }

    @Test
    void readThatHangsEndsAtItsTimeout() throws Exception {
        store.put("other", DIGITS, TIMEOUT);
        Path pipe = folder.resolve("archive/hung");
        assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                .isZero();

        assertThatThrownBy(() -> store.get("hung", Duration.ofMillis(200)))
                .isInstanceOf(ArchiveAwayException.class)
                .hasMessageContaining("no answer in 200 ms");
        assertThat(store.get("other", TIMEOUT)).contains(DIGITS);
        Files.newOutputStream(pipe).close();
    }

    @Test
    void powerCutLeavesAnObjectWholeOrAbsentAndNeverLosesAConfirmedOne() throws Exception {
        PowerCuts.atEveryStep(
                folder,
                _ -> {},
                root -> {
                    try (ObjectStore cut = new FolderStore(root.resolve("archive"))) {
                        cut.put(ArchiveKeys.MARKER, DIGITS, TIMEOUT);
                        cut.put("a/b/key", DIGITS, TIMEOUT);
                    }
                },
                (root, finished) -> {
                    try (ObjectStore left = new FolderStore(root.resolve("archive"))) {
                        Optional<byte[]> found = left.get("a/b/key", TIMEOUT);
                        if (finished || found.isPresent()) {
                            assertThat(found).contains(DIGITS);
                        }
                    }
                });
    }

    @Test
    void aFolderThatIsMovedAwayIsNotMadeAgainByAWriteThatHadAlreadySeenTheMarker() throws IOException {
        Archives.over(store);
        Files.move(folder.resolve("archive"), folder.resolve("lost"));

        assertThatThrownBy(() -> store.put("a/b/key", DIGITS, TIMEOUT)).isInstanceOf(ArchiveAwayException.class);

        assertThat(folder.resolve("archive")).doesNotExist();
    }

    @Test
    void aMissWhileTheFolderWasAwayDoesNotCountOnceItIsBack() throws Exception {
        Path root = folder.resolve("archive");
        Path away = folder.resolve("away");
        Archive archive = Archives.over(afterEachCall(() -> Files.exists(away) ? Files.move(away, root) : root));
        archive.put("key", DIGITS, TIMEOUT);

        for (Callable<Boolean> finds : List.<Callable<Boolean>>of(
                () -> archive.get("key", TIMEOUT).isPresent(),
                () -> archive.get("key", 1, 1, TIMEOUT).isPresent(),
                () -> archive.stat("key", TIMEOUT).isPresent(),
                () -> archive.download("key", folder.resolve("copy"), TIMEOUT),
                () -> !archive.listAll("k", TIMEOUT).isEmpty())) {
            Files.move(root, away);
            assertThatThrownBy(finds::call).hasMessageContaining("not mounted");
            assertThat(finds.call()).isTrue();
        }
    }

    @Test
    void aWriteToTheBareMountPointIsNotConfirmed() {
        Path root = folder.resolve("archive");
        AtomicBoolean unmounts = new AtomicBoolean();
        Archive archive = Archives.over(afterEachCall(() -> {
            if (unmounts.getAndSet(false)) {
                Files.move(root, folder.resolve("away"));
                Files.createDirectory(root);
            }
            return root;
        }));
        unmounts.set(true);

        assertThatThrownBy(() -> archive.put("key", DIGITS, TIMEOUT)).isInstanceOf(ArchiveAwayException.class);
    }

    @Test
    void draftOfAWriterThatDiedIsNeverListedAndGoesAfterAnHour() throws IOException {
        store.put("first", DIGITS, TIMEOUT);
        Path draft = Files.write(folder.resolve("archive/.drafts/left"), DIGITS);
        assertThat(store.listAll("", TIMEOUT)).hasSize(1);

        Files.setLastModifiedTime(draft, FileTime.from(Instant.now().minus(Duration.ofHours(2))));
        try (ObjectStore restarted = new FolderStore(folder.resolve("archive"))) {
            restarted.put("second", DIGITS, TIMEOUT);
        }

        assertThat(draft).doesNotExist();

        Files.setLastModifiedTime(
                Files.createFile(draft), FileTime.from(Instant.now().minus(Duration.ofHours(2))));
        for (int write = 0; write < 256; write++) {
            store.put("later-" + write, DIGITS, TIMEOUT);
        }

        assertThat(draft).as("with no restart").doesNotExist();
    }

    @Test
    void writerWhoseDateIsAheadOfTheFoldersLeavesOthersDraftsAlone() throws IOException {
        store.put("first", DIGITS, TIMEOUT);
        Path draft = Files.write(folder.resolve("archive/.drafts/in-use"), DIGITS);
        CrashableDisk share = new CrashableDisk(folder);
        share.setClockBehind(Duration.ofHours(2));

        try (ObjectStore ahead = new FolderStore(share.root().resolve("archive"))) {
            ahead.put("second", DIGITS, TIMEOUT);
        }

        assertThat(draft).exists();
    }

    @Test
    void aWriteToTheBareMountPointIsNotConfirmedThoughTheFolderIsBackAtOnce() {
        Path root = folder.resolve("archive");
        Path away = folder.resolve("away");
        AtomicBoolean unmounts = new AtomicBoolean();
        Archive archive = Archives.over(afterEachCall(() -> {
            if (unmounts.getAndSet(false)) {
                Files.move(root, away);
                Files.createDirectory(root);
            } else if (Files.exists(away)) {
                Files.move(root, folder.resolve("hidden"));
                Files.move(away, root);
            }
            return root;
        }));
        unmounts.set(true);

        assertThatThrownBy(() -> archive.put("key", DIGITS, TIMEOUT)).hasMessageContaining("not mounted");
    }

    @Test
    void aFolderThatComesAndGoesAllTheTimeGivesNoFalseMissAndConfirmsNoStrayWrite() throws Exception {
        Path real = folder.resolve("archive");
        Path bare = Files.createDirectory(folder.resolve("bare"));
        Path mount = Files.createSymbolicLink(folder.resolve("mount"), real);
        AtomicBoolean done = new AtomicBoolean();
        List<String> wrong = new ArrayList<>();
        try (Archive archive = Archives.over(new FolderStore(mount));
                ExecutorService mounter = Executors.newSingleThreadExecutor()) {
            archive.put("kept/a", DIGITS, TIMEOUT);
            archive.put("kept/b", DIGITS, TIMEOUT);
            Future<?> flapping = mounter.submit(() -> {
                for (Random random = new Random(1); !done.get(); LockSupport.parkNanos(random.nextInt(200_000))) {
                    Path next = Files.createSymbolicLink(folder.resolve("next"), random.nextBoolean() ? real : bare);
                    Files.move(next, mount, StandardCopyOption.ATOMIC_MOVE);
                }
                return mount;
            });
            try {
                for (int round = 0; round < 1_500; round++) {
                    String key = "new-" + round;
                    noteIfFalse(
                            wrong, "read", () -> archive.get("kept/a", TIMEOUT).isPresent());
                    noteIfFalse(
                            wrong,
                            "listing",
                            () -> archive.listAll("kept/", TIMEOUT).size() == 2);
                    noteIfFalse(wrong, "write", () -> {
                        archive.put(key, DIGITS, TIMEOUT);
                        return Files.exists(real.resolve(key));
                    });
                }
            } finally {
                done.set(true);
            }
            flapping.get();
        }

        assertThat(Set.copyOf(wrong)).isEmpty();
        assertThat(store.listAll("new-", TIMEOUT)).isNotEmpty();
    }

    private static void noteIfFalse(List<String> wrong, String call, Callable<Boolean> isRight) throws Exception {
        try {
            if (!isRight.call()) {
                wrong.add(call);
            }
        } catch (ArchiveAwayException e) {
            // That is always a true answer here.
        }
    }

    private ObjectStore afterEachCall(Callable<?> action) {
        return (ObjectStore) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {ObjectStore.class}, (_, method, arguments) -> {
                    try {
                        return method.invoke(store, arguments);
                    } catch (InvocationTargetException e) {
                        throw e.getCause();
                    } finally {
                        action.call();
                    }
                });
    }
}
