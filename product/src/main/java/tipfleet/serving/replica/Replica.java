package tipfleet.serving.replica;

import io.netty.channel.EventLoop;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.GenerationStart;
import tipfleet.protocol.chain.Sources;
import tipfleet.protocol.chain.StampedChain;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.message.NodeReport;
import tipfleet.protocol.message.ToCoordinator;
import tipfleet.protocol.replica.Confirmation.Refusal;
import tipfleet.protocol.roster.ReplicaAddresses;
import tipfleet.protocol.roster.Roster;
import tipfleet.protocol.roster.Site;
import tipfleet.runtime.control.CoordinatorLinks;
import tipfleet.runtime.control.Role;
import tipfleet.runtime.control.TipPolls;
import tipfleet.runtime.net.ApiServer;
import tipfleet.runtime.net.Network;
import tipfleet.runtime.net.Ports;
import tipfleet.runtime.os.DataDirectory;
import tipfleet.runtime.os.Headroom;
import tipfleet.runtime.os.Lifecycle;
import tipfleet.runtime.os.Metrics;
import tipfleet.runtime.os.MonotonicClock;
import tipfleet.runtime.os.Release;
import tipfleet.runtime.os.Resources;
import tipfleet.serving.background.UpkeepThreads;
import tipfleet.serving.control.MergedPolls;
import tipfleet.serving.control.RosterRelay;
import tipfleet.serving.executor.SnapshotSource;
import tipfleet.serving.http.Listening;
import tipfleet.serving.http.QueryLimits;
import tipfleet.serving.http.QueryServer;
import tipfleet.serving.http.Standby;
import tipfleet.serving.importing.ChainFile;
import tipfleet.serving.importing.FolderGuard;
import tipfleet.serving.importing.ImportStalls;
import tipfleet.serving.importing.Importer;
import tipfleet.serving.importing.PeerApi;
import tipfleet.serving.importing.ProgressReport;
import tipfleet.serving.peer.SearchLinks;
import tipfleet.storage.archive.Archive;
import tipfleet.storage.relay.Relay;
import tipfleet.storage.relay.RelayStorage;
import tipfleet.storage.search.Findings;
import tipfleet.storage.store.BlockStore;
import tipfleet.storage.store.StoreRewind;
import tipfleet.storage.store.StoreUsage;
import tipfleet.storage.store.Upkeep;

