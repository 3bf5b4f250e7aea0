package tipfleet.lab.chaos;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.ValueLayout;
import java.nio.file.Files;
import java.nio.file.Path;
import tipfleet.lab.record.FaultKind;
import tipfleet.runtime.os.Folders;
import tipfleet.runtime.os.SetupException;

/**
 * Gives each node's data folder a file system of its own, when the schedule needs one. A disk can be filled if it is a
 * tmpfs, which anyone may mount. It can lose power only if it is ext4 on a loop device, which takes root.
 */
final class Volumes {
    private static final String EXT4_SIZE = "6G";
    private static final String TMPFS_SIZE = "size=50%";
    private static final String FILLER = "filler";

    // From linux/ext4.h: stop the file system at once, flushing neither data nor the journal.
    private static final long EXT4_IOC_SHUTDOWN = 0x8004587DL;
    private static final int EXT4_GOING_FLAGS_NOLOGFLUSH = 2;

    private enum Kind {
        FOLDER,
        TMPFS,
        EXT4
    }

    private final Sandbox sandbox;
    private final Kind kind;

    Volumes(Sandbox sandbox, FaultSchedule schedule) {
        this.sandbox = sandbox;
        if (schedule.has(FaultKind.POWER_LOSS)) {
            kind = Kind.EXT4;
        } else {
            kind = schedule.has(FaultKind.FULL_DISK) ? Kind.TMPFS : Kind.FOLDER;
        }
    }

    /** Puts a new volume under the folder, with what the folder holds now. */
    void mount(Path data) throws IOException, InterruptedException {
        Files.createDirectories(data);
        if (kind == Kind.FOLDER) {
            return;
        }
        Path contents = Files.move(data, data.resolveSibling(data.getFileName() + ".moving"));
        Files.createDirectory(data);
        if (kind == Kind.TMPFS) {
            sandbox.change("mount", "-t", "tmpfs", "-o", TMPFS_SIZE, "tmpfs", data);
        } else {
            Tools.run("mkfs.ext4", "-q", "-m", "0", image(data), EXT4_SIZE);
            mountImage(data);
        }
        DiskContents.replace(data, contents);
        Folders.delete(contents);
    }

    /** Leaves no free space. */
    Undo fill(Path data) throws IOException, InterruptedException {
        if (kind == Kind.EXT4) {
            long free = Files.getFileStore(data).getUsableSpace();
            // The node may write meanwhile, and then the disk is full before the filler is.
            Tools.run("sh", "-c", "fallocate -l \"$0\" \"$1\" || true", free, data.resolve(FILLER));
            return () -> Files.deleteIfExists(data.resolve(FILLER));
        }
        // A tmpfs cannot shrink below what it holds, so leave room for what is written meanwhile.
        var store = Files.getFileStore(data);
        long used = store.getTotalSpace() - store.getUnallocatedSpace();
        resize(data, "size=" + (used + (1 << 20)));
        Tools.run("sh", "-c", "cat /dev/zero > \"$0\" || true", data.resolve(FILLER));
        return () -> {
            resize(data, TMPFS_SIZE);
            Files.deleteIfExists(data.resolve(FILLER));
        };
    }

    /** Covers a folder with an empty one that takes no writes. */
    Undo hide(Path folder) throws IOException, InterruptedException {
        sandbox.change("mount", "-t", "tmpfs", "-o", "ro", "tmpfs", folder);
        return () -> sandbox.change("umount", "--lazy", folder);
    }

    /** From now on nothing reaches the disk, and what was not synced is lost. */
    void cutPower(Path data) throws IOException {
        try (Arena arena = Arena.ofConfined();
                DeviceFile root = new DeviceFile(ownVolume(data), DeviceFile.READ_ONLY)) {
            root.control(EXT4_IOC_SHUTDOWN, arena.allocateFrom(ValueLayout.JAVA_INT, EXT4_GOING_FLAGS_NOLOGFLUSH));
        }
    }

    /** On a plain folder, the shutdown would stop the machine's own file system. */
    static Path ownVolume(Path data) throws IOException {
        if (Files.getAttribute(data, "unix:dev").equals(Files.getAttribute(data.resolve(".."), "unix:dev"))) {
            throw new IOException(data + " is not a volume of its own");
        }
        return data;
    }

    /** Mounts the disk afresh, replaying its journal. The node must be dead. */
    void restorePower(Path data) throws IOException, InterruptedException {
        sandbox.change("umount", data);
        mountImage(data);
    }

    /** The present options name an ordinary user by an id that means nothing in the namespace, so they are left out. */
    private void resize(Path data, String size) throws IOException, InterruptedException {
        sandbox.change("mount", "--options-mode", "ignore", "-o", "remount," + size, data);
    }

    private void mountImage(Path data) throws InterruptedException {
        try {
            sandbox.change("mount", "-o", "loop", image(data), data);
        } catch (IOException e) {
            throw new SetupException("power loss needs root and loop devices: " + e.getMessage(), e);
        }
    }

    private static Path image(Path data) {
        return data.resolveSibling(data.getFileName() + ".ext4");
    }
}
