package tipfleet.serving.importing;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.Registered;
import tipfleet.protocol.chain.Settled;
import tipfleet.protocol.chain.Sources;
import tipfleet.protocol.chain.Tip;
import tipfleet.protocol.replica.BlockRoles;
import tipfleet.protocol.replica.ImportPlan;
import tipfleet.protocol.replica.StoreContents;
import tipfleet.storage.store.BlockStore;
import tipfleet.storage.store.Inventory;

/** Makes an {@link ImportPlan} from the store's contents, and starts its discards and downloads. The importer's thread owns it. */
final class BlockImports {
    /** A replica that lacks more settled blocks than this skips those that the archive has sealed. A full one always does. */
    private static final int MOST_REPLAYED = 32;

    /** A served block that is further below the tip, in heights and in bytes, holds nothing back. Peers send it only as they have time. */
    private static final int URGENT_HEIGHTS = 2;

    private static final long URGENT_BYTES = 50_000_000;

    /**
     * What is left to the caller after a step.
     *
     * @param ready the entries that can be settled now
     * @param logNeededFrom the first entry of the settled log that must be read from a peer or the archive
     */
    record Step(Importer.Progress progress, List<Settled> ready, OptionalLong logNeededFrom) {}

    private final BlockStore store;
    private final ImportPlan.Limits limits;
    private final LongSupplier clock;
    private final Fetcher fetcher;
    private final ArchiveFetcher archiveFetcher;
    private final Borrower borrower;
    private List<Settled> unapplied = List.of();

    /** From when it lacks a final block while others stand in for it, until it serves. */
    private boolean returning;

    /** Nobody may have read a borrowed block's copy in the archive yet, so the verified files of others must not become few. */
    private boolean mostHaveFiles;

    BlockImports(
            BlockStore store,
            Fetcher.Peers peers,
            Predicate<BlockInfo> peersLack,
            ImportStalls stalls,
            ImportPlan.Limits limits,
            ImportThreads threads,
            LongSupplier clock) {
        this.store = store;
        this.limits = limits;
        this.clock = clock;
        fetcher = new Fetcher(store, peers, stalls, threads, clock);
        borrower = new Borrower(block -> threads.withArchive(() -> store.borrow(block)));
        archiveFetcher = new ArchiveFetcher(
                fetcher::fromArchive,
                block -> CompletableFuture.supplyAsync(() -> peersLack.test(block), threads.archiveCalls())
                        .thenApplyAsync(Function.identity(), threads.importer()),
                clock.getAsLong());
    }

    /** Takes entries of the settled log that the chain has forgotten. */
    void learn(List<Settled> page) {
        unapplied = Stream.concat(unapplied.stream(), page.stream()).toList();
    }

    void sourcesChanged(Sources sources) {
        fetcher.sourcesChanged(sources);
    }

    void copiesChanged(boolean mostHaveFiles) {
        this.mostHaveFiles = mostHaveFiles;
    }

    /** Takes the newest chain, and the one that is on this replica's disk. */
    Step step(Chain planned, Chain remembered) {
        BlockRoles roles = BlockRoles.of(planned, remembered);
        store.rank(roles);
        Inventory inventory = store.inventory();
        StoreContents contents = new StoreContents(
                inventory.settledCount(),
                unapplied,
                Set.copyOf(inventory.unsettled()),
                inventory.damaged(),
                remembered,
                inventory.sealedCount(),
                inventory.offloads());
        ImportPlan plan = ImportPlan.of(planned, contents, limits);
        unapplied = plan.unapplied();
        if (contents.applied() == 0) {
            nameOrigin(planned);
        }
        // Before the coordinator has spoken, the empty chain says nothing about which files are needed.
        String discardTrouble = planned.root() == null || inventory.recovering()
                ? null
                : discard(unwanted(plan, planned, remembered, inventory));
        List<BlockInfo> missing = Stream.concat(
                        inventory.damagedFinal().stream(),
                        (inventory.recovering() ? inventory.damaged() : plan.fetch()).stream())
                .distinct()
                .sorted(roles.mostUrgentFirst())
                .toList();
        returning = store.othersStandIn() && (returning || plan.holdings() == null);
        boolean borrows = returning && mostHaveFiles;
        // Gateways send it few calls while it lacks its share. Otherwise the archive's reads would show in the waits.
        boolean borrowsFinal = borrows && store.lacksShare();
        Set<BlockInfo> borrowed =
                borrower.want(borrows ? borrowable(missing, borrowsFinal, roles, planned) : List.of());
        // The lowest blocks may settle before their turn comes, and are then borrowed too.
        Comparator<BlockInfo> order =
                roles.mostUrgentFirst().thenComparingLong(block -> borrowsFinal ? -block.height() : 0);
        fetch(
                missing.stream()
                        .filter(block -> !borrowed.contains(block))
                        .sorted(order)
                        .toList(),
                roles,
                planned);
        boolean skips =
                plan.logGap() || (plan.holdings() == null && (unapplied.size() > MOST_REPLAYED || inventory.full()));
        store.upkeep().allowSkip(skips ? remembered.settledCount() : 0);
        boolean readsLog = plan.logGap() && !inventory.recovering() && unapplied.size() < PeerApi.PAGE_ENTRIES;
        String trouble = Stream.of(discardTrouble, archiveFetcher.trouble(), store.archiveTrouble(), fetcher.trouble())
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
        return new Step(
                new Importer.Progress(
                        planned,
                        inventory.recovering() || inventory.warming() ? null : plan.holdings(),
                        contents.applied(),
                        plan.retainedBytes(),
                        contents.owed().size(),
                        Stream.concat(archiveFetcher.lost().stream(), store.counters().lostBlocks.stream())
                                .map(BlockInfo::hash)
                                .toList(),
                        trouble),
                ready(plan.applicable(), contents, borrowed),
                readsLog ? OptionalLong.of(contents.applied() + unapplied.size()) : OptionalLong.empty());
    }

