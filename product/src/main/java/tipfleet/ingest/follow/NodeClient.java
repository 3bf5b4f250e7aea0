package tipfleet.ingest.follow;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.runtime.jsonrpc.RpcEndpoint;
import tipfleet.runtime.jsonrpc.RpcEndpoint.RpcCall;
import tipfleet.runtime.jsonrpc.RpcEndpoint.RpcResponse;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/**
 * Calls one node, in batches, and repeats only the calls that failed. A block takes hundreds of calls, so starting it
 * afresh after each error would never finish under a rate limit. Safe for any thread.
 */
final class NodeClient implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(NodeClient.class);
    private static final int METHOD_NOT_FOUND = -32601;
    private static final int LIMIT_EXCEEDED = -32005;
    private static final int TOO_MANY_REQUESTS = 429;
    private static final int MAX_REPLY_BYTES = 256 << 20;
    private static final long FIRST_PAUSE_MILLIS = 20;
    private static final long LONGEST_PAUSE_MILLIS = 30_000;
    private static final long SHORTEST_TIMEOUT_MILLIS = 2_000;
    private static final long LONGEST_TIMEOUT_MILLIS = 120_000;
    private static final Duration SMALL_BATCHES_LAST = Duration.ofMinutes(1);

    /** Few, since the likeliest error is a block that a fork took away, and no retry brings that back. */
    private static final int TRIES_AFTER_ERROR = 5;

    /** With doubling pauses, about 40 s. */
    private static final int TRIES_WHEN_LIMITED = 12;

    /** Then the round fails, so that the health check shows a node that hangs. */
    private static final int MAX_TIMEOUTS = 2;

    private enum Cause {
        TIMEOUT,
        RATE_LIMIT,
        UNKNOWN_METHOD,
        OTHER
    }

    private record Failure(Cause cause, String message, Duration retryAfter) {
        int tries() {
            return cause == Cause.RATE_LIMIT ? TRIES_WHEN_LIMITED : TRIES_AFTER_ERROR;
        }

        NodeException toException() {
            return cause == Cause.UNKNOWN_METHOD ? new UnknownMethodException(message) : new NodeException(message);
        }

        void pause(int triesInARow) throws InterruptedException {
            long millis = Math.max(FIRST_PAUSE_MILLIS << Math.max(0, triesInARow - 1), retryAfter.toMillis());
            Thread.sleep(Math.min(millis, LONGEST_PAUSE_MILLIS));
        }
    }

    private record BatchLimit(int calls, long untilNanos) {}

    private final RpcEndpoint endpoint;
    private final int maxBatch;
    private volatile BatchLimit learnt;

    /** By method, since a head takes a millisecond and a trace may take a minute. */
    private final Map<String, Long> timeoutMillis = new ConcurrentHashMap<>();

    NodeClient(URI url, int maxBatch) {
        endpoint = new RpcEndpoint(url, MAX_REPLY_BYTES);
        this.maxBatch = maxBatch;
        learnt = new BatchLimit(maxBatch, System.nanoTime());
    }

    JsonNode call(String method, Object... params) throws InterruptedException {
        return batch(List.of(RpcCall.of(method, params))).getFirst();
    }

    /** For what a node may lawfully lack: one try, and empty after any failure. */
    Optional<JsonNode> callOnce(String method, Object... params) throws InterruptedException {
        List<JsonNode> results = unanswered(1);
        attempt(List.of(RpcCall.of(method, params)), List.of(0), results);
        return results.getFirst().asOptional().filter(result -> !result.isNull());
    }

    /**
     * The results, in the order of the calls. Nodes refuse a batch as too large in a dozen ways, and some take none, so
     * any that fails twice is halved. The smaller size is remembered only if it works.
     */
    List<JsonNode> batch(List<RpcCall> calls) throws InterruptedException {
        List<JsonNode> results = unanswered(calls.size());
        BatchLimit known = learnt;
        int size = System.nanoTime() < known.untilNanos() ? known.calls() : maxBatch;
        boolean halved = false;
        int fruitlessTries = 0;
        int timeouts = 0;
        for (int first = 0; first < calls.size(); first = firstMissing(results, first)) {
            List<Integer> places = IntStream.range(first, calls.size())
                    .filter(place -> results.get(place).isMissingNode())
                    .limit(size)
                    .boxed()
                    .toList();
            Failure failure = attempt(calls, places, results);
            long failed = places.stream()
                    .filter(place -> results.get(place).isMissingNode())
                    .count();
            if (failed < places.size()) {
                if (halved) {
                    learnt = new BatchLimit(size, System.nanoTime() + SMALL_BATCHES_LAST.toNanos());
                    halved = false;
                }
                fruitlessTries = 0;
            } else if (failure.cause() == Cause.TIMEOUT && ++timeouts >= MAX_TIMEOUTS) {
                throw failure.toException();
            } else if (fruitlessTries > 0 && places.size() > 1) {
                size = places.size() / 2;
                halved = true;
            } else if (++fruitlessTries >= failure.tries()) {
                throw failure.toException();
            }
            if (failed > 0) {
                failure.pause(fruitlessTries);
            }
        }
        return results;
    }

    @Override
    public void close() {
        endpoint.close();
    }

    @Override
    public String toString() {
        return endpoint.toString();
    }

    /** Sends the calls at those places, and fills in the results that come. Returns why any did not. */
    private Failure attempt(List<RpcCall> calls, List<Integer> places, List<JsonNode> results)
            throws InterruptedException {
        RpcResponse response;
        try {
            response = send(places.stream().map(calls::get).toList());
        } catch (IOException e) {
            Cause cause = e instanceof HttpTimeoutException ? Cause.TIMEOUT : Cause.OTHER;
            return new Failure(cause, this + " gave no answer: " + e.getMessage(), Duration.ZERO);
        }
        String method = calls.get(places.getFirst()).method();
        for (var reply : response.replies().entrySet()) {
            int place = places.get(reply.getKey());
            if (reply.getValue().hasNonNull("error")) {
                method = calls.get(place).method();
            } else {
                results.set(place, reply.getValue().path("result"));
            }
        }
        return failure(response, method);
    }

    private Failure failure(RpcResponse response, String method) {
        List<Integer> codes = response.errors().stream()
                .map(error -> error.path("code").intValue(0))
                .toList();
        if (codes.contains(METHOD_NOT_FOUND)) {
            return new Failure(Cause.UNKNOWN_METHOD, this + " does not offer " + method, response.retryAfter());
        }
        boolean limited = response.status() == TOO_MANY_REQUESTS
                || codes.contains(LIMIT_EXCEEDED)
                || codes.contains(TOO_MANY_REQUESTS);
        // The error stays JSON, so that the node's text cannot forge a line of the log.
        String problem = codes.isEmpty()
                ? "gave HTTP " + response.status() + " with no result for " + method
                : "failed %s: %.300s".formatted(method, response.errors().getFirst());
        return new Failure(limited ? Cause.RATE_LIMIT : Cause.OTHER, this + " " + problem, response.retryAfter());
    }

    /** Waits four times as long as such calls have lately taken, and twice as long again after each time-out. */
    private RpcResponse send(List<RpcCall> calls) throws IOException, InterruptedException {
        String method = calls.getFirst().method();
        long allowed = timeoutMillis.getOrDefault(method, SHORTEST_TIMEOUT_MILLIS);
        long startNanos = System.nanoTime();
        try {
            RpcResponse response = endpoint.send(calls, Duration.ofMillis(allowed));
            allowNext(method, Math.max(4 * (System.nanoTime() - startNanos) / 1_000_000, allowed * 9 / 10));
            return response;
        } catch (HttpTimeoutException e) {
            LOG.warn("{} has not answered {} in {} ms; asking again", this, method, allowed);
            allowNext(method, 2 * allowed);
            throw e;
        }
    }

    private void allowNext(String method, long millis) {
        timeoutMillis.put(method, Math.clamp(millis, SHORTEST_TIMEOUT_MILLIS, LONGEST_TIMEOUT_MILLIS));
    }

    private static List<JsonNode> unanswered(int count) {
        return new ArrayList<>(Collections.nCopies(count, MissingNode.getInstance()));
    }

    private static int firstMissing(List<JsonNode> results, int from) {
        int place = from;
        while (place < results.size() && !results.get(place).isMissingNode()) {
            place++;
        }
        return place;
    }
}