/** One replica: opens its parts, joins them up, and closes them in an order that fails no request. */
final class Replica implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Replica.class);
    private static final Duration LEAVE_PATIENCE = Duration.ofSeconds(1);

    private static final long DISK_CHECK_MILLIS = 500;

    private final Resources parts;
    private final ReplicaSettings settings;
    private final Membership membership;
    private final BlockStore store;
    private final UpkeepThreads upkeep;
    private final ChainFile chainFile;
    private final Relay relay;
    private final Importer importer;
    private final MergedPolls mergedPolls;
    private final RosterRelay rosterRelay;
    private final SessionHost session;
    private final SnapshotSource source;
    private final QueryServer queries;
    private final Standby standby;
    private final ProgressReport report;

    /** Whether the folder has been found to agree with the fleet's chain. */
    private volatile boolean proved;

    private Replica(
            ReplicaSettings settings,
            Network network,
            Archive archive,
            ReplicaLoops loops,
            Listening listening,
            StoreRewind rewind,
            FolderGuard.Restart restart,
            Resources parts)
            throws IOException {
        this.settings = settings;
        this.parts = parts;
        PrometheusRegistry metrics = new PrometheusRegistry();
        network.describeIn(metrics);
        DataDirectory data = parts.add(network.openData(settings.data(), "replica"));
        Metrics.diskFree(metrics, data);
        rewind.apply(data.path(), archive);
        CompletableFuture<Importer> importing = new CompletableFuture<>();
        SearchLinks peers = parts.add(new SearchLinks(network, loops.queries().next()));
        membership = new Membership(settings.id(), peers);
        store = parts.add(BlockStore.open(
                data.path(), settings.store(), archive, peers, () -> importing.thenAccept(Importer::storeDamaged)));
        List<Upkeep.Task> tasks = new ArrayList<>(store.upkeep().tasks());
        tasks.add(membership.task(store, this::isProved, this::wakeUpkeep));
        upkeep = parts.add(new UpkeepThreads(settings.id(), tasks));
        HistoryMetrics.register(metrics, store, upkeep, peers);
        chainFile = parts.add(
                new ChainFile(data.resolve(ChainFile.NAME), store, () -> importing.thenAccept(Importer::chainStored)));
        report = new ProgressReport(settings.id(), metrics);

        ImportStalls stalls = new ImportStalls(settings.drills());
        ApiServer peerApi = parts.add(ApiServer.bindInternal(network, Ports.internal(settings.port())));
        PeerApi.addStoreRoutes(peerApi, store, this::isProved, report::hasAllHistory);
        if (settings.drills() != null) {
            PeerApi.addDrillRoutes(peerApi, stalls);
        }
        relay = parts.add(Relay.start(
                network, Ports.relay(settings.port()), loops.relay().next(), new StoredFiles(store), metrics));
        importer = parts.add(new Importer(
                store,
                upkeep,
                chainFile,
                relay,
                network,
                archive,
                stalls,
                settings.retention(),
                this::isLeased,
                this::progressed,
                restart));

        EventLoop control = loops.control().next();
        ReplicaAddresses addresses =
                new ReplicaAddresses(network.advertised(settings.port()), peerApi.endpoint(), relay.endpoint());
        TipPolls polls = parts.add(TipPolls.ofReplica(network, control, settings.coordinators()));
        var hello = new ToCoordinator.Hello(
                addresses, new Site(network.zone(), store.usage().budgetBytes()));
        session = new SessionHost(
                settings.id(), hello, chainFile.storedCopy(), control, polls, store, new Wiring(network));
        if (rewind.cut() != null) {
            session.gate().followsRewind();
        }
        mergedPolls = parts.add(new MergedPolls(network, polls, Role.REPLICA, settings.id()));
        mergedPolls.describeIn(metrics);
        rosterRelay = parts.add(new RosterRelay(network, control, session::rosterRelayed));
        source = QueryPort.source(session.gate(), metrics, QueryLimits.DEFAULT, settings.serveLost());
        parts.add(source.importsFirst);
        queries = QueryPort.start(
                settings.id(),
                listening,
                QueryLimits.DEFAULT.withIdleTimeout(settings.idleTimeout()),
                network,
                source,
                search -> isProved() ? store.search(search) : Findings.none(search),
                loops.queries(),
                mergedPolls,
                rosterRelay);
        standby = queries.standby(control);
        Future<?> diskCheck = control.scheduleWithFixedDelay(
                Lifecycle.orCrash(this::reportIfHung), 0, DISK_CHECK_MILLIS, TimeUnit.MILLISECONDS);
        parts.add(() -> diskCheck.cancel(false));
        peerApi.start();
        importer.start();
        upkeep.start();
        importing.complete(importer);
        parts.add(CoordinatorLinks.ofReplica(network, control, settings.coordinators(), session::receive));
    }

    /** Returns once the replica listens. */
    static Replica start(
            ReplicaSettings settings,
            Network network,
            Archive archive,
            ReplicaLoops loops,
            Listening listening,
            StoreRewind rewind,
            FolderGuard.Restart restart)
            throws IOException {
        Resources parts = new Resources();
        try {
            return new Replica(settings, network, archive, loops, listening, rewind, restart, parts);
        } catch (IOException | RuntimeException e) {
            parts.close();
            throw e;
        }
    }

    /** Turns unready, finishes its requests, tells the leader, and only then stops importing. */
    @Override
    public void close() {
        try (parts) {
            queries.drain();
            Thread.sleep(session.gate().ready() ? settings.drainTime() : Duration.ZERO);
            standby.close();
            queries.close();
            session.leave(LEAVE_PATIENCE);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** Closes all but the query port, which refuses until another replica has taken it over. No client can delay it. */
    QueryServer retire() {
        Refusal reason = session.gate().chain().isCrossing() ? Refusal.REWINDING : Refusal.CATCHING_UP;
        try (parts) {
            standby.close();
            queries.retire(session.gate().close(reason));
            session.leave(LEAVE_PATIENCE);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        return queries;
    }

    private boolean isProved() {
        return proved;
    }

    private boolean isLeased() {
        return MonotonicClock.nanos() < session.gate().standing().leaseEnd();
    }

    private void progressed(Importer.Progress progress) {
        if (!proved && importer.isProved()) {
            proved = true;
            wakeUpkeep();
        }
        boolean ready = session.gate().ready();
        // A benched replica needs its time as much as a serving one.
        if (ready || session.gate().standing().refusal() == Refusal.CATCHING_UP) {
            relay.yieldToQueries(ready);
        }
        source.importsFirst.setLacking(progress.lacks(store::has));
        String status = report.update(progress);
        if (!reportIfHung()) {
            session.report(progress.holdings(), status, describe(progress.lost(), progress.chain()));
        }
    }

    private void wakeUpkeep() {
        upkeep.wake();
    }

    /** The control loop calls it too, since the importer is likely to hang on the same disk. */
    private boolean reportIfHung() {
        boolean hung = source.isHung() || standby.isHung();
        if (hung) {
            session.report(null, "a read from its disk has hung", describe(List.of(), Chain.EMPTY));
        }
        return hung;
    }

    private NodeReport describe(List<Hash> lost, Chain chain) {
        StoreUsage usage = store.usage();
        return new NodeReport(
                Release.VERSION,
                usage.usedBytes(),
                usage.budgetBytes(),
                usage.unsealedEntries(),
                store.counters().archiveReads.sum(),
                lost,
                chain.awaitsLogHash() ? store.logHash() : null,
                (int) Math.round(100 * (1 - Headroom.idleShare())),
                store.lowestSealedHeight());
    }

    private final class Wiring implements SessionHost.Listener {
        private final Network network;

        Wiring(Network network) {
            this.network = network;
        }

        @Override
        public void chainChanged(StampedChain copy) {
            network.fleetReached(copy.chain().level());
            importer.chainChanged(copy);
        }

        @Override
        public void sourcesChanged(Sources sources) {
            relay.sources(sources);
            rosterRelay.sourcesChanged(sources);
            importer.sourcesChanged(sources);
        }

        @Override
        public void copiesChanged(boolean mostHaveFiles) {
            importer.copiesChanged(mostHaveFiles);
        }

        @Override
        public void tipChanged() {
            queries.tipChanged();
        }

        /** The stored chain says which history the store is of. */
        @Override
        public long entriesHeldOf(Chain chain) {
            return GenerationStart.sharedAmongFirst(store.settledCount(), chainFile.stored(), chain);
        }

        @Override
        public void rosterChanged(Roster roster) {
            rosterRelay.rosterChanged(roster);
            mergedPolls.rosterChanged(roster);
            if (membership.rosterChanged(roster)) {
                wakeUpkeep();
            }
        }
    }

    private record StoredFiles(BlockStore store) implements RelayStorage {
        @Override
        public Optional<DraftRoom> draftRoom() throws IOException {
            return store.draftRoom();
        }

        @Override
        public Optional<Path> find(Hash block) {
            return store.hasFile(block) ? Optional.of(store.path(block)) : Optional.empty();
        }

        @Override
        public void damaged(Hash block) {
            try {
                store.suspect(block);
            } catch (IOException e) {
                LOG.warn("cannot verify block {}: {}", block, e.toString());
            }
        }
    }
}
