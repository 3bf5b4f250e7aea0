package tipfleet.lab.simulation;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Settled;
import tipfleet.protocol.chain.StampedChain;
import tipfleet.protocol.replica.StoreContents;

/** A replica's store: block files over a base, and an archive of abandoned blocks. */
final class Disk {
    /** Written, and lost by a power cut. */
    final Set<BlockInfo> unsynced = new LinkedHashSet<>();

    final Set<BlockInfo> files = new LinkedHashSet<>();
    final Set<BlockInfo> base = new HashSet<>();
    final Set<BlockInfo> archive = new HashSet<>();
    final List<BlockInfo> owed = new ArrayList<>();
    private final List<Settled> entries = new ArrayList<>();
    long applied;
    StampedChain newestHeard = StampedChain.EMPTY;

    StoreContents contents(List<Settled> unapplied) {
        return new StoreContents(applied, unapplied, Set.copyOf(files), List.copyOf(owed), newestHeard.chain());
    }

    void sync(BlockInfo block) {
        unsynced.remove(block);
        (owed.remove(block) ? archive : files).add(block);
    }

    void apply(Settled entry) {
        if (files.remove(entry.block())) {
            (entry.abandoned() ? archive : base).add(entry.block());
        } else {
            owed.add(entry.block());
        }
        entries.add(entry);
        applied++;
    }

    /** Keeps the files of the later entries. */
    void rewindTo(long count) {
        for (; applied > count; applied--) {
            BlockInfo block = entries.removeLast().block();
            owed.remove(block);
            if (base.remove(block)) {
                archive.add(block);
            }
        }
    }

    void erase(Set<BlockInfo> blocks) {
        files.removeAll(blocks);
        base.removeAll(blocks);
        archive.removeAll(blocks);
    }

    boolean hasDurably(BlockInfo block) {
        return files.contains(block) || base.contains(block) || archive.contains(block);
    }

    Set<BlockInfo> durableBlocks() {
        Set<BlockInfo> all = new HashSet<>(files);
        all.addAll(base);
        all.addAll(archive);
        return all;
    }

    /** What a backup taken now would restore. */
    Disk copy() {
        Disk copy = new Disk();
        copy.files.addAll(files);
        copy.base.addAll(base);
        copy.archive.addAll(archive);
        copy.owed.addAll(owed);
        copy.entries.addAll(entries);
        copy.applied = applied;
        copy.newestHeard = newestHeard;
        return copy;
    }
}
