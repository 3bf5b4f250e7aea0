package tipfleet.runtime.net;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.Random;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tipfleet.runtime.os.FleetId;
import tipfleet.runtime.os.Resources;
import tipfleet.serving.http.Wire;
import tipfleet.testing.ReservedPort;

/** HTTP as other programs speak it, and the client's connections. */
class ApiServerTest {
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    private final Resources open = new Resources();
    private final Credentials credentials = Credentials.generate();
    private final Network network = Network.loopback(credentials);
    private final CountDownLatch released = new CountDownLatch(1);
    private final ApiClient client = open.add(new ApiClient(credentials));
    private final ApiServer server = start(open.add(new ReservedPort()).number());

    @AfterEach
    void stop() {
        released.countDown();
        open.close();
    }

    @Test
    void bodiesOfAnySizeComeBackOverOneClient() throws Exception {
        Random random = new Random(1);
        for (int size : new int[] {0, 1, 65_536, 65_537, 20_000_000, 3}) {
            byte[] body = new byte[size];
            random.nextBytes(body);
            assertThat(client.postBytes(uri("/echo"), body, PATIENCE)).isEqualTo(body);
        }
    }

    @Test
    void refusalReachesAClientThatIsStillSending() {
        assertThatThrownBy(() -> client.postBytes(uri("/refuse"), new byte[50_000_000], PATIENCE))
                .isInstanceOfSatisfying(
                        ApiException.class, e -> assertThat(e.status()).isEqualTo(413));
    }

    @Test
    void lateAnswerIsNeverTakenForTheNextRequests() throws Exception {
        assertThatThrownBy(() -> client.get(uri("/slow"), String.class, Duration.ofMillis(300)))
                .hasMessageContaining("no answer in 300 ms");
        released.countDown();

        assertThat(client.get(uri("/word/next"), String.class, PATIENCE)).isEqualTo("next");
    }

    @Test
    void clientCarriesOnAfterTheServerRestarts() throws Exception {
        client.get(uri("/word/before"), String.class, PATIENCE);
        server.close();
        start(server.endpoint().port());

        assertThat(client.get(uri("/word/after"), String.class, PATIENCE)).isEqualTo("after");
    }

