package tipfleet.serving.replica;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import io.netty.channel.EventLoopGroup;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.UserPrincipal;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import tipfleet.protocol.ReplicaState;
import tipfleet.protocol.Timing;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.protocol.chain.Tip;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.replica.Confirmation;
import tipfleet.protocol.replica.Standing;
import tipfleet.protocol.shard.Owners;
import tipfleet.runtime.net.Credentials;
import tipfleet.runtime.net.Network;
import tipfleet.runtime.net.Transport;
import tipfleet.runtime.os.FleetId;
import tipfleet.runtime.os.Folders;
import tipfleet.runtime.os.Resources;
import tipfleet.serving.http.QueryLimits;
import tipfleet.serving.http.QueryServer;
import tipfleet.serving.peer.OwnerSearches;
import tipfleet.storage.history.Duties;
import tipfleet.storage.history.PeerSearch;
import tipfleet.storage.store.BlockStore;

/** A real store, gate and query server over the {@link PracticeLedger}, with clients. Its threads inherit the caller's priority. */
final class Rehearsal implements WarmUp.Practice {
    /** Its answers are made up, so it listens on a loopback address that no client of a replica would be given. */
    private static final String HOST = "127.119.97.114";

    /** Its threads can wait long for a busy core, which is no reason to refuse or drop its clients. */
    private static final Duration PATIENCE = Duration.ofMinutes(10);

    private static final QueryLimits LIMITS = new QueryLimits(100, 1024, 1 << 20, PATIENCE, PATIENCE, PATIENCE);

    private static final String FOLDER_PREFIX = "tipfleet-warm-up";
    private static final int CLIENTS = 8;
    private static final int QUERIES = 2000;
    private static final int ROUNDS_PER_TIP = 50;
    private static final int ROUNDS_PER_NEW_CLIENT = 8;

    private final Resources parts;
    private final Path folder;
    private final BlockInfo newest;
    private final Gate gate;
    private final EventLoopGroup loop;
    private final InetSocketAddress address;
    private final List<String> queries;
    private final List<PracticeClient> clients = new ArrayList<>();

    private int rounds;
    private int asked;

    private Rehearsal(Path parent, Resources parts) throws IOException {
        this.parts = parts;
        folder = Files.createTempDirectory(parent, FOLDER_PREFIX);
        parts.add(() -> Folders.delete(folder));
        deleteLeftovers(parent, Files.getOwner(folder));
        PracticeLedger ledger = new PracticeLedger();
        loop = Transport.eventLoops("warm-up", 1);
        Network network = Network.loopback(Credentials.generate());
        OwnerSearches peers = new OwnerSearches(network, loop.next());
        FleetId fleet = FleetId.random();
        BlockStore owner = parts.add(PracticeLedger.openStore(folder.resolve("owner"), fleet, PeerSearch.NONE));
        newest = ledger.fill(owner);
        BlockStore store = parts.add(openWithAShare(ledger, fleet, peers));
        queries = ledger.queries(QUERIES);
        gate = new Gate(store, new AtOnce());
        parts.add(() -> Transport.stop(loop));
        parts.add(peers);
        QueryServer server = parts.add(QueryPort.start(
                "rehearsal",
                new Endpoint(HOST, 0),
                LIMITS,
                network,
                QueryPort.source(gate, new PrometheusRegistry(), LIMITS),
                owner::search,
                loop));
        peers.replicasChanged(Map.of("owner", new Endpoint(HOST, server.port())));
        address = new InetSocketAddress(HOST, server.port());
        while (clients.size() < CLIENTS) {
            clients.add(parts.add(new PracticeClient(address)));
        }
    }

    /** Makes its store in a new folder under {@code parent}. */
    static Rehearsal open(Path parent) throws IOException {
        Resources parts = new Resources();
        try {
            return new Rehearsal(parent, parts);
        } catch (IOException | RuntimeException e) {
            parts.close();
            throw e;
        }
    }

    /** Has each client ask once. It throws unless every query is answered. */
    @Override
    public void round() throws IOException {
        if (rounds % ROUNDS_PER_TIP == 0) {
            loop.execute(this::moveTip);
            clients.getFirst().send(rounds == 0 ? "/metrics" : "/health/live");
            clients.getFirst().receive();
        }
        if (rounds % ROUNDS_PER_NEW_CLIENT == 0) {
            clients.getLast().reconnect();
        }
        for (PracticeClient client : clients) {
            String nextPage = client.takeNextPage();
            client.send(nextPage != null ? nextPage : queries.get(asked++ % queries.size()));
        }
        for (PracticeClient client : clients) {
            client.receive();
        }
        if (++rounds == ROUNDS_PER_TIP) {
            // Every file is open by now and needs no name, so a process that is killed later leaves nothing behind.
            Folders.delete(folder);
        }
    }

    @Override
    public void close() {
        parts.close();
    }

    /** A store that lacks some runs. It asks the other store for them, through the same query port. */
    private BlockStore openWithAShare(PracticeLedger ledger, FleetId fleet, PeerSearch peers) throws IOException {
        Path data = folder.resolve("asker");
        try (BlockStore store = PracticeLedger.openStore(data, fleet, peers)) {
            ledger.fill(store);
        }
        PracticeLedger.dropOldestRuns(data);
        BlockStore store = PracticeLedger.openStore(data, fleet, peers);
        List<String> replicas = List.of("asker", "owner");
        store.assign(new Duties("asker", Owners.of(replicas), replicas));
        boolean loading = true;
        while (loading) {
            loading = store.recover();
        }
        return store;
    }

    /** A process that is killed in its first seconds leaves its folder. Younger ones may be in use. */
    private static void deleteLeftovers(Path parent, UserPrincipal user) throws IOException {
        Instant longAgo = Instant.now().minus(PATIENCE);
        try (DirectoryStream<Path> folders = Files.newDirectoryStream(parent, FOLDER_PREFIX + "*")) {
            for (Path other : folders) {
                try {
                    PosixFileAttributes about = Files.readAttributes(other, PosixFileAttributes.class, NOFOLLOW_LINKS);
                    if (about.owner().equals(user)
                            && about.lastModifiedTime().toInstant().isBefore(longAgo)) {
                        Folders.delete(other);
                    }
                } catch (IOException | UncheckedIOException e) {
                    // Another replica on this host is deleting it.
                }
            }
        }
    }

    /** Runs on the server's loop, which stands in for the control loop. */
    private void moveTip() {
        Tip tip = new Tip(gate.standing().servedEpoch() + 1, newest, PracticeLedger.FINAL_HEIGHT);
        gate.standingChanged(new Standing(
                ReplicaState.SERVING, null, Timing.NEVER, List.of(tip), tip.epoch(), tip.epoch(), false, false));
    }

    /** Stands in for the polls. */
    private final class AtOnce implements Gate.Confirmer {
        @Override
        public void confirm(Consumer<Confirmation> callback) {
            callback.accept(new Confirmation.Confirmed(gate.standing().tips().getLast()));
        }

        @Override
        public void confirm(long epoch, Hash block, Consumer<Confirmation> callback) {
            confirm(callback);
        }
    }
}
