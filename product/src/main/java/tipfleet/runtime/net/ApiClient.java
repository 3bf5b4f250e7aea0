package tipfleet.runtime.net;

import static tipfleet.runtime.net.CredentialRole.FEED;
import static tipfleet.runtime.net.CredentialRole.GATEWAY;
import static tipfleet.runtime.net.CredentialRole.REPLICA;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import java.io.IOException;
import java.net.InetAddress;
import java.net.URI;
import java.time.Duration;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.runtime.os.FleetId;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/**
 * Calls an {@link ApiServer}, with this process's certificate or, on loopback, with the secret. An error answer is thrown
 * as {@link ApiException}, and no answer within the timeout as {@link IOException}. A request may arrive twice.
 */
public final class ApiClient implements AutoCloseable {
    private static final String JSON = "application/json";

    private final Credentials credentials;
    private final Supplier<@Nullable FleetId> fleet;
    private final HttpConnections plain;
    private final HttpConnections secure;

    public ApiClient(Credentials credentials) {
        this(credentials, () -> null, null);
    }

    ApiClient(Credentials credentials, Supplier<@Nullable FleetId> fleet, @Nullable InetAddress source) {
        this.credentials = credentials;
        this.fleet = fleet;
        plain = new HttpConnections(Transport.apiLoop(), source, null);
        secure = new HttpConnections(
                Transport.apiLoop(),
                source,
                (channel, server) -> credentials.channels().connect(channel, server, this::mayAnswer));
    }

    /** The URL of a path, with its query, on a node of this cluster. */
    public URI uri(Endpoint node, String path) {
        return URI.create((credentials.hasCertificates() ? "https://" : "http://") + node + path);
    }

    public <T> T get(URI uri, Class<T> type, Duration timeout) throws IOException, InterruptedException {
        return parsed(uri, send(HttpMethod.GET, uri, JSON, new byte[0], timeout), type);
    }

    /** Posts {@code body} as JSON. */
    public <T> T post(URI uri, Object body, Class<T> type, Duration timeout) throws IOException, InterruptedException {
        return post(uri, JSON, Mappers.JSON.writeValueAsBytes(body), type, timeout);
    }

    /** Posts bytes as they are, and reads the answer as JSON. */
    public <T> T post(URI uri, String contentType, byte[] body, Class<T> type, Duration timeout)
            throws IOException, InterruptedException {
        return parsed(uri, send(HttpMethod.POST, uri, contentType, body, timeout), type);
    }

    /** Posts bytes, and returns those of the answer. */
    public byte[] postBytes(URI uri, byte[] body, Duration timeout) throws IOException, InterruptedException {
        return send(HttpMethod.POST, uri, "application/octet-stream", body, timeout);
    }

    @Override
    public void close() {
        plain.close();
        secure.close();
    }

    /** A group's certificate proves no host, so it counts only as a replica's, and only to the nodes that call those. */
    private boolean mayAnswer(Principal server) {
        return !server.isGroup()
                || (server.role() == REPLICA && credentials.role().isAmong(Set.of(REPLICA, FEED, GATEWAY)));
    }

    private byte[] send(HttpMethod method, URI uri, String contentType, byte[] body, Duration timeout)
            throws IOException, InterruptedException {
        Endpoint server = Hosts.endpoint(uri);
        boolean tls = Hosts.isSecure(uri);
        if (tls && !credentials.hasCertificates()) {
            throw new IOException(uri + " needs credentials with a certificate, from `tipfleet init`");
        }
        HttpRequest head = HttpConnections.head(method, uri);
        HttpHeaders headers = head.headers();
        if (method.equals(HttpMethod.POST)) {
            headers.set(HttpHeaderNames.CONTENT_TYPE, contentType).setInt(HttpHeaderNames.CONTENT_LENGTH, body.length);
        }
        if (!credentials.hasCertificates()) {
            headers.set(HttpHeaderNames.AUTHORIZATION, "Bearer " + credentials.secret());
        }
        FleetId ours = fleet.get();
        if (ours != null) {
            headers.set(ApiServer.FLEET_HEADER, ours.toString());
        }
        HttpConnections.Answer answer =
                (tls ? secure : plain).exchange(server, head, new HttpConnections.Body.Bytes(body), null, timeout);
        if (answer.status() / 100 == 2) {
            return answer.body();
        }
        throw failure(uri, answer);
    }

    private static ApiException failure(URI uri, HttpConnections.Answer answer) throws IOException {
        try {
            JsonNode error = Mappers.JSON.readTree(answer.body()).path("error");
            return new ApiException(
                    answer.status(),
                    error.path("code").asString("unknown"),
                    error.path("message").asString("HTTP " + answer.status()));
        } catch (JacksonException e) {
            throw new IOException(uri + " gave HTTP " + answer.status() + " and no valid JSON", e);
        }
    }

    private static <T> T parsed(URI uri, byte[] answer, Class<T> type) throws IOException {
        try {
            return Mappers.JSON.readValue(answer, type);
        } catch (JacksonException e) {
            throw new IOException(uri + " gave no valid JSON", e);
        }
    }
}