    /** Abandoned tips, and perhaps the final blocks that wait to be applied. */
    private List<BlockInfo> borrowable(List<BlockInfo> missing, boolean withFinal, BlockRoles roles, Chain planned) {
        Set<BlockInfo> allowed = unapplied.stream()
                .filter(entry -> withFinal || entry.abandoned())
                .map(Settled::block)
                .collect(Collectors.toCollection(HashSet::new));
        // After a rewind, a block that has settled may be on the chain again.
        planned.unsettled().forEach(allowed::remove);
        planned.served().stream().filter(roles.abandoned()::contains).forEach(allowed::add);
        return missing.stream()
                .filter(block -> allowed.contains(block) && !store.isUnsettled(block.hash()))
                .toList();
    }

    private void fetch(List<BlockInfo> missing, BlockRoles roles, Chain planned) {
        Set<BlockInfo> live = new HashSet<>(planned.unsettled());
        List<BlockInfo> served = planned.blocks().stream()
                .filter(Registered::served)
                .map(Registered::block)
                .toList();
        Tip tip = planned.tip();

        fetcher.want(
                missing,
                roles::isOptional,
                block -> live.contains(block)
                        && (tip == null || isNear(block, tip.block().height()) || !served.contains(block)));
        if (fetcher.peersKeepBusy()) {
            archiveFetcher.peersSupply(clock.getAsLong());
        }
        archiveFetcher.want(
                missing.stream()
                        .filter(block -> served.contains(block) || !live.contains(block) || planned.isCrossing())
                        .toList(),
                clock.getAsLong());
        if (planned.isCrossing()) {
            archiveFetcher.wantAtOnce(missing.stream().filter(live::contains).toList(), clock.getAsLong());
        }
        store.upkeep().served(served);
    }

    static boolean isNear(BlockInfo block, long tipHeight) {
        long depth = tipHeight - block.height();
        return depth <= URGENT_HEIGHTS || depth * block.sizeBytes() <= URGENT_BYTES;
    }

    /** The first block's parent is the chain's root until something settles, and then the first entry's parent. */
    private void nameOrigin(Chain planned) {
        if (!unapplied.isEmpty()) {
            store.begin(unapplied.getFirst().block().parent());
        } else if (planned.settledCount() == 0 && planned.root() != null) {
            store.begin(planned.root().hash());
        }
    }

    /** An abandoned block that no peer supplies, or that waits behind other downloads, is passed over and stays owed: it must not stop the final chain. */
    private List<Settled> ready(List<Settled> applicable, StoreContents contents, Set<BlockInfo> borrowed) {
        List<Settled> entries = new ArrayList<>();
        for (Settled entry : applicable) {
            boolean needless = entry.abandoned()
                    && !borrowed.contains(entry.block())
                    && (contents.remembered().wasGivenUp(entry.sequence())
                            || fetcher.overdue(entry.block())
                            || fetcher.peersKeepBusy());
            if (!needless && !contents.files().contains(entry.block())) {
                break;
            }
            entries.add(entry);
        }
        return entries;
    }

    /** A damaged file is not among the store's contents. If it would not be kept once mended, nobody may ever supply it. */
    private List<BlockInfo> unwanted(ImportPlan plan, Chain planned, Chain remembered, Inventory inventory) {
        if (inventory.damagedUnsettled().isEmpty()) {
            return plan.discard();
        }
        StoreContents mended = new StoreContents(
                inventory.settledCount(), unapplied, Set.copyOf(inventory.damagedUnsettled()), List.of(), remembered);
        return Stream.concat(plan.discard().stream(), ImportPlan.of(planned, mended, limits).discard().stream())
                .toList();
    }

    /** Returns what went wrong, if anything. */
    private @Nullable String discard(List<BlockInfo> blocks) {
        try {
            for (BlockInfo block : blocks) {
                store.discard(block.hash());
            }
            return null;
        } catch (IOException e) {
            return "cannot delete a block: " + e.getMessage();
        }
    }
}
