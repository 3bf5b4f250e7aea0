package tipfleet.runtime.jsonrpc;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.zip.GZIPInputStream;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.runtime.net.AnswerTooLargeException;
import tipfleet.runtime.net.Hosts;
import tipfleet.runtime.net.HttpConnections;
import tipfleet.runtime.net.HttpConnections.Answer;
import tipfleet.runtime.net.HttpConnections.Body;
import tipfleet.runtime.net.Transport;
import tipfleet.runtime.os.SetupException;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.exc.StreamConstraintsException;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** One JSON-RPC URL. It sends each request once, and leaves retries to the caller. Safe for any thread. */
public final class RpcEndpoint implements AutoCloseable {
    /** A call trace nests twice for each of up to 1,024 calls. */
    private static final int MAX_NESTING = 2_100;

    private static final int MAX_REDIRECTS = 5;
    private static final Set<Integer> REDIRECTS = Set.of(301, 302, 307, 308);

    /** A method and its parameters, which are anything that Jackson writes as a list or an object. */
    public record RpcCall(String method, Object params) {
        public static RpcCall of(String method, Object... params) {
            return new RpcCall(method, List.of(params));
        }
    }

    /**
     * What came back for one request.
     *
     * @param replies each has a result or an error, and is under its call's place in the request
     * @param errors every error, also those that belong to no call, as when a whole batch is refused
     */
    public record RpcResponse(int status, Duration retryAfter, Map<Integer, JsonNode> replies, List<JsonNode> errors) {}

    private final HttpConnections plain;
    private @Nullable HttpConnections secure;
    private final URI url;
    private final int maxResponseBytes;
    private final JsonMapper json;

    /** @param maxResponseBytes before and after decompression */
    public RpcEndpoint(URI url, int maxResponseBytes) {
        if (!isHttp(url)) {
            throw new SetupException("a JSON-RPC URL begins with http:// or https:// and a host");
        }
        this.url = url;
        plain = new HttpConnections(Transport.apiLoop(), null, null, maxResponseBytes);
        this.maxResponseBytes = maxResponseBytes;
        json = new JsonMapper(JsonFactory.builder()
                .streamReadConstraints(StreamReadConstraints.builder()
                        .maxStringLength(maxResponseBytes)
                        .maxDocumentLength(maxResponseBytes)
                        .maxNestingDepth(MAX_NESTING)
                        .build())
                .build());
    }

    /**
     * Sends the calls as one request. A lone call is not wrapped in a batch, since some servers take none.
     *
     * @throws HttpTimeoutException if the whole response has not come in time
     * @throws AnswerTooLargeException if it is over the limit
     */
    public RpcResponse send(List<RpcCall> calls, Duration timeout) throws IOException, InterruptedException {
        return send(calls, timeout, Set.of());
    }

    /** The same, less the members of those names, which are dropped as they arrive. With any, the calls may arrive twice. */
    public RpcResponse send(List<RpcCall> calls, Duration timeout, Set<String> unread)
            throws IOException, InterruptedException {
        List<Map<String, Object>> batch = new ArrayList<>();
        for (RpcCall call : calls) {
            batch.add(Map.of("jsonrpc", "2.0", "id", batch.size(), "method", call.method(), "params", call.params()));
        }
        MemberFilter filter = unread.isEmpty() ? null : new MemberFilter(unread, maxResponseBytes, MAX_NESTING);
        Answer response = post(json.writeValueAsBytes(batch.size() == 1 ? batch.getFirst() : batch), timeout, filter);
        Map<Integer, JsonNode> replies = new HashMap<>();
        List<JsonNode> errors = new ArrayList<>();
        for (JsonNode reply : parse(response)) {
            // Some proxies return a number as a string.
            int id = reply.path("id").isNull() ? -1 : reply.path("id").asInt(-1);
            if (reply.hasNonNull("error")) {
                errors.add(reply.path("error"));
            }
            if (id >= 0 && id < calls.size() && (reply.has("result") || reply.hasNonNull("error"))) {
                replies.put(id, reply);
            }
        }
        String seconds = response.headers().get("Retry-After", "");
        return new RpcResponse(
                response.status(),
                seconds.matches("\\d{1,6}") ? Duration.ofSeconds(Long.parseLong(seconds)) : Duration.ZERO,
                replies,
                errors);
    }

