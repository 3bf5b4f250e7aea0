package tipfleet.runtime.net;

import java.io.IOException;
import java.net.InetAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.runtime.os.FleetId;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/**
 * Calls an {@link ApiServer} with the cluster's token. An error answer is thrown as {@link ApiException}, and no
 * answer within the timeout as {@link IOException}.
 */
public final class ApiClient implements AutoCloseable {
    private final Credentials credentials;
    private final Supplier<@Nullable FleetId> fleet;
    private final HttpClient http;

    public ApiClient(Credentials credentials) {
        this(credentials, () -> null, null);
    }

    ApiClient(Credentials credentials, Supplier<@Nullable FleetId> fleet, @Nullable InetAddress source) {
        this.fleet = fleet;
        this.credentials = credentials;
        HttpClient.Builder builder = HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .proxy(HttpClient.Builder.NO_PROXY)
                .localAddress(source);
        if (credentials.tls() != null) {
            builder.sslContext(credentials.tls());
        }
        http = builder.build();
    }

    /** The URL of a path, with its query, on a node of this cluster. */
    public URI uri(Endpoint node, String path) {
        return URI.create((credentials.tls() == null ? "http://" : "https://") + node + path);
    }

    public <T> T get(URI uri, Class<T> type, Duration timeout) throws IOException, InterruptedException {
        return send(HttpRequest.newBuilder(uri), type, timeout);
    }

    /** Posts {@code body} as JSON. */
    public <T> T post(URI uri, Object body, Class<T> type, Duration timeout) throws IOException, InterruptedException {
        return send(
                HttpRequest.newBuilder(uri)
                        .header("Content-Type", "application/json")
                        .POST(HttpRequest.BodyPublishers.ofByteArray(Mappers.JSON.writeValueAsBytes(body))),
                type,
                timeout);
    }

    /** Sends any request, and reads its answer as JSON. The timeout covers the whole exchange. */
    public <T> T send(HttpRequest.Builder request, Class<T> type, Duration timeout)
            throws IOException, InterruptedException {
        return send(request, body -> Mappers.JSON.readValue(body, type), timeout);
    }

    /** Posts bytes, and gives the answer's. */
    public byte[] postBytes(URI uri, byte[] body, Duration timeout) throws IOException, InterruptedException {
        return send(
                HttpRequest.newBuilder(uri).POST(HttpRequest.BodyPublishers.ofByteArray(body)),
                bytes -> bytes,
                timeout);
    }

    private <T> T send(HttpRequest.Builder request, Function<byte[], T> reader, Duration timeout)
            throws IOException, InterruptedException {
        FleetId ours = fleet.get();
        if (ours != null) {
            request.setHeader(ApiServer.FLEET_HEADER, ours.toString());
        }
        HttpRequest authorized = request.setHeader("Authorization", "Bearer " + credentials.secret())
                .build();
        HttpResponse<byte[]> response = exchange(authorized, timeout);
        try {
            if (response.statusCode() / 100 == 2) {
                return reader.apply(response.body());
            }
            JsonNode error = Mappers.JSON.readTree(response.body()).path("error");
            throw new ApiException(
                    response.statusCode(),
                    error.path("code").asString("unknown"),
                    error.path("message").asString("HTTP " + response.statusCode()));
        } catch (JacksonException e) {
            throw new IOException(authorized.uri() + " gave HTTP " + response.statusCode() + " and no valid JSON", e);
        }
    }

    @Override
    public void close() {
        http.shutdownNow();
    }

    private HttpResponse<byte[]> exchange(HttpRequest request, Duration timeout)
            throws IOException, InterruptedException {
        // A request's own timeout ends at the headers, and a paused node can stop after them.
        CompletableFuture<HttpResponse<byte[]>> pending =
                http.sendAsync(request, HttpResponse.BodyHandlers.ofByteArray());
        try {
            return pending.get(timeout.toNanos(), TimeUnit.NANOSECONDS);
        } catch (ExecutionException e) {
            throw new IOException("cannot reach " + request.uri().getAuthority() + ": " + e.getCause(), e);
        } catch (TimeoutException e) {
            throw new IOException(request.uri().getAuthority() + " gave no answer in " + timeout.toMillis() + " ms", e);
        } finally {
            pending.cancel(true);
        }
    }
}
