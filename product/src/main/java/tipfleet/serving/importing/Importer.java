package tipfleet.serving.importing;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.Registered;
import tipfleet.protocol.chain.Settled;
import tipfleet.protocol.chain.Sources;
import tipfleet.protocol.chain.StampedChain;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.message.Holdings;
import tipfleet.protocol.replica.ImportPlan;
import tipfleet.runtime.net.Network;
import tipfleet.runtime.os.Lifecycle;
import tipfleet.runtime.os.LowPriority;
import tipfleet.serving.admission.QueryShare;
import tipfleet.serving.background.Priorities;
import tipfleet.serving.background.UpkeepThreads;
import tipfleet.storage.archive.ObjectStore;
import tipfleet.storage.relay.Relay;
import tipfleet.storage.store.BlockStore;

/** Keeps the store in step with the chain. After any events, its one thread makes an {@link ImportPlan} and acts on it. */
public final class Importer implements AutoCloseable {
    /** Timeouts and retries have no timers of their own; they are noticed by the next plan. */
    private static final long REPLAN_MILLIS = 500;

    /**
     * Where importing stands after a plan.
     *
     * @param holdings null while the store cannot be vouched for
     * @param applied the entries of the settled log that the store has applied
     * @param damagedBlocks stored blocks whose files must be fetched again
     * @param lost served blocks that neither peers nor the archive have
     */
    public record Progress(
            Chain chain,
            @Nullable Holdings holdings,
            long applied,
            long retainedBytes,
            int damagedBlocks,
            List<Hash> lost,
            @Nullable String trouble) {
        static final Progress NONE = new Progress(Chain.EMPTY, null, 0, 0, 0, List.of(), null);

        Progress withTrouble(@Nullable String other) {
            return new Progress(chain, holdings, applied, retainedBytes, damagedBlocks, lost, other);
        }

        /** Whether blocks of the final chain are still to be copied from peers. */
        boolean catchingUp() {
            return holdings == null && applied < chain.settledCount();
        }

        /** What queries may have to give way to. */
        public QueryShare.Lacks lacks(Predicate<Hash> stored) {
            List<Hash> head = chain.headBranch().stream()
                    .map(Registered::hash)
                    .filter(stored.negate())
                    .toList();
            List<Hash> branch = Stream.concat(
                            chain.staged().stream().map(entry -> entry.block().hash()), head.stream())
                    .filter(hash -> !chain.isHead(hash) && !stored.test(hash))
                    .toList();
            return new QueryShare.Lacks(holdings != null && !holdings.holdsTip(chain.tipOrder()), branch, head);
        }

        /** What keeps this replica from holding more, for the operator; null when all is well. */
        @Nullable
        String status() {
            return trouble == null && catchingUp() ? catchUpStatus() : trouble;
        }

        String catchUpStatus() {
            long total = chain.settledCount();
            return "catching up: %d of %d settled blocks (%d%%)".formatted(applied, total, 100 * applied / total);
        }
    }

    private final BlockStore store;
    private final ChainFile chainFile;
    private final UpkeepThreads upkeep;
    private final BooleanSupplier leased;
    private final Consumer<Progress> onProgress;
    private final ScheduledThreadPoolExecutor thread = new ScheduledThreadPoolExecutor(
            1, LowPriority.threads("import", 0), new ThreadPoolExecutor.DiscardPolicy());
    private final ExecutorService adders =
            Executors.newFixedThreadPool(2, LowPriority.threads("add", Priorities.IMPORT_NICE));
    private final ExecutorService archiveCalls =
            Executors.newCachedThreadPool(LowPriority.threads("unarchive", Priorities.IMPORT_NICE));
    private final BlockImports imports;

    private final LogReader logReader;
    private final PeerWitness witness;
    private final FolderGuard guard;
    private final SettleLoop settleLoop;

    private volatile StampedChain heard = StampedChain.EMPTY;
    private StampedChain admitted = StampedChain.EMPTY;
    private boolean planQueued;

