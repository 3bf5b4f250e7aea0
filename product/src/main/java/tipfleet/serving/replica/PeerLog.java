package tipfleet.serving.replica;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.Peer;
import tipfleet.protocol.chain.Settled;
import tipfleet.runtime.net.ApiClient;
import tipfleet.runtime.net.ApiException;
import tipfleet.runtime.net.Network;

/** Reads the settled log from peers, a page at a time, for a replica that is far behind. The importer's thread owns it. */
final class PeerLog {
    private static final Duration TIMEOUT = Duration.ofSeconds(2);
    private static final Duration PAUSE_AFTER_FAILURE = Duration.ofMillis(200);

    private final Network network;
    private final Executor importer;
    private final Consumer<List<Settled>> onPage;

    /** Null until the leader first names them, which is a moment after it first sends the chain. */
    private @Nullable List<Peer> peers;

    private boolean reading;
    private @Nullable String trouble;

    /** @param importer runs a task on the owning thread, and then makes a new plan */
    PeerLog(Network network, Executor importer, Consumer<List<Settled>> onPage) {
        this.network = network;
        this.importer = importer;
        this.onPage = onPage;
    }

    void peers(List<Peer> candidates) {
        peers = candidates;
        trouble = null;
    }

    /** Asks a peer for the entries from this one on, unless a page is already on its way. */
    void read(long from) {
        if (peers == null || reading) {
            return;
        }
        if (peers.isEmpty()) {
            trouble = "no peer is known that has the settled log";
        } else {
            reading = true;
            Peer peer = peers.get(ThreadLocalRandom.current().nextInt(peers.size()));
            Thread.startVirtualThread(() -> readFrom(peer, from));
        }
    }

    /** Why the last page did not come. */
    @Nullable
    String trouble() {
        return trouble;
    }

    private void readFrom(Peer peer, long from) {
        List<Settled> page = List.of();
        String failure = peer.id() + " lacks entry " + from + " of the settled log too";
        try {
            try (ApiClient api = network.apiClient()) {
                page = PeerApi.settled(api, peer, from, TIMEOUT);
            } catch (IOException | UncheckedIOException | ApiException e) {
                failure = "cannot read the settled log of " + peer.id() + ": " + e.getMessage();
            }
            Thread.sleep(page.isEmpty() ? PAUSE_AFTER_FAILURE : Duration.ZERO);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        finish(page, page.isEmpty() ? failure : null);
    }

    private void finish(List<Settled> page, @Nullable String failure) {
        importer.execute(() -> {
            reading = false;
            trouble = failure;
            onPage.accept(page);
        });
    }
}
