package tipfleet.coordinator.raft;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import tipfleet.runtime.os.DurableFiles;
import tipfleet.runtime.os.FileIdentity;

/** An empty file beside a log, which is never changed. The log records its identity, so a copy of the two does not match. */
record Seal(Path path) {
    private static final String SUFFIX = ".seal";

    /** Its name is durable once the folder has been synced. */
    static Seal create(Path log) throws IOException {
        Path path = Files.createTempFile(log.getParent(), log.getFileName() + ".", SUFFIX);
        DurableFiles.sync(path);
        return new Seal(path);
    }

    static List<Seal> beside(Path log) throws IOException {
        List<Seal> seals = new ArrayList<>();
        try (DirectoryStream<Path> paths = Files.newDirectoryStream(log.getParent(), "*" + SUFFIX)) {
            paths.forEach(path -> seals.add(new Seal(path)));
        }
        return seals;
    }

    String identity() throws IOException {
        return FileIdentity.of(path);
    }
}
