package tipfleet.protocol.replica;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.Registered;
import tipfleet.protocol.chain.Settled;
import tipfleet.protocol.chain.Staged;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.message.Holdings;

/**
 * What a replica should do about its blocks, given the chain and its store.
 *
 * <p>One thread must make the plans, each from a chain at least as new as the last, and carry out a plan's discards
 * before it makes the next. Then no block is reported as held while it is being deleted.
 *
 * <p>No entry is applied before the chain that settles it is on the replica's disk. So a stored chain, which may seed a
 * generation, is never behind its store.
 *
 * @param unapplied the settled entries to merge or archive, in order, from the first that the store lacks
 * @param applicable the first of those, which may be applied now
 * @param logGap whether entries after those are missing, and must be read from a peer's settled log
 * @param fetch the files to get, most urgent first
 * @param discard the files to delete, before any fetch
 * @param holdings what to report; null while a block of the final chain is missing
 * @param retainedBytes the size of the unapplied files that are kept
 */
public record ImportPlan(
        List<Settled> unapplied,
        List<Settled> applicable,
        boolean logGap,
        List<BlockInfo> fetch,
        List<BlockInfo> discard,
        @Nullable Holdings holdings,
        long retainedBytes) {

    /**
     * Bounds on retention. The blocks that the tip needs, and the head's branch up to its first successor, are
     * fetched whatever their size, or the tip could never move again.
     *
     * @param blocksAhead how many successors of the tip to import, or more while they take under an eighth of {@code retainedBytes}
     * @param retainedBytes the most to import of blocks that have not been applied. Room on the disk is the store's concern
     */
    public record Limits(int blocksAhead, long retainedBytes) {
        /** At 25 MB a block: 16 blocks of fork window, 16 ahead, and 8 for merges and abandoned branches. */
        public static final Limits DEFAULT = new Limits(16, 1_000_000_000);

        public Limits {
            if (blocksAhead < 1 || retainedBytes < 1) {
                throw new IllegalArgumentException("the retention limits must be positive");
            }
        }

        public boolean isTooFarAhead(int blocks, long bytes) {
            return blocks > blocksAhead && bytes > retainedBytes / 8;
        }
    }

    /** Imports stop when this many settled blocks wait to be applied, however small they are. */
    private static final int MAX_BACKLOG = 1_024;

    public static ImportPlan of(Chain chain, StoreContents contents, Limits limits) {
        List<Settled> unapplied = contiguous(contents.applied(), contents.unapplied(), chain.recentSettled());
        boolean logGap = contents.applied() + unapplied.size() < chain.settledCount();
        // A rewind has read its blocks back from the archive, and they may be more than any disk holds.
        List<Settled> needed = unapplied.stream()
                .filter(entry -> !chain.wasGivenUp(entry.sequence()))
                .toList();
        Selection wanted = new Selection(contents.files(), limits);

        boolean caughtUp = selectSettled(needed, wanted, limits) && !logGap;
        // Applying needs nothing from the ledger, so waiting for a backlog cannot deadlock.
        boolean backlogged = wanted.bytes > limits.retainedBytes() / 2 && unapplied.size() > limits.blocksAhead();
        selectTree(chain, wanted, limits, caughtUp && !backlogged && unapplied.size() < MAX_BACKLOG);
        if (!caughtUp && !logGap && unapplied.size() < MAX_BACKLOG) {
            selectUnsettled(chain, wanted, limits);
        }

        List<BlockInfo> fetch = new ArrayList<>(wanted.blocks);
        fetch.removeAll(contents.files());
        fetch.addAll(contents.owed());
        Set<BlockInfo> onceServed = contents.remembered().served();
        // Behind a gap, or before the chain has been heard, a file that looks like nobody's may have been served.
        List<BlockInfo> discard = logGap || chain.version() == 0 || contents.applied() > chain.settledCount()
                ? List.of()
                : contents.files().stream()
                        .filter(file -> !wanted.blocks.contains(file) && !onceServed.contains(file))
                        .sorted(Comparator.comparing(BlockInfo::hash))
                        .toList();
        Set<BlockInfo> kept = new HashSet<>(contents.files());
        discard.forEach(kept::remove);
        boolean complete = contents.owed().isEmpty()
                && needed.stream().allMatch(entry -> kept.contains(entry.block()))
                && chain.blocks().stream().allMatch(entry -> !entry.served() || kept.contains(entry.block()));
        Holdings holdings = caughtUp ? holdings(chain, contents, kept, complete) : null;
        List<Settled> applicable = unapplied.stream()
                .filter(entry -> entry.sequence() < contents.remembered().settledCount())
                .toList();
        return new ImportPlan(unapplied, applicable, logGap, fetch, discard, holdings, size(kept));
    }

    private static List<Settled> contiguous(long from, List<Settled> known, List<Settled> recent) {
        List<Settled> entries = new ArrayList<>();
        // The sort is stable, so the chain's word comes before a peer's.
        Stream.concat(recent.stream(), known.stream())
                .sorted(Comparator.comparingLong(Settled::sequence))
                .forEachOrdered(entry -> {
                    if (entry.sequence() == from + entries.size()) {
                        entries.add(entry);
                    }
                });
        return entries;
    }

    /** Keeps every settled file, and fetches a window of the missing ones. Returns whether no final one is missing. */
    private static boolean selectSettled(List<Settled> unapplied, Selection wanted, Limits limits) {
        int missing = 0;
        boolean full = false;
        for (Settled entry : unapplied) {
            if (!wanted.keepIfStored(entry.block())) {
                full |= missing >= limits.blocksAhead() || (wanted.bytes > 0 && !wanted.fits(entry.block()));
                if (!full) {
                    wanted.add(entry.block());
                }
                missing += entry.abandoned() ? 0 : 1;
            }
        }
        return missing == 0;
    }

    private static void selectTree(Chain chain, Selection wanted, Limits limits, boolean mayFetch) {
        List<Registered> headBranch = chain.headBranch();
        // Whatever has been reported as held stays. So does a lost fork, which may be its posts' second copy.
        // It counts against the limits, so less is imported ahead.
        chain.blocks().forEach(entry -> wanted.keepIfStored(entry.block()));
        List<Registered> served =
                chain.blocks().stream().filter(Registered::served).toList();

        if (mayFetch) {
            chain.tipBranch().forEach(entry -> wanted.add(entry.block()));
            long tipOrder = chain.tipOrder();
            int ahead = 0;
            long aheadBytes = 0;
            for (Registered entry : headBranch) {
                // The skipped blocks below the first successor are no newer than the tip, so no limit stops at them.
                ahead += entry.order() > tipOrder ? 1 : 0;
                aheadBytes += ahead > 0 ? entry.block().sizeBytes() : 0;
                if (limits.isTooFarAhead(ahead, aheadBytes) || (ahead > 1 && !wanted.fits(entry.block()))) {
                    break;
                }
                wanted.add(entry.block());
            }
            served.forEach(entry -> wanted.add(entry.block()));
        }
        // A staged block that is here may be its post's second copy. Only the store lets it go, through the archive.
        chain.staged().forEach(entry -> wanted.keepIfStored(entry.block()));
        // Others are imported while there is room, so that the tip can cross their branch as soon as it is whole.
        for (Staged entry : chain.staged()) {
            if (mayFetch && wanted.fits(entry.block())) {
                wanted.add(entry.block());
            }
        }
    }

    /**
     * A replica that is behind takes the unsettled blocks too, the newest first. New ones are pushed to it anyway, and may take it several
     * tips to receive. If it dropped them, it would have to outrun the ledger.
     */
    private static void selectUnsettled(Chain chain, Selection wanted, Limits limits) {
        Stream<Registered> pushed = chain.headBranch().stream()
                .filter(entry -> entry.order() >= chain.tipOrder())
                .limit(limits.blocksAhead());
        Stream.concat(pushed, chain.tipBranch().reversed().stream())
                .map(Registered::block)
                .takeWhile(wanted::fits)
                .forEachOrdered(wanted::add);
    }

    private static Holdings holdings(Chain chain, StoreContents contents, Set<BlockInfo> files, boolean complete) {
        Set<Hash> held = new HashSet<>();
        if (chain.root() != null) {
            held.add(chain.root().hash());
        }
        long tipOrder = chain.tipOrder();
        List<Long> orders = new ArrayList<>();
        for (Registered entry : chain.blocks()) {

            if (held.contains(entry.block().parent()) && files.contains(entry.block())) {
                held.add(entry.hash());
                if (entry.order() >= tipOrder) {
                    orders.add(entry.order());
                }
            }
        }
        List<Registered> tipBranch = chain.tipBranch();
        List<Hash> abandoned = chain.blocks().stream()
                .filter(entry -> entry.served() && held.contains(entry.hash()) && !tipBranch.contains(entry))
                .map(Registered::hash)
                .toList();
        long newest = 0;
        for (Registered entry : chain.headBranch()) {
            newest = held.contains(entry.hash()) ? entry.order() : newest;
        }
        return new Holdings(
                        chain.lastFork(), newest, orders, complete, contents.sealed(), contents.offloads(), abandoned)
                .withUnserved(chain, files);
    }

    private static long size(Collection<BlockInfo> blocks) {
        return blocks.stream().mapToLong(BlockInfo::sizeBytes).sum();
    }

    /** The files that the store should end up with, in the order of their urgency. */
    private static final class Selection {
        final Set<BlockInfo> blocks = new LinkedHashSet<>();
        final Set<BlockInfo> stored;
        final Limits limits;
        long bytes;

        Selection(Set<BlockInfo> stored, Limits limits) {
            this.stored = stored;
            this.limits = limits;
        }

        void add(BlockInfo block) {
            bytes += blocks.add(block) ? block.sizeBytes() : 0;
        }

        boolean keepIfStored(BlockInfo block) {
            boolean present = stored.contains(block);
            if (present) {
                add(block);
            }
            return present;
        }

        boolean fits(BlockInfo block) {
            return blocks.contains(block) || bytes + block.sizeBytes() <= limits.retainedBytes();
        }
    }
}
