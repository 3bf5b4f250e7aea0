package tipfleet.cli;

import java.io.BufferedOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tipfleet.protocol.ledger.Hash;
import tipfleet.runtime.control.FleetFile;
import tipfleet.runtime.os.SetupException;
import tipfleet.storage.archive.ArchiveLocation;
import tipfleet.storage.archive.ObjectStore;
import tipfleet.storage.blockjson.BlockJson;
import tipfleet.storage.store.BlockExport;

@Command(
        name = "export",
        description = "Print a stored block as it was published, even one that the ledger has abandoned. The fleet may"
                + " be running or stopped.")
final class ExportCommand implements Callable<Integer> {
    @Option(names = "--dir", paramLabel = "DIR", description = "A fleet's folder, or one replica's data folder.")
    private @Nullable Path directory;

    @Mixin
    private ArchiveOptions archive;

    @Option(
            names = "--chain",
            description = "Print every block from the first one up to HASH, one a line, for `tipfleet publish`.")
    private boolean chain;

    @Parameters(paramLabel = "HASH", description = "The block's hash.")
    private Hash hash;

    @Override
    public Integer call() throws IOException {
        Optional<ArchiveLocation> location = archive.given().or(this::archiveOfFleet);
        if (directory == null && location.isEmpty()) {
            throw new SetupException("give --dir, --archive or both");
        }
        try (ObjectStore objects = location.map(ArchiveLocation::open).orElse(null)) {
            print(BlockExport.from(directory, objects));
        }
        return 0;
    }

    private void print(BlockExport blocks) throws IOException {
        // System.out would swallow a failed write, and an export cut short by a full disk would look complete.
        OutputStream out = new BufferedOutputStream(new FileOutputStream(FileDescriptor.out), 1 << 16);
        for (Hash each : chain ? blocks.chain(hash) : List.of(hash)) {
            BlockJson.write(blocks.block(each), out);
            out.write('\n');
            out.flush();
        }
    }

    /** The archive that a local fleet's nodes were given, or else the one in its folder. */
    private Optional<ArchiveLocation> archiveOfFleet() {
        if (directory == null) {
            return Optional.empty();
        }
        Path inside = directory.resolve("archive");
        if (Files.isDirectory(inside) || Files.notExists(directory.resolve(FleetFile.NAME))) {
            return Optional.of(inside).filter(Files::isDirectory).map(ArchiveLocation::folder);
        }
        ArchiveOptions options = new ArchiveOptions();
        new CommandLine(options)
                .setUnmatchedArgumentsAllowed(true)
                .parseArgs(
                        FleetFile.read(directory).nodes().getFirst().command().toArray(String[]::new));
        return options.given();
    }
}
