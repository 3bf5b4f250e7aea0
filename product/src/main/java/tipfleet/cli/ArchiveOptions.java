package tipfleet.cli;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tipfleet.runtime.control.FleetFile;
import tipfleet.runtime.os.SetupException;
import tipfleet.storage.archive.ArchiveLocation;

/** Where the fleet's archive is. */
public final class ArchiveOptions {
    private static final String INSIDE = "archive";

    @Option(
            names = "--archive",
            paramLabel = "PLACE",
            description = "The fleet's archive: s3://BUCKET/PREFIX, or a folder that every node shares.")
    private @Nullable String place;

    @Mixin
    private BucketOptions bucket;

    public Optional<ArchiveLocation> given() {
        if (place == null || place.isBlank()) {
            return Optional.empty();
        }
        // Anything that looks like a URL, so that a mistyped one does not become a folder's name.
        return Optional.of(place.contains(":/") ? bucket.locate(place) : ArchiveLocation.folder(Path.of(place)));
    }

    public ArchiveLocation required() {
        return given().orElseThrow(
                        () -> new SetupException("--archive is required, and must be the same on every node"));
    }

    /** The archive that a local fleet's nodes were given, or else the one in its folder. */
    static Optional<ArchiveLocation> ofFleet(Path directory) {
        Optional<ArchiveLocation> inside = Optional.of(directory.resolve(INSIDE))
                .filter(Files::isDirectory)
                .map(ArchiveLocation::folder);
        if (Files.notExists(directory.resolve(FleetFile.NAME))) {
            return inside;
        }
        FleetFile.Node node = FleetFile.read(directory).nodes().getFirst();
        ArchiveOptions options = new ArchiveOptions();
        new CommandLine(options)
                .setUnmatchedArgumentsAllowed(true)
                .parseArgs(node.command().toArray(String[]::new));
        // The folder may have been moved or copied since its nodes ran.
        ArchiveLocation insideThen = ArchiveLocation.folder(Path.of(node.data()).resolveSibling(INSIDE));
        return options.given().filter(given -> !given.equals(insideThen)).or(() -> inside);
    }
}