    public Importer(
            BlockStore store,
            UpkeepThreads upkeep,
            ChainFile chainFile,
            Relay relay,
            Network network,
            ObjectStore archive,
            ImportStalls stalls,
            ImportPlan.Limits limits,
            BooleanSupplier leased,
            Consumer<Progress> onProgress,
            FolderGuard.Restart restart) {
        this.store = store;
        this.chainFile = chainFile;
        this.upkeep = upkeep;
        this.leased = leased;
        this.onProgress = onProgress;
        witness = new PeerWitness(network, PeerWitness.TIMEOUT);
        imports = new BlockImports(
                store,
                Fetcher.Peers.of(relay),
                witness::allLack,
                stalls,
                limits,
                new ImportThreads(this::thenPlan, adders, archiveCalls),
                System::nanoTime);
        logReader = new LogReader(network, archive, this::thenPlan, this::pageArrived);

        guard = new FolderGuard(store, chainFile.stored(), archive, logReader, this::thenPlan, restart);
        settleLoop = new SettleLoop(store, () -> thenPlan(upkeep::wake));
    }

    public void start() {
        // In this order: a thread that the settle loop's first news started would inherit its low priority for good.
        thread.scheduleWithFixedDelay(Lifecycle.orCrash(this::plan), 0, REPLAN_MILLIS, TimeUnit.MILLISECONDS);
        settleLoop.start();
    }

    /** Whether the folder has been found to agree with a chain. Until then nothing may use the store. */
    public boolean isProved() {
        return guard.isProved();
    }

    public void chainChanged(StampedChain newest) {
        heard = newest;
        thenPlan(() -> {});
    }

    public void chainStored() {
        thenPlan(() -> {});
    }

    public void sourcesChanged(Sources sources) {
        witness.sourcesChanged(sources);
        thenPlan(() -> {
            logReader.peers(PeerWitness.bestInformed(sources));
            imports.sourcesChanged(sources);
        });
    }

    public void copiesChanged(boolean mostHaveFiles) {
        thenPlan(() -> imports.copiesChanged(mostHaveFiles));
    }

    public void storeDamaged() {
        thenPlan(settleLoop::wake);
    }

    /** Returns when no thread of the importer uses the store any more. */
    @Override
    public void close() {
        thread.close();
        settleLoop.close();
        for (ExecutorService pool : List.of(archiveCalls, adders)) {
            pool.shutdownNow();
            pool.close();
        }
    }

    /** Events that queue up share one plan: a scrub can find a thousand damaged files a second, and a plan lists all. */
    private void thenPlan(Runnable event) {
        thread.execute(Lifecycle.orCrash(() -> {
            event.run();
            if (!planQueued) {
                planQueued = true;
                thread.execute(Lifecycle.orCrash(this::plan));
            }
        }));
    }

    private void plan() {
        planQueued = false;
        StampedChain newest = heard;
        if (guard.admits(newest.chain())) {
            // The stored chain says which history the folder is of, so it is never one that the folder may differ from.
            if (!newest.equals(admitted)) {
                admitted = newest;
                chainFile.store(newest);
                store.upkeep().follow(newest.chain(), leased, witness);
            }
            plan(newest.chain());
        } else {
            settleLoop.offer(List.of());
            onProgress.accept(
                    new Progress(newest.chain(), null, store.settledCount(), 0, 0, List.of(), guard.trouble()));
        }
    }

    private void pageArrived(List<Settled> page) {
        guard.learn(page);
        if (guard.isProved()) {
            imports.learn(page);
        }
    }

    private void plan(Chain planned) {
        BlockImports.Step step = imports.step(planned, chainFile.stored());
        settleLoop.offer(step.ready());
        // Skipping to a catalog and planning its downloads would each wait for an idle task to look again.
        if (step.progress().catchingUp()) {
            upkeep.wake();
        }
        step.logNeededFrom().ifPresent(from -> logReader.readUnsealed(from, planned));
        onProgress.accept(step.progress()
                .withTrouble(Stream.of(
                                chainFile.trouble(),
                                step.progress().trouble(),
                                settleLoop.trouble(),
                                step.logNeededFrom().isPresent() ? logReader.trouble() : null)
                        .filter(Objects::nonNull)
                        .findFirst()
                        .orElse(null)));
    }
}
