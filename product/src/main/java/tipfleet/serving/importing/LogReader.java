package tipfleet.serving.importing;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.Terms;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.Peer;
import tipfleet.protocol.chain.Settled;
import tipfleet.runtime.net.ApiClient;
import tipfleet.runtime.net.ApiException;
import tipfleet.runtime.net.Network;
import tipfleet.storage.archive.ObjectStore;
import tipfleet.storage.catalog.ArchivedCatalogs;
import tipfleet.storage.catalog.ArchivedLog;

/**
 * Reads the entries of the settled log that the chain has forgotten: from peers, and from the archive while they fail. The
 * importer's thread owns it.
 */
final class LogReader {
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    private final Network network;
    private final ObjectStore archive;
    private final BackgroundRead<List<Settled>> fromPeers;
    private final BackgroundRead<List<Settled>> fromArchive;

    /** Null until the leader first names them, which is a moment after it first sends the chain. */
    private @Nullable List<Peer> peers;

    /** @param importer runs a task on the owning thread, and then makes a new plan */
    LogReader(Network network, ObjectStore archive, Executor importer, Consumer<List<Settled>> onPage) {
        this.network = network;
        this.archive = archive;
        fromPeers = new BackgroundRead<>(importer, Duration.ofMillis(200), onPage);
        fromArchive = new BackgroundRead<>(importer, Duration.ofSeconds(1), onPage);
    }

    void peers(List<Peer> candidates) {
        peers = candidates;
    }

    /** Asks for the entries from this one on, unless they are already on their way. */
    void read(long from, Chain chain) {
        read(from, chain, () -> archived(from, chain));
    }

    /** Likewise, unless the archive has sealed that entry. A store skips those, and need not replay their blocks. */
    void readUnsealed(long from, Chain chain) {
        read(from, chain, () -> {
            long sealed = sealedCount(chain);
            if (from < sealed && sealed <= chain.settledCount()) {
                throw new IOException("it is starting from the archive's catalog");
            }
            return archived(from, chain);
        });
    }

    /** Why neither a peer nor the archive gave the last page. */
    @Nullable
    String trouble() {
        String peerTrouble = peers != null && peers.isEmpty() ? "no peer has the settled log" : fromPeers.trouble();
        return peerTrouble == null || fromArchive.trouble() == null
                ? null
                : peerTrouble + ", and " + fromArchive.trouble();
    }

    private void read(long from, Chain chain, BackgroundRead.Call<List<Settled>> archived) {
        if (peers == null) {
            return;
        }
        if (!peers.isEmpty()) {
            Peer peer = peers.get(ThreadLocalRandom.current().nextInt(peers.size()));
            fromPeers.start(() -> ask(peer, from, chain));
        }
        if (peers.isEmpty() || fromPeers.trouble() != null) {
            fromArchive.start(archived);
        }
    }

    private List<Settled> ask(Peer peer, long from, Chain chain) throws IOException, InterruptedException {
        List<Settled> page;
        try (ApiClient api = network.apiClient()) {
            page = PeerApi.settled(api, peer, from, Terms.generation(chain.version()), TIMEOUT);
        } catch (IOException | UncheckedIOException | ApiException e) {
            throw new IOException("cannot read the settled log of " + peer.id() + ": " + e.getMessage(), e);
        }
        if (page.isEmpty()) {
            throw new IOException(peer.id() + " lacks entry " + from + " of the settled log too");
        }
        return page;
    }

    private List<Settled> archived(long from, Chain chain) throws IOException {
        List<Settled> page = new ArrayList<>();
        new ArchivedLog(archive, chain).forEach(from, from + PeerApi.PAGE_ENTRIES, page::add);
        return page;
    }

    /** With no catalog that can be read, every block is replayed. If the archive is away, the next read says so. */
    private long sealedCount(Chain chain) {
        try {
            return new ArchivedCatalogs(archive, chain).read().settledCount();
        } catch (IOException e) {
            return 0;
        }
    }
}
