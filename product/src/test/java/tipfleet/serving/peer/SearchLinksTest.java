package tipfleet.serving.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static tipfleet.serving.http.TestServer.eventually;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.protocol.shard.Shards;
import tipfleet.runtime.net.Credentials;
import tipfleet.runtime.net.Network;
import tipfleet.runtime.net.OlderNetworks;
import tipfleet.runtime.net.Transport;
import tipfleet.runtime.os.Resources;
import tipfleet.serving.admission.ManualGate;
import tipfleet.serving.executor.SnapshotSource;
import tipfleet.serving.http.Listening;
import tipfleet.serving.http.QueryLimits;
import tipfleet.serving.http.QueryServer;
import tipfleet.serving.replica.QueryPort;
import tipfleet.storage.index.Indexes;
import tipfleet.storage.run.RunEntry;
import tipfleet.storage.run.RunKey;
import tipfleet.storage.run.ScanRange;
import tipfleet.storage.run.Search;
import tipfleet.storage.search.Findings;

/** Real links to query ports whose owners each have some heights, and may stall. */
class SearchLinksTest {
    private static final Search SEARCH =
            new Search(Indexes.HISTORY, RunKey.of(new Shards(1), new Address(2, 3, -4)), 9, Search.WHOLE_BLOCK, 0, 100);
    private static final List<String> BOTH = List.of("first", "second");

    private final Resources open = new Resources();
    private final Credentials credentials = Credentials.generate();
    private final Network network = Network.loopback(credentials);
    private final Network older = OlderNetworks.ofLastRelease(credentials);
    private final EventLoop loop = loops().next();
    private final SearchLinks searches = new SearchLinks(network, loop);
    private final Map<String, Endpoint> endpoints = new HashMap<>();
    private final CompletableFuture<Boolean> unstalled = new CompletableFuture<>();

    @AfterEach
    void stop() {
        unstalled.complete(true);
        searches.close();
        open.close();
    }

    @Test
    void anOwnerThatHasOnlyTheNewerRunsHandsOnToTheNext() {
        start("first", search -> downTo(7, search));
        start("second", search -> downTo(0, search));
        BOTH.forEach(this::openLinkTo);

        assertThat(searches.ask(BOTH, SEARCH).join()).isEqualTo(downTo(0, SEARCH));
    }

    @Test
    void aRisingSearchIsHandedOnAboveWhatTheFirstOwnerHas() {
        start("first", search -> upTo(2, search));
        start("second", search -> upTo(9, search));
        Search rising = SEARCH.over(ScanRange.up(0, 9, 100));
        BOTH.forEach(id -> eventually()
                .until(() -> searches.ask(List.of(id), rising).join().nextHeight() > 0));

        assertThat(searches.ask(BOTH, rising).join()).isEqualTo(upTo(9, rising));
    }

    @Test
    void whatNoOwnerHasIsLeftForTheArchiveAndNeverCountsAsSearched() {
        start("second", search -> downTo(7, search));
        start("first", search -> downTo(0, search)).close();
        openLinkTo("second");

        assertThat(searches.ask(List.of("gone", "first", "second"), SEARCH).join())
                .isEqualTo(downTo(7, SEARCH));
    }

    @Test
    void aStalledOwnerCostsAHedge() {
        start("first", this::stall);
        start("second", search -> downTo(0, search));
        openLinkTo("second");

        assertThat(searches.ask(BOTH, SEARCH).join()).isEqualTo(downTo(0, SEARCH));
    }

    @Test
    void deadOwnersDoNotCountAmongTheFewThatAreAsked() {
        start("second", search -> downTo(0, search));
        openLinkTo("second");

        assertThat(searches.ask(List.of("a", "b", "c", "d", "second"), SEARCH).join())
                .isEqualTo(downTo(0, SEARCH));
    }

    @Test
    void anOwnerThatNeverFinishesItsHandshakeLeavesTheSearchToTheNext() throws IOException {
        ServerSocket neverAnswers = open.add(new ServerSocket(0, 1, InetAddress.getLoopbackAddress()));
        endpoints.put("first", new Endpoint("127.0.0.1", neverAnswers.getLocalPort()));
        start("second", search -> downTo(0, search));
        openLinkTo("second");

        eventually().until(() -> searches.ask(BOTH, SEARCH).join().equals(downTo(0, SEARCH)));
    }

    @Test
    void aReplicaAsksAndIsAskedByOneOfRelease080() {
        start("first", search -> downTo(0, search));
        start("second", search -> downTo(0, search), older);
        SearchLinks fromOlder = open.add(new SearchLinks(older, loop));
        fromOlder.replicasChanged(Map.copyOf(endpoints));

        eventually().until(() -> searches.ask(List.of("second"), SEARCH).join().equals(downTo(0, SEARCH)));
        eventually().until(() -> fromOlder.ask(List.of("first"), SEARCH).join().equals(downTo(0, SEARCH)));
    }

    /** On a crowded machine a first handshake outlasts a search's patience. */
    private void openLinkTo(String id) {
        eventually().until(() -> !searches.ask(List.of(id), SEARCH).join().equals(Findings.none(SEARCH)));
    }

    private Findings stall(Search search) {
        unstalled.join();
        return downTo(0, search);
    }

    /** One entry at each height. */
    private static Findings downTo(long lowest, Search search) {
        return new Findings(
                LongStream.iterate(search.range().top(), height -> height >= lowest, height -> height - 1)
                        .mapToObj(height -> new RunEntry(height, 3, Bytes.wrap(new byte[(int) height])))
                        .toList(),
                Math.min(search.range().top(), lowest - 1));
    }

    private static Findings upTo(long highest, Search search) {
        return new Findings(
                LongStream.rangeClosed(search.range().start(), highest)
                        .mapToObj(height -> new RunEntry(height, 3, Bytes.EMPTY))
                        .toList(),
                highest + 1);
    }

    private QueryServer start(String id, Function<Search, Findings> history) {
        return start(id, history, network);
    }

    private QueryServer start(String id, Function<Search, Findings> history, Network network) {
        SnapshotSource source =
                QueryPort.source(new ManualGate(), new PrometheusRegistry(), QueryLimits.DEFAULT, false);
        QueryServer server = open.add(QueryPort.start(
                id,
                Listening.on(new Endpoint("127.0.0.1", 0)),
                QueryLimits.DEFAULT,
                network,
                source,
                history,
                loops()));
        endpoints.put(id, new Endpoint("127.0.0.1", server.port()));
        searches.replicasChanged(Map.copyOf(endpoints));
        return server;
    }

    private EventLoopGroup loops() {
        EventLoopGroup loops = Transport.eventLoops("test", 1);
        open.add(() -> Transport.stop(loops));
        return loops;
    }
}
