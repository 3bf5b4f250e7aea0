package tipfleet.lab.cli;

import java.nio.file.Path;
import picocli.CommandLine.Option;

/** Where a benchmark runs its fleet. */
final class ScratchFolder {
    @Option(
            names = "--dir",
            paramLabel = "DIR",
            defaultValue = "${sys:java.io.tmpdir}",
            description = "Where to make the fleet's folder, which is deleted afterwards.")
    Path path;
}
