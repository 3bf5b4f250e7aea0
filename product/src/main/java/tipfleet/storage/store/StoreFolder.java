package tipfleet.storage.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.ledger.Hash;
import tipfleet.runtime.os.DurableFiles;
import tipfleet.runtime.os.Folders;
import tipfleet.runtime.os.Units;

/**
 * Where a store keeps things.
 *
 * <pre>
 * blocks/XX/HASH.block            every stored block; XX is the hash's last byte
 * unsettled/HASH.DIGEST.SIZE      an empty marker for each block that is not in the base, so a start lists only these
 * missing/HASH                    the record of an abandoned block that settled before its file arrived
 * kept/HASH.block                 a second name for a served block that the coordinator may have forgotten
 * settled.log
 * base/                           RocksDB; it can be rebuilt from the log and the block files
 * staging/                        unfinished files; emptied at each start
 * </pre>
 */
record StoreFolder(Path root) {
    static StoreFolder in(Path dataFolder) {
        return new StoreFolder(dataFolder.resolve("store"));
    }

    void prepare() throws IOException {
        DurableFiles.createDirectories(markers());
        DurableFiles.createDirectories(missing());
        DurableFiles.createDirectories(staging());
        for (Path unfinished : list(staging())) {
            Folders.delete(unfinished);
        }
    }

    Path blocks() {
        return root.resolve("blocks");
    }

    Path blockFolder(Hash hash) {
        return blocks().resolve(HexFormat.of().toHexDigits((byte) hash.w3()));
    }

    Path block(Hash hash) {
        return blockFolder(hash).resolve(hash + ".block");
    }

    Path markers() {
        return root.resolve("unsettled");
    }

    Path marker(BlockInfo block) {
        return markers().resolve(Marker.of(block).toString());
    }

    Path missing() {
        return root.resolve("missing");
    }

    Path missing(Hash hash) {
        return missing().resolve(hash.toString());
    }

    Path kept() {
        return root.resolve("kept");
    }

    Path kept(Hash hash) {
        return kept().resolve(hash + ".block");
    }

    Path log() {
        return root.resolve("settled.log");
    }

    Path base() {
        return root.resolve("base");
    }

    Path staging() {
        return root.resolve("staging");
    }

    Path staged(BlockInfo block) {
        return staging().resolve(Marker.of(block).toString());
    }

    void requireRoom(long bytes) throws IOException {
        long free = root.toFile().getUsableSpace();
        if (free < bytes) {
            throw new DiskFullException(
                    "%s has %s free and needs %s".formatted(root, Units.formatBytes(free), Units.formatBytes(bytes)),
                    null);
        }
    }

    static List<Path> list(Path folder) throws IOException {
        try (Stream<Path> entries = Files.list(folder)) {
            return entries.sorted().toList();
        }
    }
}
