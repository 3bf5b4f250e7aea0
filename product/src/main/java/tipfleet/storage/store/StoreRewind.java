package tipfleet.storage.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.RewindPoint;
import tipfleet.protocol.chain.Settled;
import tipfleet.runtime.os.DurableFiles;
import tipfleet.storage.archive.ObjectStore;
import tipfleet.storage.index.Indexes;
import tipfleet.storage.parts.LocalRuns;

/**
 * Takes a closed store back to its first {@code count} entries. A crash leaves a store that is still found to differ, or one that is sound.
 *
 * @param cut the fleet's rewind to that count, or null if the fleet has lost the later entries
 */
public record StoreRewind(long count, @Nullable RewindPoint cut) {
    public static final StoreRewind NONE = keeping(Long.MAX_VALUE);

    /**
     * After a loss. It leaves no entries if those do not include all that are sealed. The other entries' blocks are kept until the archive
     * has them. The next start retires the cached ones too, and deletes the parts that no entry vouches for.
     */
    public static StoreRewind keeping(long count) {
        return new StoreRewind(count, null);
    }

    /** Sealed history up to the fork stays. The fleet has read the later blocks back from the archive, so they just go. */
    public static StoreRewind following(RewindPoint cut) {
        return new StoreRewind(cut.settledCount(), cut);
    }

    public void apply(Path dataFolder, ObjectStore archive) throws IOException {
        if (equals(NONE)) {
            return;
        }
        StoreFolder folder = StoreFolder.in(dataFolder);
        folder.prepare();
        SealedFile sealed = new SealedFile(folder.sealed(), Indexes.STANDARD);
        Settled top = sealed.get().catalog().top();
        // An imported past has negative numbers, and goes when no entry stays.
        boolean belowSealed = top != null && count <= Math.max(0, top.sequence());
        RetiredBlocks retired = new RetiredBlocks(folder, archive);
        List<Settled> sound = new ArrayList<>();
        for (Settled entry : SettledLog.read(folder.log())) {
            if (entry.sequence() < count && !belowSealed) {
                sound.add(entry);
            } else if (cut == null || entry.sequence() < count) {
                retired.keep(entry.block().hash());
            }
        }
        new SettledLog(folder.log()).rewrite(sound);
        if (belowSealed && (cut == null || !truncate(folder, sealed, cut))) {
            Files.delete(folder.sealed());
            DurableFiles.sync(folder.root());
        }
    }

    /** Returns false if a cached block's record cannot be read, so that its file would stay for ever. */
    private static boolean truncate(StoreFolder folder, SealedFile sealed, RewindPoint cut) throws IOException {
        SealedState state = sealed.get();
        HeightIndex heights = new HeightIndex(folder.heights());
        Set<Path> changed = new HashSet<>();
        for (long height = state.catalog().topHeight();
                height > cut.base().block().height();
                height--) {
            if (state.caches(height)) {
                BlockInfo block = heights.at(height);
                if (block == null) {
                    return false;
                }
                state = state.minus(block);
                Files.deleteIfExists(folder.block(block.hash()));
                changed.add(folder.blockFolder(block.hash()));
            }
        }
        for (Path blocks : changed) {
            DurableFiles.sync(DurableFiles.createDirectories(blocks));
        }
        try (LocalRuns runs = new LocalRuns(folder.runs(), 1, Indexes.STANDARD)) {
            runs.truncate(cut.base());
        }
        sealed.store(state.with(state.catalog().upTo(cut)));
        return true;
    }
}
