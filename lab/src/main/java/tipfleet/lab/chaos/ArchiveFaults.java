package tipfleet.lab.chaos;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.lab.record.FaultKind;
import tipfleet.lab.record.FaultLogWriter;
import tipfleet.runtime.os.DurableFiles;
import tipfleet.runtime.os.Folders;
import tipfleet.storage.archive.ArchiveKeys;
import tipfleet.storage.archive.FolderStore;
import tipfleet.storage.archive.StoredObject;
import tipfleet.storage.catalog.ArchivedCatalogs;

/** Does one step to the archive. An evicted block has no other copy, so healing gives back what only an operator could. */
final class ArchiveFaults {
    private static final Logger LOG = LoggerFactory.getLogger(ArchiveFaults.class);

    /** How old a backup is when it takes the archive's place. A segment of the usual blocks takes half as long. */
    private static final Duration AGEING = Duration.ofSeconds(15);

    private static final Duration REPAIR_PATIENCE = Duration.ofMinutes(5);
    private static final Duration POLL = Duration.ofMillis(250);
    private static final int DAMAGED_ONE_IN = 5;
    private static final int MOST_DAMAGED = 500;

    private final Testbed testbed;
    private final Volumes volumes;
    private final FaultLogWriter log;
    private final Path archive;

    ArchiveFaults(Testbed testbed, FaultLogWriter log) {
        this.testbed = testbed;
        this.volumes = testbed.volumes();
        this.log = log;
        archive = testbed.fleet().settings().directory().resolve(Step.ARCHIVE);
    }

    void inject(Step step, RandomGenerator random) throws IOException, InterruptedException {
        List<String> name = List.of(Step.ARCHIVE);
        Undo undo = switch (step.kind()) {
            case PAUSE -> volumes.hide(archive);
            case OLD_DISK -> putBackupInPlace();
            case DAMAGE -> damage(random);
            default -> throw new IllegalArgumentException(step.kind() + " is not done to the archive");
        };
        LOG.info("{} {}", step.kind(), name);
        log.began(step.kind(), name);
        Thread.sleep(step.lasts());
        if (step.kind() == FaultKind.PAUSE) {
            log.healing(name);
            undo.run();
        } else {
            // Healing these takes long, and reads of old history may fail until it is done.
            undo.run();
            log.healing(name);
        }
        log.ready(Step.ARCHIVE);
    }

    /** Healing claims the backup with a restore, and supplies the old archive's block files. The fleet must make the rest again, and is waited for. */
    private Undo putBackupInPlace() throws IOException, InterruptedException {
        Path backup = archive.resolveSibling("archive.backup");
        Path lost = archive.resolveSibling("archive.lost");
        Tools.tipfleet("backup", archive, backup);
        Thread.sleep(AGEING);
        Files.move(archive, lost);
        Files.move(backup, archive);
        return () -> {
            Injector.restore(testbed);
            supplyBlocks(lost);
            long sealed = sealedCount(lost);
            for (long deadline = System.nanoTime() + REPAIR_PATIENCE.toNanos(); sealedCount(archive) < sealed; ) {
                if (System.nanoTime() - deadline > 0) {
                    throw new IOException("the fleet has not published its catalog again in " + REPAIR_PATIENCE);
                }
                Thread.sleep(POLL);
            }
            Folders.delete(lost);
        };
    }

    private void supplyBlocks(Path lost) throws IOException {
        try (Stream<Path> all = Files.walk(lost.resolve(ArchiveKeys.BLOCKS))) {
            for (Path file : all.filter(Files::isRegularFile).toList()) {
                Path name = archive.resolve(lost.relativize(file));
                Files.createDirectories(DurableFiles.parent(name));
                try {
                    Files.createLink(name, file);
                } catch (FileAlreadyExistsException e) {
                    // The backup had it, or a replica has uploaded it.
                }
            }
        }
    }

    /** The files stay open, so healing cannot touch one that the fleet has put in the place of a damaged one. */
    private Undo damage(RandomGenerator random) throws IOException, InterruptedException {
        List<StoredObject> objects;
        try (FolderStore store = new FolderStore(archive)) {
            objects = store.listAll("", REPAIR_PATIENCE);
        }
        List<Undo> undos = new ArrayList<>();
        for (StoredObject object : objects) {
            if (random.nextInt(Math.max(DAMAGED_ONE_IN, objects.size() / MOST_DAMAGED)) == 0
                    && object.sizeBytes() > 0
                    && !object.key().equals(ArchiveKeys.MARKER)) {
                undos.add(invert(archive.resolve(object.key()), random.nextLong(object.sizeBytes())));
            }
        }
        return () -> {
            for (Undo undo : undos) {
                undo.run();
            }
        };
    }

    private static Undo invert(Path path, long start) throws IOException {
        FileChannel file;
        try {
            file = FileChannel.open(path, StandardOpenOption.READ, StandardOpenOption.WRITE);
        } catch (NoSuchFileException collected) {
            return Undo.NOTHING;
        }
        DiskContents.invert(file, start);
        return () -> {
            try (file) {
                DiskContents.invert(file, start);
            }
        };
    }

    private static long sealedCount(Path folder) throws IOException {
        try (FolderStore store = new FolderStore(folder)) {
            return new ArchivedCatalogs(store).read().settledCount();
        }
    }
}