    @Override
    public synchronized void close() {
        plain.close();
        if (secure != null) {
            secure.close();
        }
    }

    /** Providers put their keys in the path, so this gives only the host. */
    @Override
    public String toString() {
        return url.getRawAuthority().replaceFirst("^.*@", "");
    }

    /** Every redirect is followed with a POST, since a GET would lose the calls. */
    private Answer post(byte[] body, Duration timeout, @Nullable MemberFilter filter)
            throws IOException, InterruptedException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        URI target = url;
        for (int redirects = 0; redirects <= MAX_REDIRECTS; redirects++) {
            Answer response = postOnce(target, body, deadlineNanos, filter);
            String location = response.headers().get("Location", "");
            if (!REDIRECTS.contains(response.status()) || location.isEmpty()) {
                return response;
            }
            target = redirected(target, location);
        }
        throw new IOException("over " + MAX_REDIRECTS + " redirects");
    }

    private static URI redirected(URI from, String location) throws IOException {
        URI to;
        try {
            to = from.resolve(location);
        } catch (IllegalArgumentException e) {
            throw new IOException("a redirect to a malformed URL", e);
        }
        if (!isHttp(to) || (Hosts.isSecure(from) && !Hosts.isSecure(to))) {
            throw new IOException("a redirect to a URL that is less safe, or not HTTP");
        }
        return to;
    }

    private Answer postOnce(URI target, byte[] body, long deadlineNanos, @Nullable MemberFilter filter)
            throws IOException, InterruptedException {
        HttpRequest head = HttpConnections.head(HttpMethod.POST, target);
        head.headers()
                .set("Content-Type", "application/json")
                .set("Content-Length", body.length)
                .set("Accept-Encoding", filter == null ? "gzip" : "identity")
                .set("User-Agent", "tipfleet");
        int at = url.getAuthority().lastIndexOf('@');
        if (at >= 0 && server(target).equals(server(url))) {
            byte[] password = url.getAuthority().substring(0, at).getBytes(UTF_8);
            head.headers().set("Authorization", "Basic " + Base64.getEncoder().encodeToString(password));
        }
        HttpConnections connections = Hosts.isSecure(target) ? secure() : plain;
        Duration left = Duration.ofNanos(deadlineNanos - System.nanoTime());
        if (filter == null) {
            return connections.exchangeOnce(server(target), head, body, left);
        }
        Answer answer = connections.exchange(server(target), head, new Body.Bytes(body), filter, left);
        return answer.body().length > 0 ? answer : new Answer(answer.status(), answer.headers(), filter.kept());
    }

    private synchronized HttpConnections secure() {
        if (secure == null) {
            secure = new HttpConnections(Transport.apiLoop(), null, HttpConnections.publicTls(), maxResponseBytes);
        }
        return secure;
    }

    /** None when the body is not JSON, as with a proxy's error page. */
    private Iterable<JsonNode> parse(Answer response) throws IOException {
        boolean compressed = response.headers().get("Content-Encoding", "").equalsIgnoreCase("gzip");
        InputStream raw = new ByteArrayInputStream(response.body());
        try (InputStream body = compressed ? new GZIPInputStream(raw) : raw) {
            JsonNode tree = json.readTree(body);
            return tree.isArray() ? tree : List.of(tree);
        } catch (StreamConstraintsException e) {
            throw new AnswerTooLargeException(maxResponseBytes);
        } catch (JacksonException e) {
            return List.of();
        }
    }

    private static boolean isHttp(URI url) {
        try {
            server(url);
            return true;
        } catch (IllegalArgumentException e) {
            return false;
        }
    }

    private static Endpoint server(URI url) {
        String authority = Objects.requireNonNullElse(url.getRawAuthority(), "");
        return Hosts.endpoint(URI.create(url.getScheme() + "://" + authority.replaceFirst("^.*@", "") + "/"));
    }
}
