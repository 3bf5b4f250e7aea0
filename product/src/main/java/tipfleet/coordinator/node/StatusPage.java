package tipfleet.coordinator.node;

import java.io.IOException;
import java.io.InputStream;
import java.util.Objects;
import tipfleet.runtime.net.ApiServer;

/** The status page's files. They hold no data, so they need no token; the page asks for one to read the fleet. */
final class StatusPage {
    /** Names and messages come from other nodes, so even a slip in the script must not let them run or load anything. */
    private static final String POLICY =
            "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; form-action 'none'; frame-ancestors 'none'";

    private StatusPage() {}

    static void addTo(ApiServer server) throws IOException {
        add(server, "/", "status.html", "text/html");
        add(server, "/status.css", "status.css", "text/css");
        add(server, "/status.js", "status.js", "text/javascript");
    }

    private static void add(ApiServer server, String path, String resource, String type) throws IOException {
        try (InputStream in = Objects.requireNonNull(StatusPage.class.getResourceAsStream(resource), resource)) {
            byte[] body = in.readAllBytes();
            server.publicRoute(path, call -> {
                call.setHeader("Content-Security-Policy", POLICY);
                call.setHeader("Cache-Control", "no-cache");
                call.respond(200, type + "; charset=utf-8", body);
            });
        }
    }
}
