package tipfleet.lab.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import tipfleet.runtime.os.Folders;
import tipfleet.runtime.os.SetupException;
import tipfleet.runtime.os.Units;

/** A new folder that is deleted on closing. Nothing else in its parent is touched. */
record Scratch(Path directory) implements AutoCloseable {
    static Scratch create(Path parent, long neededBytes) throws IOException {
        long free = Files.getFileStore(Files.createDirectories(parent)).getUsableSpace();
        if (free < neededBytes) {
            throw new SetupException("this run needs about %s of disk, and %s has %s free; %s"
                    .formatted(
                            Units.formatBytes(neededBytes),
                            parent,
                            Units.formatBytes(free),
                            "give another --dir, or a smaller --duration, --replicas or --block-size"));
        }
        return new Scratch(Files.createTempDirectory(parent, "tipfleet-bench-"));
    }

    @Override
    public void close() throws IOException {
        Folders.delete(directory);
    }
}
