package tipfleet.cli;

import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tipfleet.runtime.os.SetupException;
import tipfleet.storage.archive.ArchiveLocation;

/** Where the fleet's archive is. */
public final class ArchiveOptions {
    @Option(
            names = "--archive",
            paramLabel = "PLACE",
            description = "The fleet's archive: a folder that every node shares.")
    private @Nullable String place;

    public Optional<ArchiveLocation> given() {
        return Optional.ofNullable(place).map(Path::of).map(ArchiveLocation::folder);
    }

    public ArchiveLocation required() {
        return given().orElseThrow(
                        () -> new SetupException("--archive is required, and must be the same on every node"));
    }
}
