package tipfleet.lab.promises;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Predicate;
import tipfleet.lab.fleet.S3Server;
import tipfleet.storage.archive.ArchiveAwayException;
import tipfleet.storage.archive.ArchiveKeys;
import tipfleet.storage.archive.ArchiveLocation;
import tipfleet.storage.archive.FolderStore;
import tipfleet.storage.archive.ForwardingStore;
import tipfleet.storage.archive.ObjectStore;
import tipfleet.storage.archive.StoredObject;
import tipfleet.storage.catalog.ArchivedCatalogs;

/** A bucket in a folder, which can kill a command at one of its writes, and go back to a backup. */
final class FaultyBucket extends ForwardingStore {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    private final Path folder;
    private final S3Server server;
    private final ArchiveLocation location;
    private volatile Predicate<String> losesWrite = _ -> false;

    FaultyBucket(Path folder) throws IOException {
        super(new FolderStore(folder.resolve("objects")));
        this.folder = Files.createDirectories(folder);
        server = new S3Server(this, () -> "", new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        location = server.location(folder);
    }

    S3Server server() {
        return server;
    }

    ArchiveLocation location() {
        return location;
    }

    ProcessBuilder backupTo(FaultyBucket copy) {
        String bucket = "s3://" + S3Server.BUCKET;
        return Launcher.command(
                "backup",
                bucket,
                bucket,
                "--archive-endpoint=" + server.url(),
                "--archive-region=us-east-1",
                "--archive-credentials=" + folder.resolve("keys"),
                "--copy-endpoint=" + copy.server.url());
    }

    /** Runs the command until it ends, or until anybody writes a key that passes the test. That write is lost. */
    void killAtWrite(ProcessBuilder command, Predicate<String> isFatal) throws IOException, InterruptedException {
        Process process = command.redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(
                        folder.resolve("killed.log").toFile()))
                .start();
        losesWrite = key -> process.isAlive()
                && isFatal.test(key)
                && !process.destroyForcibly().onExit().join().isAlive();
        process.waitFor();
    }

    /** Under a running fleet. A restore claims it, and the blocks are supplied from the old archive. The fleet must make the rest again, and is waited for. */
    void putBack(FaultyBucket backup, UpFleet fleet) throws IOException {
        try (ObjectStore lost = new FolderStore(replaceWith(backup))) {
            UpFleet.eventually(() -> fleet.run("restore", "--force").out(), out -> out.contains("Restored"));
            copyAll(lost, ArchiveKeys.BLOCKS, store);
            long lowest = new ArchivedCatalogs(lost).read().lowestHeight();
            UpFleet.eventually(() -> new ArchivedCatalogs(store).read().lowestHeight(), now -> now == lowest);
        }
    }

    /** Returns the folder that has the old objects. */
    Path replaceWith(FaultyBucket backup) throws IOException {
        Path next = Files.createTempDirectory(folder, "next");
        try (ObjectStore copy = new FolderStore(next)) {
            copyAll(backup, "", copy);
        }
        Path lost = Files.move(folder.resolve("objects"), next.resolveSibling(next.getFileName() + "-lost"));
        Files.move(next, folder.resolve("objects"));
        return lost;
    }

    @Override
    public void put(String key, byte[] content, Duration timeout) throws ArchiveAwayException {
        if (losesWrite.test(key)) {
            throw new ArchiveAwayException("the write was lost");
        }
        store.put(key, content, timeout);
    }

    @Override
    public void close() {
        server.close();
        store.close();
    }

    private static void copyAll(ObjectStore from, String prefix, ObjectStore to) throws IOException {
        for (StoredObject object : from.listAll(prefix, TIMEOUT)) {
            to.putIfAbsent(object.key(), from.get(object.key(), TIMEOUT).orElseThrow(), TIMEOUT);
        }
    }
}
