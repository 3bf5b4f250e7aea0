package tipfleet.serving.importing;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Peer;
import tipfleet.protocol.chain.Settled;
import tipfleet.protocol.chain.Sources;
import tipfleet.runtime.net.ApiClient;
import tipfleet.runtime.net.ApiException;
import tipfleet.runtime.net.Network;
import tipfleet.storage.catalog.LogWitness;

/** Asks other replicas about the settled log. While any serves, one must answer. Otherwise all may be as new as this one. */
final class PeerWitness implements LogWitness {
    private static final Logger LOG = LoggerFactory.getLogger(PeerWitness.class);

    /** A little more than a peer allows itself for the look-up. */
    static final Duration TIMEOUT = Duration.ofSeconds(3);

    private final Network network;
    private final Duration timeout;
    private volatile @Nullable Sources sources;

    PeerWitness(Network network, Duration timeout) {
        this.timeout = timeout;
        this.network = network;
    }

    /** Those that serve, or else all the replicas that are named. */
    static List<Peer> bestInformed(Sources sources) {
        return sources.serving().isEmpty()
                ? Stream.concat(sources.relays().stream(), sources.distant().stream())
                        .filter(peer -> !sources.feeds().contains(peer))
                        .toList()
                : sources.serving();
    }

    void sourcesChanged(Sources named) {
        sources = named;
    }

    /** Whether each peer that it fetches old blocks from says that it has no file of this one. One that does not answer may have it. */
    boolean allLack(BlockInfo block) {
        Sources named = sources;
        if (named == null) {
            return false;
        }
        try (ApiClient api = network.apiClient()) {
            for (Peer peer : bestInformed(named)) {
                if (PeerApi.hasFile(api, peer, block, timeout)) {
                    return false;
                }
            }
            return true;
        } catch (IOException | UncheckedIOException | ApiException e) {
            LOG.debug("a peer does not say whether it has block {}: {}", block, e.getMessage());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        return false;
    }

    @Override
    public Testimony about(Settled entry) throws IOException {
        Sources named = sources;
        if (named == null) {
            throw new IOException("the leader has named no peers yet, to ask about block " + entry.block());
        }
        for (Peer peer : bestInformed(named)) {
            try (ApiClient api = network.apiClient()) {
                return Testimony.of(PeerApi.hasFinal(api, peer, entry, timeout));
            } catch (IOException | UncheckedIOException | ApiException e) {
                LOG.debug("{} does not say whether block {} is final: {}", peer.id(), entry.block(), e.getMessage());
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new InterruptedIOException("interrupted while asking " + peer.id());
            }
        }
        if (!named.serving().isEmpty()) {
            throw new IOException("no serving replica says whether block " + entry.block()
                    + ", with which a catalog ends, is of this history");
        }
        return Testimony.CANNOT_SAY;
    }
}
