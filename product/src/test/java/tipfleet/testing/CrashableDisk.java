package tipfleet.testing;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;
import tipfleet.runtime.os.Folders;

/**
 * A folder that loses its unsynced writes at a crash, for running the real disk code. Give that code paths under
 * {@link #root}. Every {@code Files} and {@code FileChannel} call on them works on a real folder, while this class notes
 * what has been synced: a file's bytes by {@code force} on the file, and a new, renamed or deleted name by {@code force}
 * on its folder.
 *
 * <pre>
 * CrashableDisk disk = new CrashableDisk(temporaryFolder);
 * disk.losePowerAfter(7);              // optional: the eighth change from now fails, and all later ones
 * ... write under disk.root() ...
 * disk.crash();                        // or crash(random)
 * ... open it again under a fresh disk.root() ...
 * </pre>
 *
 * A sync copies the whole file into memory, so keep files small. {@code Path.toFile} gives the real file, and what is
 * written that way, or through a mapping, counts as unsynced until the file is synced through a path.
 */
public final class CrashableDisk {
    /** A file or folder, whatever names it has. */
    private static final class Inode {
        final boolean folder;
        volatile boolean unreadable;
        byte[] syncedBytes = new byte[0];
        Map<String, Inode> syncedEntries = Map.of();

        Inode(boolean folder) {
            this.folder = folder;
        }
    }

    interface Change<T> {
        T run() throws IOException;
    }

    private final Path real;
    private final Map<Object, Inode> inodes = new HashMap<>();
    private CrashableFileSystem boot;
    private long changesLeft;
    private long changes;
    private boolean powerLost;
    private volatile Duration clockBehind = Duration.ZERO;

    /** What is in the folder already counts as synced. */
    public CrashableDisk(Path folder) throws IOException {
        real = Files.createDirectories(folder).toRealPath();
        restart();
    }

    /** The folder. Paths and channels from before a crash can change nothing after it, like the process that had them. */
    public synchronized Path root() {
        return boot.wrap(real);
    }

    /** Lets that many more changes through (writes, syncs, renames and the like), and fails the rest until a crash. */
    public synchronized void losePowerAfter(long moreChanges) {
        changesLeft = moreChanges;
    }

    /** Every read of that file fails from now on, as at a bad sector. A file that replaces it is sound. */
    public synchronized void makeUnreadable(Path file) throws IOException {
        inode(file.toFile().toPath()).unreadable = true;
    }

    /** Files' times are that much earlier from now on, as on a server with another date. */
    public void setClockBehind(Duration behind) {
        clockBehind = behind;
    }

    Duration clockBehind() {
        return clockBehind;
    }

    /** Whether a change has been refused since the last crash. */
    public synchronized boolean hasLostPower() {
        return powerLost;
    }

    /** How many changes were made since the last crash. */
    public synchronized long changes() {
        return changes;
    }

    /** Drops everything that was not synced. */
    public synchronized void crash() throws IOException {
        crash(null);
    }

    /** Drops some of what was not synced: either all such names or none, and of each file's writes none, all or the later. */
    public synchronized void crash(Random random) throws IOException {
        Map<Inode, Path> present = new HashMap<>();
        for (Path path : everything()) {
            present.put(inode(path), path);
        }
        Map<Path, byte[]> survivors = new TreeMap<>();
        survive(inode(real), real, present, random != null && random.nextBoolean(), random, survivors);
        for (Path entry : list(real)) {
            Folders.delete(entry);
        }
        for (Map.Entry<Path, byte[]> survivor : survivors.entrySet()) {
            if (survivor.getValue() == null) {
                Files.createDirectories(survivor.getKey());
            } else {
                Files.write(survivor.getKey(), survivor.getValue());
            }
        }
        restart();
    }

    synchronized <T> T change(CrashableFileSystem caller, Change<T> change) throws IOException {
        if (!caller.equals(boot)) {
            throw new IOException("this path is from before the crash");
        }
        if (changesLeft == 0) {
            powerLost = true;
            throw new IOException("the disk has lost power");
        }
        changesLeft--;
        changes++;
        return change.run();
    }

    /** The system reuses the numbers of deleted files, so a new one must not inherit what was synced. */
    synchronized void created(Path path) throws IOException {
        inodes.remove(key(path));
    }

    /** What names the file for {@link #synced}, wherever it moves. */
    synchronized Object identify(Path path) throws IOException {
        return inode(path);
    }

    void requireReadable(Object identity) throws IOException {
        if (((Inode) identity).unreadable) {
            throw new IOException("Input/output error");
        }
    }

    synchronized void synced(Object identity, Path lastKnown) throws IOException {
        if (Files.exists(lastKnown) && inode(lastKnown).equals(identity)) {
            noteSynced(lastKnown);
            return;
        }
        for (Path path : everything()) {
            if (inode(path).equals(identity)) {
                noteSynced(path);
            }
        }
    }

    private void restart() throws IOException {
        inodes.clear();
        for (Path path : everything()) {
            noteSynced(path);
        }
        boot = new CrashableFileSystem(this);
        changesLeft = Long.MAX_VALUE;
        changes = 0;
        powerLost = false;
    }

    private void noteSynced(Path path) throws IOException {
        Inode inode = inode(path);
        if (inode.folder) {
            inode.syncedEntries = entries(path);
        } else {
            inode.syncedBytes = Files.readAllBytes(path);
        }
    }

    private void survive(
            Inode inode, Path at, Map<Inode, Path> present, boolean keepNames, Random random, Map<Path, byte[]> into)
            throws IOException {
        Path now = present.get(inode);
        if (inode.folder) {
            into.put(at, null);
            for (var entry : (keepNames ? entries(now) : inode.syncedEntries).entrySet()) {
                survive(entry.getValue(), at.resolve(entry.getKey()), present, keepNames, random, into);
            }
        } else {
            into.put(
                    at,
                    random == null || now == null
                            ? inode.syncedBytes
                            : torn(inode.syncedBytes, Files.readAllBytes(now), random));
        }
    }

    private static byte[] torn(byte[] synced, byte[] written, Random random) {
        int kept = switch (random.nextInt(3)) {
            case 0 -> 0;
            case 1 -> written.length;
            default -> random.nextInt(written.length + 1);
        };
        if (kept == written.length && kept > 0) {
            return written;
        }
        byte[] mixed = Arrays.copyOf(synced, Math.max(synced.length, kept));
        System.arraycopy(written, 0, mixed, 0, kept);
        return mixed;
    }

    private Map<String, Inode> entries(Path folder) throws IOException {
        Map<String, Inode> entries = new TreeMap<>();
        for (Path entry : list(folder)) {
            entries.put(entry.getFileName().toString(), inode(entry));
        }
        return entries;
    }

    private Inode inode(Path path) throws IOException {
        return inodes.computeIfAbsent(key(path), _ -> new Inode(Files.isDirectory(path)));
    }

    private List<Path> everything() throws IOException {
        try (Stream<Path> paths = Files.walk(real)) {
            return paths.toList();
        }
    }

    private static List<Path> list(Path folder) throws IOException {
        try (Stream<Path> paths = Files.list(folder)) {
            return paths.toList();
        }
    }

    private static Object key(Path path) throws IOException {
        return Files.readAttributes(path, BasicFileAttributes.class, NOFOLLOW_LINKS)
                .fileKey();
    }
}
