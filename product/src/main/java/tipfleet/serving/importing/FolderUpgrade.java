package tipfleet.serving.importing;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.Chain;
import tipfleet.runtime.net.FleetIdentity;
import tipfleet.runtime.os.FleetId;
import tipfleet.storage.archive.Archive;
import tipfleet.storage.archive.ArchivedBlocks;
import tipfleet.storage.archive.ObjectStore;
import tipfleet.storage.catalog.ArchivedLog;

/**
 * Lets a replica's folder from 0.4.0 take a fleet's id, but only if its settled blocks are on that fleet's chain.
 *
 * <p>They are all ancestors of the root of the chain that the folder stored last, so that one block decides. Say it is
 * block 100. If the fleet's root is 103, the folder's chain must have that very block above its own root. If the fleet's
 * is 98, the fleet's chain must have this 100. If the fleet has long gone on, its archive or its settled log must have this 100.
 */
public final class FolderUpgrade {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    /** Reads the chain in an archive's newest record, which is null if it has none. */
    public interface Records {
        @Nullable
        Chain newestChain(ObjectStore archive) throws IOException;
    }

    private FolderUpgrade() {}

    /** Call it once the replica has started. It does nothing unless the folder is of 0.4.0. */
    public static void start(FleetIdentity identity, Path data, Archive archive, Records records) throws IOException {
        if (identity.isUpgrading()) {
            Chain own = ChainFile.storedIn(data);
            identity.findInBackground(Duration.ZERO, () -> provenFleet(own, archive, records));
        }
    }

    static FleetId provenFleet(Chain own, Archive unchecked, Records records) throws IOException {
        FleetId fleet = unchecked
                .marker(TIMEOUT)
                .orElseThrow(() -> new IOException("no coordinator has marked the archive " + unchecked + " yet"));
        Chain.Root root = own.root();
        if (root == null) {
            return fleet;
        }
        Archive archive = unchecked.of(fleet);
        Chain theirs = records.newestChain(archive);
        Chain.Root theirRoot = theirs == null ? null : theirs.root();
        if (theirs == null || theirRoot == null) {
            throw new IOException(
                    "this folder is of 0.4.0, and fleet " + fleet + " has recorded no chain to compare it with yet");
        }
        if (theirRoot.hash().equals(root.hash())
                || own.find(theirRoot.hash()) != null
                || theirs.find(root.hash()) != null
                || !new ArchivedBlocks(archive).versions(root.hash(), TIMEOUT).isEmpty()
                || new ArchivedLog(archive, theirs).find(root.hash()) != null) {
            return fleet;
        }
        throw new IOException(
                ("this folder is of 0.4.0, and its final block %d, %s, is not known to be on the chain of fleet"
                                + " %s. If it is of another fleet, start this replica on an empty folder")
                        .formatted(root.height(), root.hash(), fleet));
    }
}
