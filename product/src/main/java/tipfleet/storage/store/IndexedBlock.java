package tipfleet.storage.store;

import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.storage.blockfile.BlockEvents;
import tipfleet.storage.blockfile.BlockFile;
import tipfleet.storage.blockfile.BlockIndex;
import tipfleet.storage.blockfile.FilterTable;
import tipfleet.storage.run.ReferenceCount;

/**
 * A block of the window, which is searched through its own index. Only the holder of a reference may read
 * that: see {@link IndexArenas}.
 *
 * @param hasMember whether it has an {@code ethereum} member, without which it has only published transfers
 * @param events null if its file is of a format before 3
 */
record IndexedBlock(
        BlockFile file,
        BlockIndex index,
        boolean hasMember,
        @Nullable BlockEvents events,
        FilterTable.@Nullable Column column,
        ReferenceCount references,
        Runnable onUnused)
        implements AutoCloseable {
    BlockInfo info() {
        return file.info();
    }

    boolean tryRetain() {
        return references.tryRetain();
    }

    /** Releases one reference. */
    @Override
    public void close() {
        if (references.release()) {
            if (column != null) {
                column.close();
            }
            onUnused.run();
        }
    }
}
