package tipfleet.ingest.nodeclient;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.concurrent.Executors;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.zip.GZIPOutputStream;
import tools.jackson.core.StreamWriteConstraints;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** A JSON-RPC server on loopback whose answers the test decides. It answers a batch in reverse, as servers may. */
public final class ScriptedServer implements AutoCloseable {
    public static final JsonMapper JSON = new JsonMapper(JsonFactory.builder()
            .streamWriteConstraints(
                    StreamWriteConstraints.builder().maxNestingDepth(3_000).build())
            .build());

    static {
        // Otherwise the headers and the body wait for each other's acknowledgement, 40 ms each time.
        System.setProperty("sun.net.httpserver.nodelay", "true");
    }

    /** Thrown by a script to answer a call with an error. */
    public static final class RpcError extends RuntimeException {
        private static final long serialVersionUID = 1;
        final int code;

        public RpcError(int code, String message) {
            super(message);
            this.code = code;
        }
    }

    public record Refusal(int status, Object body) {}

    private final HttpServer server;

    /** From a call's method and parameters to its result. */
    public volatile BiFunction<String, JsonNode, JsonNode> script;

    /** The status of the next request. Anything but 200 comes with a page that is not JSON. */
    public volatile IntSupplier status = () -> 200;

    /** Gives the response to a whole request, in place of the script's, or null. */
    public volatile Function<JsonNode, Refusal> refusal = request -> null;

    /** Requests for any path but this are sent there, with {@link #redirectStatus}. */
    volatile URI redirect;

    volatile int redirectStatus;
    volatile boolean gzip;
    volatile boolean idsAsStrings;
    volatile String lastAuthorization;

    public ScriptedServer(BiFunction<String, JsonNode, JsonNode> script) throws IOException {
        this.script = script;
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
        server.createContext("/", this::handle);
        server.start();
    }

    /** Parses JSON that is written with single quotes. */
    public static JsonNode json(String text) {
        return JSON.readTree(text.replace('\'', '"'));
    }

    public URI url() {
        return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    }

    @Override
    public void close() {
        server.stop(0);
    }

    private void handle(HttpExchange exchange) throws IOException {
        try (exchange) {
            JsonNode request = JSON.readTree(exchange.getRequestBody());
            lastAuthorization = exchange.getRequestHeaders().getFirst("Authorization");
            if (redirect != null && !exchange.getRequestURI().getPath().equals(redirect.getPath())) {
                exchange.getResponseHeaders().set("Location", redirect.toString());
                exchange.sendResponseHeaders(redirectStatus, -1);
                return;
            }
            Refusal refused = refusal.apply(request);
            int code = refused == null ? status.getAsInt() : refused.status();
            byte[] body = refused != null
                    ? JSON.writeValueAsBytes(refused.body())
                    : code != 200
                            ? new byte[] {'<', 'p', '>'}
                            : JSON.writeValueAsBytes(
                                    request.isArray()
                                            ? request.valueStream()
                                                    .map(this::reply)
                                                    .toList()
                                                    .reversed()
                                            : reply(request));
            if (gzip) {
                exchange.getResponseHeaders().set("Content-Encoding", "gzip");
            }
            exchange.sendResponseHeaders(code, gzip ? 0 : body.length);
            try (OutputStream out =
                    gzip ? new GZIPOutputStream(exchange.getResponseBody()) : exchange.getResponseBody()) {
                out.write(body);
            }
        }
    }

    private JsonNode reply(JsonNode call) {
        ObjectNode reply = JSON.createObjectNode().put("jsonrpc", "2.0").set("id", call.get("id"));
        if (idsAsStrings) {
            reply.put("id", call.get("id").toString());
        }
        try {
            reply.set("result", script.apply(call.get("method").stringValue(), call.get("params")));
        } catch (RpcError e) {
            reply.putObject("error").put("code", e.code).put("message", e.getMessage());
        }
        return reply;
    }
}
