package tipfleet.cli;

import java.io.BufferedOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tipfleet.bulk.ExportMarks;
import tipfleet.bulk.MarksFrame;
import tipfleet.coordinator.node.ArchiveRecords;
import tipfleet.ingest.publish.BranchBody;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.Hash;
import tipfleet.runtime.os.Parallel;
import tipfleet.runtime.os.SetupException;
import tipfleet.serving.importing.ChainFile;
import tipfleet.storage.archive.ArchiveLocation;
import tipfleet.storage.archive.ObjectStore;
import tipfleet.storage.blockjson.BlockJson;
import tipfleet.storage.blockjson.StateMarks;
import tipfleet.storage.run.HeightRange;
import tipfleet.storage.store.BlockExport;

@Command(
        name = "export",
        description = "Print a stored block as it was published, even one that the ledger has abandoned. The fleet may"
                + " be running or stopped.")
final class ExportCommand implements Callable<Integer> {
    private static final Logger LOG = LoggerFactory.getLogger(ExportCommand.class);

    @Option(names = "--dir", paramLabel = "DIR", description = "A fleet's folder, or one replica's data folder.")
    private @Nullable Path directory;

    @Mixin
    private ArchiveOptions archive;

    @Option(
            names = "--chain",
            description =
                    "Print every block from the first one up to HASH, one a line, for `tipfleet import` or `publish`.")
    private boolean chain;

    @Option(
            names = "--binary",
            description = "Print each block in the binary form, after its length, for `tipfleet import`.")
    private boolean binary;

    @Option(
            names = "--from",
            paramLabel = "HEIGHT",
            description = "As --chain, but begin with the block at this height.")
    private @Nullable Long from;

    @Option(names = "--to", paramLabel = "HEIGHT", description = "As --chain, but end with the block at this height.")
    private @Nullable Long to;

    @Parameters(
            arity = "0..1",
            paramLabel = "HASH",
            description = "The block's hash. For a chain it is the last recorded tip by default.")
    private @Nullable Hash hash;

    @Override
    public Integer call() throws IOException {
        Optional<ArchiveLocation> location =
                archive.given().or(() -> Optional.ofNullable(directory).flatMap(ArchiveOptions::ofFleet));
        if (directory == null && location.isEmpty()) {
            throw new SetupException("give --dir, --archive or both");
        }
        chain |= from != null || to != null;
        if (!chain && hash == null) {
            throw new SetupException("give a block's HASH, or --chain, --from or --to");
        }
        try (ObjectStore objects = location.map(ArchiveLocation::open).orElse(null)) {
            Chain known = newestChain(objects);
            if (chain && known.tip() == null) {
                throw new IOException(
                        "--chain needs a record of the tip, which says from which block the state is whole."
                                + " Give --dir with a replica's folder, or delete the archive's newest record if it is damaged");
            }
            print(BlockExport.from(directory, objects, known), known);
        }
        return 0;
    }

    private void print(BlockExport blocks, Chain known) throws IOException {
        // System.out would swallow a failed write, and an export cut short by a full disk would look complete.
        OutputStream out = new BufferedOutputStream(new FileOutputStream(FileDescriptor.out), 1 << 16);
        Hash last = hash != null
                ? hash
                : Objects.requireNonNull(known.tip()).block().hash();
        if (!chain) {
            print(blocks.block(last), StateMarks.NONE, out);
            return;
        }
        ExportMarks marks = new ExportMarks(known);
        Parallel.Action<BlockExport.Wanted> printing = each -> {
            Block block = blocks.block(each);
            print(block, marks.next(block.height()), out);
        };
        if (from == null && to == null) {
            blocks.chain(last, printing);
            return;
        }
        HeightRange all = blocks.heights(last);
        long lowest = Objects.requireNonNullElse(from, all.first());
        long highest = Objects.requireNonNullElse(to, all.last());
        if (lowest < all.first() || lowest > highest || highest > all.last()) {
            throw new SetupException("the chain has the heights " + all.first() + " to " + all.last()
                    + ", and --from and --to must be among them and in order");
        }
        var _ = marks.next(all.first());
        blocks.chain(last, lowest, highest, printing);
    }

    private void print(Block block, StateMarks marks, OutputStream out) throws IOException {
        if (binary) {
            out.write(MarksFrame.of(marks));
            out.write(BranchBody.frame(block));
        } else {
            BlockJson.write(new BlockJson.Exported(block, marks, null), out);
            out.write('\n');
        }
        out.flush();
    }

    /** That of the archive's newest record, or if that has no tip, the newest in a replica's folder. */
    private Chain newestChain(@Nullable ObjectStore objects) throws IOException {
        Chain newest = Chain.EMPTY;
        try {
            Chain recorded = objects == null ? null : ArchiveRecords.newestChain(objects);
            if (recorded != null && recorded.tip() != null) {
                return recorded;
            }
            newest = recorded == null ? newest : recorded;
        } catch (IOException e) {
            LOG.warn("going on without the archive's record of the tip: {}", e.getMessage());
        }
        for (Path data : BlockExport.replicaFolders(directory)) {
            Chain stored = ChainFile.storedIn(data);
            newest = stored.version() > newest.version() ? stored : newest;
        }
        return newest;
    }
}
