package tipfleet.serving.http;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;

/** Stands behind a balancer in place of a replica or gateway. */
final class StubServer {
    private StubServer() {}

    /** It passes health checks, and at {@code /cut} it closes in the middle of a chunked body, as a server that dies does. */
    static HttpServer start() throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 1000);
        server.createContext("/health/ready", exchange -> {
            try (exchange) {
                exchange.sendResponseHeaders(200, 0);
                exchange.getResponseBody().write("{\"status\":\"ready\"}".getBytes(StandardCharsets.UTF_8));
            }
        });
        server.createContext("/cut", exchange -> {
            exchange.sendResponseHeaders(200, 0);
            // Too long for a balancer's buffer, so the client has the head before the cut.
            exchange.getResponseBody().write(new byte[1 << 20]);
            exchange.getResponseBody().flush();
            throw new IOException("cut on purpose");
        });
        server.start();
        return server;
    }
}
