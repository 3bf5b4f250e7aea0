package tipfleet.ingest.follow;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import tipfleet.runtime.os.SetupException;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Calls a JSON-RPC server, in batches, and repeats only the calls that failed. A block takes hundreds of calls, so
 * starting it afresh after each error would never finish under a rate limit.
 */
final class NodeClient implements AutoCloseable {
    private static final int METHOD_NOT_FOUND = -32601;
    private static final int LIMIT_EXCEEDED = -32005;
    private static final int TOO_MANY_REQUESTS = 429;
    private static final int MAX_REPLY_BYTES = 256 << 20;
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final Duration FIRST_PAUSE = Duration.ofMillis(20);
    private static final Duration LONGEST_PAUSE = Duration.ofSeconds(30);

    /** Few, since the likeliest error is a block that a fork took away, and no retry brings that back. */
    private static final int TRIES_AFTER_ERROR = 5;

    /** With doubling pauses, about 40 s. */
    private static final int TRIES_WHEN_LIMITED = 12;

    private static final JsonMapper JSON = new JsonMapper(JsonFactory.builder()
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxStringLength(MAX_REPLY_BYTES)
                    // A call trace nests twice for each of up to 1,024 calls.
                    .maxNestingDepth(2_100)
                    .build())
            .build());

    record Call(String method, List<?> params) {
        Call(String method, Object... params) {
            this(method, List.of(params));
        }
    }

    /** The server lacks a method, which no retry will mend. */
    static final class UnknownMethodException extends RuntimeException {
        private static final long serialVersionUID = 1;

        UnknownMethodException(String message) {
            super(message);
        }
    }

    private record Failure(String message, boolean rateLimited, Duration retryAfter) {}

    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final HttpRequest.Builder request;
    private final String name;
    private final int batchSize;

    NodeClient(URI url, int batchSize) {
        if (url.getHost() == null || !List.of("http", "https").contains(String.valueOf(url.getScheme()))) {
            throw new SetupException("a JSON-RPC URL begins with http:// or https:// and a host");
        }
        request = HttpRequest.newBuilder(url).header("Content-Type", "application/json");
        if (url.getUserInfo() != null) {
            request.header(
                    "Authorization",
                    "Basic "
                            + Base64.getEncoder()
                                    .encodeToString(url.getUserInfo().getBytes(UTF_8)));
        }
        // Providers put their keys in the path, so messages give only the host.
        name = url.getHost() + (url.getPort() < 0 ? "" : ":" + url.getPort());
        this.batchSize = batchSize;
    }

    JsonNode call(String method, Object... params) throws InterruptedException {
        return batch(List.of(new Call(method, params))).getFirst();
    }

    /** The results, in the order of the calls. */
    List<JsonNode> batch(List<Call> calls) throws InterruptedException {
        List<JsonNode> results = new ArrayList<>();
        for (int first = 0; first < calls.size(); first += batchSize) {
            results.addAll(complete(calls.subList(first, Math.min(first + batchSize, calls.size()))));
        }
        return results;
    }

    @Override
    public void close() {
        http.shutdownNow();
    }

    @Override
    public String toString() {
        return name;
    }

    private List<JsonNode> complete(List<Call> calls) throws InterruptedException {
        SortedMap<Integer, JsonNode> results = new TreeMap<>();
        int fruitlessTries = 0;
        while (true) {
            int before = results.size();
            Failure failure = tryMissing(calls, results);
            if (results.size() == calls.size()) {
                return List.copyOf(results.values());
            }
            fruitlessTries = results.size() > before ? 1 : fruitlessTries + 1;
            if (fruitlessTries >= (failure.rateLimited() ? TRIES_WHEN_LIMITED : TRIES_AFTER_ERROR)) {
                throw new NodeException(name + " " + failure.message());
            }
            long pause = Math.max(
                    FIRST_PAUSE.toMillis() << (fruitlessTries - 1),
                    failure.retryAfter().toMillis());
            Thread.sleep(Math.min(pause, LONGEST_PAUSE.toMillis()));
        }
    }

    /** Sends the calls that have no result yet, and adds those that come. Returns why any did not. */
    private Failure tryMissing(List<Call> calls, Map<Integer, JsonNode> results) throws InterruptedException {
        List<Map<String, Object>> body = new ArrayList<>();
        for (int id = 0; id < calls.size(); id++) {
            if (!results.containsKey(id)) {
                Call call = calls.get(id);
                body.add(Map.of("jsonrpc", "2.0", "id", id, "method", call.method(), "params", call.params()));
            }
        }
        HttpResponse<byte[]> response;
        try {
            response = post(JSON.writeValueAsBytes(body.size() == 1 ? body.getFirst() : body));
        } catch (ExecutionException | TimeoutException e) {
            return new Failure("gave no answer: " + (e.getCause() == null ? e : e.getCause()), false, Duration.ZERO);
        }
        boolean limited = response.statusCode() == TOO_MANY_REQUESTS;
        String problem = "gave HTTP " + response.statusCode() + " with no result for "
                + calls.getFirst().method();
        for (JsonNode reply : replies(response.body())) {
            int id = reply.path("id").isInt() ? reply.path("id").intValue() : -1;
            boolean ours = id >= 0 && id < calls.size();
            if (reply.hasNonNull("error")) {
                String method = calls.get(ours ? id : 0).method();
                int code = reply.path("error").path("code").intValue(0);
                if (code == METHOD_NOT_FOUND) {
                    throw new UnknownMethodException(name + " does not offer " + method);
                }
                limited |= code == LIMIT_EXCEEDED || code == TOO_MANY_REQUESTS;
                // As JSON, so that the node's text cannot forge a line of the log.
                problem = "failed " + method + ": " + "%.300s".formatted(reply.path("error"));
            } else if (ours && reply.has("result")) {
                results.put(id, reply.path("result"));
            }
        }
        String seconds = response.headers().firstValue("Retry-After").orElse("");
        return new Failure(
                problem,
                limited,
                seconds.matches("\\d{1,6}") ? Duration.ofSeconds(Long.parseLong(seconds)) : Duration.ZERO);
    }

    private HttpResponse<byte[]> post(byte[] body) throws InterruptedException, ExecutionException, TimeoutException {
        CompletableFuture<HttpResponse<byte[]>> pending = http.sendAsync(
                request.copy()
                        .POST(HttpRequest.BodyPublishers.ofByteArray(body))
                        .build(),
                BodyHandlers.limiting(BodyHandlers.ofByteArray(), MAX_REPLY_BYTES));
        try {
            return pending.get(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
        } finally {
            pending.cancel(true);
        }
    }

    /** None when the body is not JSON, as with a proxy's error page. */
    private static Iterable<JsonNode> replies(byte[] body) {
        try {
            JsonNode json = JSON.readTree(body);
            return json.isArray() ? json : List.of(json);
        } catch (JacksonException e) {
            return List.of();
        }
    }
}