    @Test
    void callerOfAnotherFleetIsRefused() {
        network.fleet().adopt(new FleetId(1));
        Network stray = Network.loopback(credentials);
        stray.fleet().adopt(new FleetId(2));

        assertThatThrownBy(() -> open.add(stray.apiClient()).get(uri("/word/x"), String.class, PATIENCE))
                .hasMessageContaining("not in the caller's fleet");
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
        GET /word/a HTTP/1.1|Host: h||                                                            ; 200 OK   ; "a"
        GET http://h/word/a%20b HTTP/1.0||                                                        ; 200 OK   ; "a b"
        GET /word/a HTTP/1.1|Host: h||GET /word/b HTTP/1.1|Host: h||                              ; "a"      ; "b"
        HEAD /word/a HTTP/1.1|Host: h||GET /word/b HTTP/1.1|Host: h||                             ; ||HTTP/1.1 200 ; Date:
        GET /word/a HTTP/1.1||                                                                    ; 400      ; one Host
        GET /word/a HTTP/1.1|Host: h|Host: i||                                                    ; 400      ; one Host
        GET /word/%zz HTTP/1.1|Host: h||                                                          ; 400      ; escape
        nonsense||                                                                                ; 400      ; not valid HTTP
        GET /word/a HTTP/1.1|Host: h|X: LONG||                                                    ; 431      ; 16 KiB
        GET /echo HTTP/1.1|Host: h||                                                              ; 405      ; Allow: POST
        POST /echo HTTP/1.1|Host: h|Content-Length: 2||hi                                         ; 401      ; WWW-Authenticate
        POST /echo HTTP/1.1|Host: h|TOKEN|Transfer-Encoding: chunked||1|h|1|i|0||                 ; 200 OK   ; ||hi
        POST /echo HTTP/1.1|Host: h|TOKEN|Expect: 100-continue|Content-Length: 2||hi              ; 100 Continue ; ||hi
        POST /refuse HTTP/1.1|Host: h|TOKEN|Expect: 100-continue|Content-Length: 9||              ; 413      ; connection: close
        POST /refuse HTTP/1.1|Host: h|TOKEN|Content-Length: 2||hiGET /word/b HTTP/1.1|Host: h||   ; 413      ; "b"
        """)
    void requestGetsItsAnswer(String request, String expected, String alsoExpected) throws IOException {
        String text = request.replace("|", "\r\n")
                .replace("TOKEN", "Authorization: bearer " + credentials.secret())
                .replace("LONG", "x".repeat(17_000));
        try (Socket socket =
                new Socket(server.endpoint().host(), server.endpoint().port())) {
            socket.setSoTimeout((int) PATIENCE.toMillis());
            socket.getOutputStream().write(text.getBytes(ISO_8859_1));
            socket.shutdownOutput();

            String answer = new String(socket.getInputStream().readAllBytes(), ISO_8859_1);

            assertThat(answer.replace("\r\n", "|")).contains(expected, alsoExpected);
        }
    }

    @Test
    void aClientThatHasClosedItsSideGetsALargeAnswerWhole() throws Exception {
        server.publicRoute("/large", call -> {
            Thread.sleep(100);
            call.respond(200, "text/plain", new byte[20_000_000]);
        });
        try (Wire wire = new Wire(server.endpoint().port())
                .send(Wire.request("GET", "/large").repeat(2))) {
            wire.socket.shutdownOutput();

            assertThat(wire.readAll()).map(answer -> answer.body().length()).containsExactly(20_000_000, 20_000_000);
        }
    }

    @Test
    void headersAndPipelinedRequestsAreLimitedInNumber() throws IOException {
        try (Wire wire = new Wire(server.endpoint().port())) {
            assertThat(wire.get("/word/a", "a:\r\n".repeat(98) + "b:").status()).isEqualTo(200);
            assertThat(wire.get("/word/a", "a:\r\n".repeat(99) + "b:").status()).isEqualTo(431);
        }
        try (Wire wire = new Wire(server.endpoint().port())) {
            assertThat(wire.send(Wire.request("GET", "/slow").repeat(17)).closedByServer())
                    .isTrue();
        }
    }

    @Test
    void strangersGiveWayToNewcomersAndACallerWithCredentialsStays() throws IOException {
        String call = Wire.request("POST", "/echo", "Authorization: Bearer " + credentials.secret());
        Wire known = open.add(new Wire(server.endpoint().port()));
        assertThat(known.send(call).read().status()).isEqualTo(200);
        Wire oldest = open.add(new Wire(server.endpoint().port()));
        for (int i = 0; i < 512; i++) {
            open.add(new Wire(server.endpoint().port()));
        }

        assertThat(oldest.closedByServer()).isTrue();
        assertThat(known.send(call).read().status()).isEqualTo(200);
        assertThat(open.add(new Wire(server.endpoint().port()))
                        .send(call)
                        .read()
                        .status())
                .isEqualTo(200);
    }

    @Test
    void aStrangerCannotQueueThousandsOfPiecesBehindARequest() throws IOException {
        String pieces = Wire.request("POST", "/echo", "Transfer-Encoding: chunked") + "1\r\nx\r\n".repeat(5000);
        try (Wire wire = new Wire(server.endpoint().port()).send(Wire.request("GET", "/slow") + pieces)) {
            // The end of its input makes the transport read all of it, paused or not.
            wire.socket.shutdownOutput();

            assertThat(wire.closedByServer()).isTrue();
        }
    }

    private ApiServer start(int port) {
        return open.add(ApiServer.bind(network, port))
                .route(
                        "POST",
                        "/echo",
                        call -> call.respond(200, "text/plain", call.body().readAllBytes()))
                .route("POST", "/refuse", _ -> {
                    throw new ApiException(413, "too_large", "no");
                })
                .publicRoute("/word/*", call -> call.respondJson(200, call.segment(1, word -> word)))
                .publicRoute("/slow", call -> {
                    released.await();
                    call.respondJson(200, "late");
                })
                .start();
    }

    private URI uri(String path) {
        return client.uri(server.endpoint(), path);
    }
}
