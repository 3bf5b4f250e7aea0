package tipfleet.runtime.net;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpServer;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.net.UnknownHostException;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.runtime.net.HttpConnections.Names;
import tipfleet.runtime.net.HttpConnections.Spread;

/** The name is looked up in the test's own list, and every address is on the loopback interface. */
class HttpConnectionsTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(20);
    private static final InetAddress FIRST = InetAddress.ofLiteral("127.0.0.2");
    private static final InetAddress SECOND = InetAddress.ofLiteral("127.0.0.3");

    private final List<AutoCloseable> opened = new ArrayList<>();
    private final AtomicInteger requests = new AtomicInteger();
    private final AtomicInteger lookUps = new AtomicInteger();
    private volatile List<InetAddress> listed = List.of(FIRST, SECOND);
    private volatile CountDownLatch resolver = new CountDownLatch(0);
    private final Semaphore held = new Semaphore(0);
    private volatile List<InetAddress> failing = List.of();
    private int port;

    @AfterEach
    void close() throws Exception {
        for (AutoCloseable each : opened) {
            each.close();
        }
    }

    @ParameterizedTest
    @EnumSource
    void anAddressThatRefusesIsLeftForTheNext(Spread spread) throws Exception {
        HttpServer first = serve(FIRST);
        HttpConnections client = client(spread, Duration.ofHours(1));
        assertThat(answerers(client, "/close")).containsExactly(FIRST);

        serve(SECOND);
        first.stop(0);

        assertThat(answerers(client, "/close")).containsExactly(SECOND);
    }

    @Test
    void anAddressThatIsSilentIsLeftForTheNext() throws Exception {
        serve(SECOND);
        ServerSocket full = new ServerSocket(port, 1, FIRST);
        opened.add(full);
        assertThatThrownBy(() -> {
                    for (int i = 0; i < 10; i++) {
                        Socket waiting = new Socket();
                        opened.add(waiting);
                        waiting.connect(full.getLocalSocketAddress(), 200);
                    }
                })
                .isInstanceOf(SocketTimeoutException.class);

        assertThat(answerers(client(Spread.ONE_ADDRESS, Duration.ofHours(1)), "/close"))
                .containsExactly(SECOND);
    }

    @Test
    void anAddressThatTakesRequestsAndNeverAnswersIsLeftToo() throws Exception {
        serve(SECOND);
        opened.add(new ServerSocket(port, 1000, FIRST));
        HttpConnections client = client(Spread.ONE_ADDRESS, Duration.ofHours(1));

        await().atMost(TIMEOUT)
                .ignoreException(HttpTimeoutException.class)
                .until(() -> ask(client, "/", Duration.ofMillis(500)).equals(SECOND));
    }

    @ParameterizedTest
    @EnumSource
    void anAddressThatKeepsAnsweringWithErrorsIsLeftBeforeTheThirdTry(Spread spread) throws Exception {
        serve(FIRST);
        serve(SECOND);
        HttpConnections client = client(spread, Duration.ofHours(1));
        InetAddress used = ask(client, "/", TIMEOUT);

        failing = List.of(used);

        assertThat(List.of(ask(client, "/", TIMEOUT), ask(client, "/", TIMEOUT)))
                .containsOnly(used);
        assertThat(answerers(client, "/")).doesNotContain(used);
    }

    @Test
    void onlyASpreadingClientUsesSeveralAddressesThatWork() throws Exception {
        serve(FIRST);
        serve(SECOND);
        assertThat(answerers(client(Spread.ALL_ADDRESSES, Duration.ofHours(1)), "/close"))
                .containsExactlyInAnyOrder(FIRST, SECOND);

        HttpConnections steady = client(Spread.ONE_ADDRESS, Duration.ZERO);
        assertThat(answerers(steady, "/close")).containsExactly(FIRST);
        listed = listed.reversed();
        assertThat(answerers(steady, "/close")).containsExactly(FIRST);
    }

    @Test
    void aRequestGoesToTheAddressWithTheFewestUnderWay() throws Exception {
        serve(FIRST);
        serve(SECOND);
        HttpConnections client = client(Spread.ALL_ADDRESSES, Duration.ofHours(1));
        var opening = Stream.generate(() -> start(client, "/held")).limit(8).toList();
        await().atMost(TIMEOUT).until(() -> held.getQueueLength() == 8);
        held.release(8);
        opening.forEach(CompletableFuture::join);

        var slow = start(client, "/held");
        await().atMost(TIMEOUT).until(() -> held.getQueueLength() == 1);
        Set<InetAddress> meanwhile = answerers(client, "/");
        held.release();

        assertThat(meanwhile).hasSize(1).doesNotContain(slow.join());
    }

    @Test
    void aKeptConnectionIsReplacedOnceTheNameHasMoved() throws Exception {
        serve(FIRST);
        serve(SECOND);
        listed = List.of(FIRST);
        HttpConnections client = client(Spread.ONE_ADDRESS, Duration.ZERO);
        assertThat(answerers(client, "/")).containsExactly(FIRST);

        listed = List.of(SECOND);

        await().atMost(TIMEOUT).until(() -> ask(client, "/", TIMEOUT).equals(SECOND));
    }

    @Test
    void theLastAddressesServeWhileTheNameCannotBeLookedUp() throws Exception {
        serve(FIRST);
        HttpConnections client = client(Spread.ONE_ADDRESS, Duration.ZERO);
        assertThat(answerers(client, "/close")).containsExactly(FIRST);

        listed = List.of();

        assertThat(answerers(client, "/close")).containsExactly(FIRST);
        assertThatThrownBy(() -> ask(client(Spread.ONE_ADDRESS, Duration.ZERO), "/", TIMEOUT))
                .hasMessageContaining("UnknownHostException");
    }

    @Test
    void requestsThatRunOutOfTimeDuringOneLookUpAreNeverSent() throws Exception {
        serve(FIRST);
        resolver = new CountDownLatch(1);
        HttpConnections client = client(Spread.ONE_ADDRESS, Duration.ofHours(1));
        for (int i = 0; i < 3; i++) {
            assertThatThrownBy(() -> ask(client, "/", Duration.ofMillis(10))).isInstanceOf(HttpTimeoutException.class);
        }
        await().atMost(TIMEOUT).until(() -> lookUps.get() > 0);
        assertThat(lookUps).hasValue(1);

        resolver.countDown();
        ask(client, "/", TIMEOUT);

        assertThat(requests).hasValue(1);
    }

    private HttpConnections client(Spread spread, Duration review) {
        var client =
                new HttpConnections(Transport.apiLoop(), null, null, 1000, spread, new Names(this::resolve, review));
        opened.add(client);
        return client;
    }

    private List<InetAddress> resolve(String host) throws IOException {
        lookUps.incrementAndGet();
        await().pollDelay(Duration.ZERO).atMost(TIMEOUT).until(() -> resolver.getCount() == 0);
        List<InetAddress> now = listed;
        if (now.isEmpty()) {
            throw new UnknownHostException(host);
        }
        return now;
    }

    /** It answers with its address, and then closes the connection if the path is {@code /close}. */
    private HttpServer serve(InetAddress address) throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress(address, port), 0, "/", call -> {
            requests.incrementAndGet();
            if (call.getRequestURI().getPath().equals("/close")) {
                call.getResponseHeaders().set("Connection", "close");
            }
            held.acquireUninterruptibly(call.getRequestURI().getPath().equals("/held") ? 1 : 0);
            byte[] body = address.getHostAddress().getBytes(UTF_8);
            call.sendResponseHeaders(failing.contains(address) ? 502 : 200, body.length);
            call.getResponseBody().write(body);
            call.close();
        });
        server.setExecutor(Thread::startVirtualThread);
        server.start();
        port = server.getAddress().getPort();
        opened.add(() -> server.stop(0));
        return server;
    }

    private Set<InetAddress> answerers(HttpConnections client, String path) throws Exception {
        Set<InetAddress> all = new HashSet<>();
        for (int i = 0; i < 4; i++) {
            all.add(ask(client, path, TIMEOUT));
        }
        return all;
    }

    private CompletableFuture<InetAddress> start(HttpConnections client, String path) {
        var head = HttpConnections.head(HttpMethod.GET, URI.create("http://store.test" + path));
        return client.start(new Endpoint("store.test", port), head, TIMEOUT)
                .thenApply(answer -> InetAddress.ofLiteral(new String(answer.body(), UTF_8)));
    }

    private InetAddress ask(HttpConnections client, String path, Duration timeout) throws Exception {
        var head = HttpConnections.head(HttpMethod.GET, URI.create("http://store.test" + path));
        var answer = client.exchangeOnce(new Endpoint("store.test", port), head, new byte[0], timeout);
        return InetAddress.ofLiteral(new String(answer.body(), UTF_8));
    }
}
