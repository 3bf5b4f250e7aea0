package tipfleet.cli;

import java.io.BufferedOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tipfleet.protocol.ledger.Hash;
import tipfleet.storage.blockjson.BlockJson;
import tipfleet.storage.store.Archive;

@Command(
        name = "export",
        description = "Print a stored block as it was published, even one that the ledger has abandoned. The fleet may"
                + " be running or stopped.")
final class ExportCommand implements Callable<Integer> {
    @Option(
            names = "--dir",
            required = true,
            paramLabel = "DIR",
            description = "A fleet's folder, or one replica's data folder.")
    private Path directory;

    @Option(
            names = "--chain",
            description = "Print every block from the first one up to HASH, one a line, for `tipfleet publish`.")
    private boolean chain;

    @Parameters(paramLabel = "HASH", description = "The block's hash.")
    private Hash hash;

    @Override
    public Integer call() throws IOException {
        Archive archive = Archive.in(directory);
        // System.out would swallow a failed write, and an export cut short by a full disk would look complete.
        OutputStream out = new BufferedOutputStream(new FileOutputStream(FileDescriptor.out), 1 << 16);
        for (Hash each : chain ? archive.chain(hash) : List.of(hash)) {
            BlockJson.write(archive.block(each), out);
            out.write('\n');
            out.flush();
        }
        return 0;
    }
}
